# A default could be edited after an audit had passed with it

**Found by** the random operator (a model wrote its oracle), with seed 46044.

**How it showed.** A released job gained a column with the default 0. One shard passed an audit with it, while the other failed. The archive was rewritten with 1 in that column, the default was edited to match, and the first shard passed again.

**Cause.** The other shard's failure had no part in it. An audit recorded its defaults only if its job file was not the kept one, and the kept job's were recorded by a VERIFIED. A shard whose source is refused has no such verdict, but can pass its audit.

**Fix.** Every audit of the job's own archive records its defaults for the shards that pass. The ledger's command is as it was.

**Cost.** The entry of such an audit holds the job, if that has an optional column or a default. Audits that were recorded before this fix have fixed no default.

**Test.** `AddedDefaultTest.soDoesOneOfTheKeptJobWhileItsSourceIsRefused` and `RandomOperatorMovesTest.aPartlyFailedAuditFixesADefaultToo`.
