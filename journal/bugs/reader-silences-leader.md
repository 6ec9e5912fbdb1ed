# Eight requests of a reader silenced the leader

**Found by** the tester of clients, access and stress (a model).

**How it showed.** Each `status` carried a job of 1,000 paths of 2,030 names. Nobody got an answer for over 20 s.

**Cause.** `Job`'s constructor kept every parsed pattern, about 260 MB a request, and parsed each path three times, on threads that are never preempted.

**Fix.** Only one parsed pattern is kept, top folders are found without parsing, and readers' JSON shares a quarter of the cores, as the workers' does.

**Wrong turns.** A limit on a job's size in the constructor would make stored jobs unreadable.

**Cost.** One reader's costly requests delay other readers, but no operator or worker.

**Test.** `LargeJobTest`.
