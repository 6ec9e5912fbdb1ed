# One hung look keeps later workers from the job

**Found by** the tester of the record (a model).

**How it showed.** The only worker's store never answered, and a sound worker joined. Nothing had happened after 135 s; 0.5.0 ends in 11 s.

**Cause.** `ViewCheck` began its patience once some worker had answered, and asked no newcomer meanwhile.

**Fix.** A look that has too few answers is put to each worker that joins. While every worker hangs in it, `status` says so after 10 s, and a check ends without an answer after 60 s.

**Cost.** None.

**Test.** `WorkerViewsTest.aWorkerThatJoinsWhileTheOnlyOneHangsDoesTheJob` and `GateFaultsTest.norAnInputThatHangs`.
