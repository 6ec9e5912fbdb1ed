# A temporary folder that was full for a moment spoilt a node for good

**Found by** a model, as a tester, with `full_tmp_spoils_control_nodes` and `full_tmp_spoils_worker_for_good`.

**How it showed.** Control nodes kept reloading their log after there was room again. A worker refused sound files as `file-stops-workers`.

**Cause.** The Zstandard library unpacks itself when its classes are first used, and a class that fails to initialise never recovers. A worker took that error for the file's.

**Fix.** A node loads the library when it starts, and otherwise exits with the cause. Any class that breaks inside a task ends the worker, as it did outside one.

**Cost.** A node needs 1 MB of room in its temporary folder to start.

**Test.** `NodeStartTest`. The worker's script did not end within 200 s after the fix. It fills the folder before the worker starts, and restarts no node. The other script was not run again.
