# Two proofs at another archive missed a dead key

**Found by** a tester (a model), who read each caller of the proof, and then tried both on the server that imitates Amazon.

**How it showed.** One file in the middle of another job's archive had a new encryption key, which was then disabled. A `verify` just before a repair left a list standing that called that file's row `extra`, although the listed row was now its last copy.
And under `unique: false`, a gate passed an equal row whose copy may have been the only one for both jobs.

**Cause.** Each caller says whether a loss can follow from its proof, and [only then is each file asked](../one-question-for-each-file.md). These two said no.

**Fix.** The review of a standing list asks each file, as the making of the list does. So does the search for a shared copy, unless only a certificate is wanted.

**Test.** `KeysAndReplicasTest.soDoesTheReviewOfAStandingList` and `aGateOfEqualRowsAsksEachFileOfTheirOtherHome`.
