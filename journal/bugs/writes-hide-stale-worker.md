# Steady writes hid that a worker read a replica which had missed a deletion

**Found by** the tester of the cluster's fixes (a model).

**How it showed.** Files kept arriving in a live archive, and `release` passed although an older file was lost everywhere but in the worker's replica.

**Cause.** The first version of the second listing examined only four of the parts that differed. New files explained those, and so stood for the whole range.

**Fix.** Every part that differs is named, by both nodes twice in turns, which tells a lasting difference from a write. A range with more lasting differences than a look has settled is listed anew.

**Cost.** A range that changes while it is listed is listed up to nine more times for each confirming node.

**Test.** `WorkerViewsTest.steadyWritesDoNotHideThatAWorkerMissesAFile` and `ViewRuleTest.onlyWhatOutlastsTheOtherNodesTurnIsADifference`.
