# A URL in the wrong place was repeated with its password

**Found by** a tester (a model).

**How it showed.** A database's URL that was given as JOB, as a stray argument or to a mistyped option was printed whole. So was `s3://KEY:SECRET@bucket/` in a job file, and `verify` put that job into the ledger, where every reader sees it.

**Cause.** `Urls.shown` served only the messages that knew they were quoting a URL. Picocli's do not, nor do those about paths.

**Fix.** Every complaint of the command line passes through `Urls.withoutPasswords`, and the leader refuses a run or an audit whose job has such a path, or a URL for a profile. A path that starts with `s3:/` and one slash is no longer taken for a local folder. The job's own constructor cannot refuse it, since a ledger may hold one already.

I also followed the leads on `manifest-node` and bundles. A reader can fetch a shard map, a script, and a table's slices, and a bundle holds the slices unsealed. A slice has its bounds, its count and an unkeyed SHA-256, so none of these holds a password, a hash key or a keyed sum. They do show tenants and a few keys of rows, which the manual now says.

**Cost.** None.

**Test.** `PasswordsTest`.
