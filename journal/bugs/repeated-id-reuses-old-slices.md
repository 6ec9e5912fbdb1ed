# A repeated request reused the slices of an abandoned one

**Found by** a tester (a model).

**How it showed.** A client of the API sent `check` with a fixed `id`, and gave up in mid-read. A row changed, and the same request then released the table as compared.

**Cause.** Slices were kept under the caller's id until a gate ended well. Only the command line draws a new id each time.

**Fix.** A gate whose caller has left drops its slices. Those of a lost leader are dropped if the read has stood still for five minutes.

**What remains.** A repeat within five minutes of a fail-over or a 503 cannot be told from the first request, and counts as the same command.

**Cost.** A command whose connection breaks reads its table from the start.

**Test.** `AbandonedReadTest`. No test covers the five minutes.
