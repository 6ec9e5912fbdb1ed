# On a full disk, `init` and `credentials` left files that were in the way

**Found by** a model, as a tester, for `init`. The others came from a search of every place that writes a file.

**How it showed.** The job file was empty or cut short, and the next `init` refused to replace it. `credentials init` left an authority without its credentials, and then refused to run again.
It also left a hidden draft, which may hold a key, and on which `credentials renew` failed. `offenders --all` could leave parts without `_SUCCESS`. Both of these exited with 3, as if the service were down.

**Cause.** A failed write was not taken back.

**Fix.** `LostOutputException.takingBack` deletes what the command has made, and the command exits with 4. A draft that a kill has left counts as no credential.
Maps, evidence and bundles already went through drafts. `generate` and `demo` were left alone, since they write only test data.

**Cost.** None. A kill during `credentials init` can still leave a part of the set, which `credentials add` completes.

**Test.** `LostOutputTest`, `OffenderFolderTest` and `CredentialsCommandTest.whatAKilledCommandHasLeftCountsAsNoCredential`.
