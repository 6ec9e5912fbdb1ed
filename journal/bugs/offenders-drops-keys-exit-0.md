# `offenders` exited 0 with a part of the keys

**Found by** the tester of clients, access and stress (a model).

**How it showed.** A void during the output left 900 of 22,500 keys.

**Cause.** The verdict came from the first reply, and the keys from later ones.

**Fix.** Each later reply must have the first one's generation and verdict, or the command exits 3.

**Cost.** None.

**Test.** `OneMomentTest.theKeysOfAVoidedVerdictAreNoAnswer`.
