# A command waited for good on a full disk

**Found by** the tester of clients, access and stress (a model).

**How it showed.** `verify --state` named the cause, and held the state's lock for as long as anyone watched.

**Cause.** It waited for room as a cluster does.

**Fix.** Under `--state`, a task that its disk has refused 30 times ends the run. The first attempt covered only the worker's own folder, and the script still hung.

**Cost.** None. Finished work is kept.

**Test.** `FullStateDiskTest`.
