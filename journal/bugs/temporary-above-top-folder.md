# `_temporary/` was missed if a wave named the shard's folder outright

**Found by** the tester of the clients and connectors (a model).

**How it showed.** With the path `src/shard-0/`, an export was released although `src/_temporary/` held a file of it.

**Cause.** The folders above a top folder were searched only across folders `name=value`.

**Fix.** The parent of a shard's own folder counts too. So does any `_temporary/` higher up in which a task has repeated the path down
to the top folder, or which has too many files to tell.

**Cost.** One short listing for each folder above a source.

**Test.** Four cases in `ListingCheckTest`.
