# A cut-off worker's late scan overruled a later finding of damage

**Found by** the tester of the cluster under faults (a model).

**How it showed.** A worker was cut off with a finished scan. A file rotted, a second worker took the task over, and the shard was REFUSED. The first worker then reported, and the next `verify` passed without a read.

**Cause.** The leader keeps any result that nobody waits for, in case an earlier leader assigned it, and took it for the next task of that id.

**Fix.** An archive scan's task id includes the job's count of findings, so no result from before one answers a task after it. A finding also stops any other attempt at its own scan from passing the chunk.

My first fix changed the ids only while the job was in doubt, and the script still showed the bug: a run that ends in REFUSED resolves the doubt.

**Cost.** See [the scan under way](scan-under-way-outlives-rot.md).

**Test.** `LateReportTest`.
