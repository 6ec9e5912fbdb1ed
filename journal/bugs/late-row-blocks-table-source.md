# A late row behind a stopped script could not be topped up

**Found by** a tester (a model).

**How it showed.** With the table as the source, the manual's way on ended in REFUSED.

**Cause.** A top-up's later rows were those of changed slices, and that slice also held released rows.

**Fix.** None yet. Taking what the archive has beyond the release for the later rows [passed a loss](late-rows-hide-lost-released-row.md), and was taken back. The way out is to export the late rows alone.

**Test.** `StoppedScriptTest#aLateRowAmongTheReleasedOnesIsATopUp` is expected to fail.
