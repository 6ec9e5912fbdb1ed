# `erase` gives up beside a running deletion

**Found** earlier, without a record of by whom, and reproduced by a developer (a model).

**How it showed.** One tenant's files were being deleted from the archive. An erasure that also selected that tenant ended after eight attempts, with the advice to pause the writers. It recorded nothing. An erasure of other tenants passed.

**Cause.** An erasure counts only if a second look shows no fewer selected rows, since a listing during a compaction can meet rows twice. A deletion looks the same.

**Fix.** None was tried. **The bug is open.** Run `erase` again once the deletion has ended.

**Test.** `ErasureBesideDeletionTest#soIsALongOne`, which is expected to fail.
