# `status --json` printed VERIFIED and exited 1

**Found by** a tester who followed up the leads (a model).

**How it showed.** A repair was verified between two replies of one answer.

**Cause.** The exit status came from the first reply, and the shards from later ones.

**Fix.** Each later reply must have the first one's generation and verdict. Otherwise the report starts again, and the exit status
follows what was printed. After three tries the command exits 3. A first version exited 3 at once, which left callers without JSON.

**Cost.** None.

**Test.** `OneMomentTest.aReportStartsAgainAndReturnsWhatItPrinted`.
