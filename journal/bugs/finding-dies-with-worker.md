# A failed read was forgotten if its worker died first

**Found by** the developer of `FindingOutbox` (a model).

**How it showed.** A worker failed to read an archive file while it reached no leader. The audit was cancelled, and the worker died. `release` passed.

**Cause.** Only the worker's memory held the finding.

**Fix.** The worker first writes a note to `findings/` in the work store, and deletes it once a leader has committed the finding. The worker that asks about the archive's lifetimes for a gate or an audit delivers all notes that it finds there. A tester (a model) showed that the note of a forgotten job was dropped, so that now goes to every job whose archive has the file.

**Options.** Refusing every gate while an audit is unfinished would need no note, but would stop all deletions for the hours that an audit takes. A worker that dies before it reaches either the leader or the work store has told nobody anything, and looks to all others like one that died before its read.

**Cost.** One listing of the work store for each such question, and three requests for each finding.

**Test.** `FindingsOnNodesTest.itOutlivesItsWorkerToo`
