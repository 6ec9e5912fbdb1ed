# An audit took an old count of source files for a present source

**Found by** the tester of the operator's tools (a model).

**How it showed.** With an old backup and a source that could no longer be listed, `audit` exited 0 although a forgotten release's rows
were gone.

**Cause.** The audit went on without the sources, and read the backup's count.

**Fix.** The ledger records the last audit that listed the sources. A source that was once listed, and that this audit could not list,
is `unaccounted`.

**Cost.** Such an audit exits 3 in a sound job too, unless `--shards` names the released shards.

**Test.** `AuditResultTest.aSourceThatCannotBeListedDoesNotCountAsPresent`.
