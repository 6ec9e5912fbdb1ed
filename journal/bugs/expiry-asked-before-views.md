# A worker that a check set aside had already answered for the archive's expiry

**Found by** the second tester of the record (a model).

**How it showed.** One worker's endpoint came to show an empty bucket without rules. `release` set it aside, and yet printed the source of an archive that expired in 30 days.

**Cause.** The gate's probes run before its listing, and only the listing compared the views.

**Fix.** A check compares the views before its probes too, and starts again if any worker has lost its admission before the answer is recorded.

**Cost.** One more round trip to every worker for each check.

**Test.** `WorkerViewsTest.whatAWorkerSaidBeforeACheckSetItAsideIsAskedAgain`.
