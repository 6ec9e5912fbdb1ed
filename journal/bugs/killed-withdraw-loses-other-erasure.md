# A killed withdrawal left another erasure without its remainder

**Found by** a tester of erasures under races and kills (a model).

**How it showed.** `withdraw` was killed just after its entry was synced. Its repeat said that nothing was recorded. An overlapping erasure was then carried out, and the sound archive was MISMATCH.

**Cause.** A withdrawal drops a remainder that cannot be corrected by arithmetic, and a look at the archive afterwards makes it again. A repeat skipped that look, and a failure of it was hidden, on the wrong belief that the next run could always make up for it. That run cannot once the rows have gone.

**Fix.** Every repeat, with or without a key, gets the first act and takes the look again. If an archive cannot be read, the answer names the job in `warnings`. Only the jobs that kept the erasure are looked at.

Making the remainders first, and recording all in one entry, would close the gap between the entry and the repeat too. It was rejected because a withdrawal, which only adds to what is owed, would then need a worker and a readable archive.

**Cost.** A repeat lists the archive if other erasures are open. An overlapping erasure that is carried out before the repeat still needs `erase --gone`.

**Test.** `InterruptedActTest.aRepeatedWithdrawalGetsItsActAndMakesTheRemaindersOfOtherErasures`.
