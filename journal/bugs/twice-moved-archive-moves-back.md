# An old bundle moved a job back to an abandoned copy

**Found by** a developer (a model), by reading.

**How it showed.** An archive moved, and moved back. 0.7.0 restored the job from the last bundle. After the upgrade, the middle bundle moved it to the abandoned copy, which `audit --all` passed.

**Cause.** Such a ledger equals one that was restored from the first bundle, for which that move is right. [The earlier fix](older-070-bundle-moves-job-back.md) guessed.

**Fix.** In such a ledger, the side that knows more obligations or acts has the later homes. If both know the same, the restore would add nothing but the move, so it is refused. A `verify` at the right path dates the ledger. Keeping the ledger's path in silence would pass the abandoned copy in the twin case.

**Test.** `FormerStoriesTest.itIsRefusedIfNothingTellsWhichArchiveIsTheLater`, and the test after it.
