# A file that stopped workers in its fetch got a sound one refused

**Found by** a tester (a model), who saw it once.

**How it showed.** `file-stops-workers` named the file before the one at fault.

**Cause.** A task that has been lost twice announced each file only before parsing it, and went on fetching ahead.

**Fix.** Such a task fetches one file at a time, and announces it first.

**Test.** `LostWorkerTest.aFileThatStopsWorkersWhileItIsFetchedIsNotTakenForTheOneBefore`
