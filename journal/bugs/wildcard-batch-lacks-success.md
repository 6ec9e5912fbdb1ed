# A batch without `_SUCCESS` passed if `{*}` matched the batches

**Found by** the tester of the clients and connectors (a model).

**How it showed.** With the path `table/{*}/`, an export whose second batch had broken off was released.

**Cause.** Folders were compared with their siblings only inside a matched folder.

**Fix.** If a pattern's last name has `{*}` and no `{shard}`, the folder above counts as the shard's for this rule.

**Cost.** None.

**Test.** `ListingCheckTest.refusesWhatThePathsShow`.
