# `verify` hung after a shortage of file descriptors

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** If descriptors ran out while the JDK's cryptography started, `verify` printed "stalled: null" and never ended.

**Cause.** A worker reported any error outside a task's own code as a stall, which is retried without limit. But a class that has failed to initialise never recovers.

**Fix.** A `LinkageError` is reported as a crash, with its root cause, as it already was inside a task. Other workers then try the task, and it is refused after a few crashes.

**Cost.** A worker in that state goes on failing its tasks until it is restarted.

**Test.** `BrokenClassTest`.
