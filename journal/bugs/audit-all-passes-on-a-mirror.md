# `audit --all` passed on a mirror

**Found by** a tester (a model).

**How it showed.** The AWS settings led to a mirror with the same bucket name. The command read only that, and exited with 0 although the archive had lost a file.

**Cause.** It sent ordinary requests, and an audit at another place is one of a copy.

**Fix.** Its requests say `ownOnly`, and the service then starts no audit of a copy. The command goes on with the other jobs, and exits with 3.

**Options that lost.** To cancel the audit from the client would cancel the job's other runs too.

**Cost.** A mirror is audited with each job's file.

**Test.** `ArchiveMoveTest.anAuditOfEveryJobReadsNoMirror`.
