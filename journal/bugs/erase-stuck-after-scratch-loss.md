# `erase` on a live archive failed for good after a loss of the scratch

**Found by** a tester (a model), on 0.9.0.

**How it showed.** With another job in the ledger, each `erase` blamed the archive's writers, although there were none.

**Cause.** The test of the archive's folder missed a scan's page, and nothing dropped that scan, so each attempt used it again.

**Fix.** `ArchiveLook`, through which every act and the upkeep of erasures read, forgets the lost objects as the gate does.

**Options that lost.** Forgetting them in `Erasing` would miss the upkeep after a run.

**Cost.** None.

**Test.** `ExactListsTest#anErasureReadsAgainWhatTheScratchHasLost`.
