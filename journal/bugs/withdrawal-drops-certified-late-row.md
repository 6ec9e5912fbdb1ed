# A withdrawal passed the loss of a late row that was certified during the erasure

**Found by** the tester of [the fix before it](checked-late-row-added-back-twice.md) (a model), with the script `withdraw_story`.

**How it showed.** During a begun erasure, two selected late files were certified, one was deleted, and the other was released. After the withdrawal the sound archive failed, and one without the deleted file's row passed. In other orders a doubled row passed.

**Cause.** The erasure hid the certified row from the second top-up, so a withdrawal did not add it back to that one's remainder. The remainder still stood in for the certificate, since the verdict's digest has the rows as they are stored.

**Fix.** A top-up's remainder outlasts a withdrawal only if each other obligation of the shard is a forebear of its base, or has no selected row beside the later ones, by their keys. Another export with the very same digest rules that out too.

Adding the hidden rows back by their keys would spare the refusal. It was not built, since two sums do not show that those are still the certified rows.

**Cost.** After such a withdrawal the archive has to be accepted. A tester showed that this also hits a second withdrawal in a row across a released top-up with a selected row, which passed before. That is open, and the fix stays, since the old bug lost a row. Of the tester's ten hardest random stories none now passes a wrong archive, and nine need the acceptance. Remainders that unreleased builds have recorded stay as they are.

**Test.** `WithdrawnErasureTest.orOneThatWasCertifiedDuringIt`. `OpenErasureRefusalsTest.twoBegunErasuresInARowAreWithdrawnAfterATopUp` is expected to fail.
