# `verify` hung after a shortage of file descriptors

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** If descriptors ran out while the JDK's cryptography started, `verify` printed "stalled: null" and never ended.

**Cause.** A worker reported any error outside a task's own code as a stall, which is retried without limit. But a class that has failed to initialise never recovers.

**Fix.** A `LinkageError` there ends the process with status 4, and prints its causes. The first attempt reported it as a crash of the task instead. That passed its unit test,
but the real command still hung in its listing, and no longer said why.

**Cost.** Such a worker has to be restarted.

**Test.** `BrokenClassTest`.
