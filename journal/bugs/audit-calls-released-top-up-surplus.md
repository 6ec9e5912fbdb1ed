# A failed audit called released late rows surplus

**Found by** a tester of erasures (a model).

**How it showed.** A sound tenant was listed with 3 rows owed and 5 found, although all 5 were released.

**Cause.** The archive was held against the tally of any failed obligation, and only the first release had one.

**Fix.** Only tallies of the last failed obligation and its heirs are used.

**Cost.** No tenant is named if the last release was never audited.

**Test.** `OutdatedRowsTest.anOlderTallyCallsNoReleasedRowSurplus`.
