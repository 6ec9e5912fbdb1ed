# One record for alike readings

**Problem.** Seven places decided by hand whether two jobs read a side alike, so each new setting had to be added to each. `typed-folders` had become a special case in one, and `notReadBy` for plain folders needed an edit of two more.

**What we did.** `FileReading` holds a side's path and every setting that a scan depends on. Kept scans are keyed by all of it. Skipping files by their extents is keyed by its `ofValues`, and an audit's job file is held to the kept job by its `includes`.
Those two drop settings in one call of the full constructor, so a new setting does not compile until somebody has decided whether it counts.

**Single columns.** `EditRule` and `Scopes` at first stayed apart, since they ask about one column. But each had its own test of whether a column is left out or comes from a folder.
Both now ask `FileReading`'s `agreesOn`, `leavesOut` and `readsFromFolders`.

**What stays apart.** `Bindings` says what a certificate states. It takes a side's whole settings, so it can overlook none. It must also cover the assumptions and places that a reading leaves out, and its hashes are frozen.

**Cost.** None. The keys of kept scans change, but so has the reader's version.
