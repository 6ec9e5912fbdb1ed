# A slow work store kept a majority silent

**Found by** the tester of the cluster under faults (a model).

**How it showed.** At 0.55 s a request, four nodes of five never opened, and pointed to `--recover`.

**Cause.** The marks were read in turn, within 3 s, and each retry began anew.

**Fix.** They are read in parallel, and a poll keeps its first round until its reading ends, however late.

**Cost.** None.

**Test.** `WorkStoreFaultsTest.aMajorityRestartsOnASlowStore`.
