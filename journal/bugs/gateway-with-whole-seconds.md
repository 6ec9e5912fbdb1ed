# A gateway that shows whole seconds passed under `separate-copy`

**Found by** the developer of the test of times (a model).

**How it showed.** The archive was the source's folder behind a server that cuts its times to seconds. `release` printed the only copy.

**Cause.** Only times that agree to the millisecond counted as evidence against the assumption.

**Fix.** An object with a whole time also counts if that is its file's second. Touching the local files settles the question, because a gateway's times follow and a copy's do not.

**Cost.** A copy on such a store needs that touch if most of its files were copied within their own second, or were downloaded with their objects' times. They are then read again.

**Test.** `ServedFolderTest.aCopyPassesOnTheOperatorsWordUnlessItHasTheFilesOwnTimes` and `aTouchTellsADownloadFromUnpackedFilesBehindAGateway`
