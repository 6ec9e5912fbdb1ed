# An audit fetched a rotten file, and the gate stayed open

**Found by** a tester of plain files and stores (a model).

**How it showed.** An archive file rotted under its ETag. An audit ran while the store held back another file, and `check` passed the shard. After a `cancel`, `release` sometimes passed too. The same script passed on 0.6.0.

**Cause.** There were four gaps between a bad read and the doubt in the ledger.

- A scan fetches remote files ahead, but judged each only in its turn. A bad file behind a slow one waited, and a cancel threw it away unseen.
- The read-ahead of 0.7.0 starts with a window of 4 MiB, which grew only once a file had arrived. Behind a stalled file of 6 MB, nothing was fetched at all.
- A worker sent a finding once. If no leader answered, it relied on the task's report, which a leader drops after a cancel. The leader also answered before its commit.
- A second read, as in a drill-down, told of a bad file only in its report.

**A wrong guess.** The report said that the two files were in two tasks, and that the rotten one was read dozens of times while `check` passed. A trace showed one task. The reads during `check` were requests about the bucket, and the file's first read came after the cancel. Version 0.6.0 sends no such request first, so there the script waited for the real read. No cure had been lost. With small files and only real reads counted, 0.7.0 does fetch the rotten file while `check` passes.

**Why the tests passed.** They used local files, for which nothing is fetched ahead. They held up another task, and never cut a worker off.

**Fix.** The fetching thread reports a failure or another checksum at once. After a second's wait for one file, the window opens fully. `FindingOutbox` repeats a finding before each poll until a leader has committed it. A finding makes the job forget any kept scan that it contradicts, so that only a new read ends the doubt.

**What remains.** A file with no earlier checksum shows its damage only when it is parsed, in its turn. A finding was [lost if its worker died](finding-dies-with-worker.md) before any leader could be reached.

**Cost.** A task that meets a bad file waits for one commit. An audit computes checksums on its fetching threads. Neither was timed.

**Tests.** `FindingsOnNodesTest`, and `ReadAheadTest.aStalledFetchKeepsNoLaterItemFromArriving`.
