# A look that failed on every node cleared a worker on an older copy

**Found by** a tester (a model), from reading the code.

**How it showed.** A worker had been set aside. Both stores then failed, and only its copy came back. `release` passed although the real archive lacked a file.

**Cause.** Nodes that all fail agree. That admitted the worker, so that its listing could report the failure, but the listing then succeeded and counted.

**Fix.** Such a comparison clears nobody. If a folder at which no worker could look is then listed, the views are compared again and the listing is repeated.

**Cost.** One more comparison and listing when a store comes back between the two.

**Test.** `WorkerViewsTest.aLookThatFailsOnEveryNodeClearsNoWorker`.
