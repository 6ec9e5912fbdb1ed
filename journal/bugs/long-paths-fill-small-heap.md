# Very long paths made a process with a small heap crawl

**Found by** the fixer of memory (a model).

**How it showed.** With `--state`, 30 cores and a heap of 100 MB, `verify` of 120,000 files with paths of 2,900 characters made 679 full collections in 57 s, and then crashed.

**Cause.** A worker ran a task for each core even where the heap could not give each its smallest budget. And a range was bounded by its number of files alone, so one task held 23 MB of paths.

**Fix.** A worker runs no more tasks than get 8 MB each from half its heap. A task hands back the rest of its range after two million characters of new paths, and a range of known files ends after four million.
The same command now ends in 17 s, and in 20 s with a heap of 64 MB.

**Failed attempt.** Shorter ranges alone were not enough, since thirty of them were still under way at once.

**Rejected.** Ending the process at the first `OutOfMemoryError`, as a control node does. A reader relies on that error to refuse one file by name.

**Cost.** With less than 16 MB of heap for each task, fewer run at once. The launcher gives each core 512 MB. Paths of over 260 characters are listed in more ranges, and those of over 1,000 make smaller chunks.

**Tests.** `ListerTest` and `SessionTest#aRangeOfKnownFilesIsShorterIfTheirPathsAreLong`.
