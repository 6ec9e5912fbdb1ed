# Restoring a bundle of 0.7.0 deletes a checked job's key index (open)

**Found by** the tester of the fixes to restores (a model).

**How it showed.** A job with only checks had its archive compacted. After the restore, its shard stayed `unaccounted`.

**Fix.** None has been tried, and there is no test yet.
