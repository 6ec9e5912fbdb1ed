# The walk-through's pipeline aborted once as it ended

**Found by** a run of CI.

**How it showed.** `pipeline create` printed "terminate called without an active exception", and exited with 134, which failed `WalkThroughTest`.

**Cause.** Probably a known fault of pyarrow: one of its threads lets go of a Python object while the interpreter shuts down. The pipeline gives it a `BytesIO` just before it ends.
We could not make it happen again in 400 runs on four busy cores, so that cause is not confirmed.

**Fix.** The script ends without shutting the interpreter down, which covers any of Arrow's threads. It prints nothing, and its files are closed by then.

**Cost.** None.

**Test.** None forces it.
