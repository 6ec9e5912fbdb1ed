# Any edit of a source's settings excused its released files' columns

**Found by** the second tester of the operator's tools (a model).

**How it showed.** 0.5.0 had released files below `batch=1/region=eu/`, and the archive lacked `region`. The operator added `uncompared: [batch]`, as the message said. The shard was VERIFIED and printed, and `region` was never named.

**Cause.** `Rereading` dropped every `columns-differ` once the settings differed from the release's in any way.

**Fix.** Only other `names`, or fewer `uncompared`, can explain that fault. Even then the files are unread, which is an objection that shuts the gate.

**Cost.** A deletion that is finished after such an edit needs the former settings for its shard.

**Test.** `RereadingTest` and `FoldersOfReleasedFilesTest`.
