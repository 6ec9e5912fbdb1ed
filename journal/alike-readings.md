# One record for alike readings

**Problem.** Seven places decided by hand whether two jobs read a side alike, so each new setting had to be added to each. `typed-folders` had become a special case in one, and `notReadBy` for plain folders needed an edit of two more.

**What we did.** `FileReading` holds a side's path and every setting that a scan depends on. Kept scans are keyed by all of it. Skipping files by their extents is keyed by its `ofValues`, and an audit's job file is held to the kept job by its `includes`.
Those two drop settings in one call of the full constructor, so a new setting does not compile until somebody has decided whether it counts.

**What stays apart.** Reading the seven places showed that three ask another question.

| Place | Its question |
|---|---|
| `Bindings` | What does a certificate state? That includes all assumptions, and its hashes are frozen. |
| `EditRule` | May a job that reads otherwise still hash the released rows alike? Most edits of names and units are allowed. |
| `Scopes` | Is one column of two different jobs the same column of the archive? |

**Cost.** None. The keys of kept scans change, but so has the reader's version.
