# A release ran where the witness was out of reach

**Found by** a review of the rollback witness (a model).

**How it showed.** One container verified, and another, without the first one's witness, released. After a rollback of the state, the first saw nothing wrong, and the release was forgotten.

**Cause.** A witness that could not be written stopped no command. We had argued that the later command cannot tell, which is true, but the releasing command can.

**Fix.** The requests that permit a deletion refuse unless they can write every witness that the state lists. A path does not identify a witness, since each new container has an empty folder at the same path. So the state puts a file with a random name into each folder, and lists that. Folders that only 0.7.0 has used are not required, since it also listed those that it could never write to.

**Cost.** One more flush for each witness and such request. After a move to a new machine, or the loss of a home folder, the operator must delete `ledger/witnesses` once. Accounts that cannot write to each other's witnesses must share one.

**Test.** `SharedWitnessTest`. Its expected failure demanded that the first container notice the loss, which nothing can. It now demands that the second be refused.
