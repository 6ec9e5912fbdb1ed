# Comparing the nodes' views of the input

A worker with a failed mount or a wrong endpoint lists no files, and nothing in its answer shows a fault. So the nodes are compared.

**The design.** `Task.Look` goes to every worker, and the leader runs it too. Each names the first file of each top folder, and its mount
points below them. If the answers differ, they are asked again about all that any of them has named. `ViewRule` blames a worker only for a
sign that some node saw both before and after the worker's own look, so a deletion or an arrival meanwhile blames nobody. The scheduler
gives a job's tasks only to admitted workers, which covers scans and the gate's probes as well as listings. A worker keeps the mounts of
its last look, and reports no listing, identity or fault once one of them is gone.

**Options that lost.**
- Giving the second listing to another worker: one listing is enough to void, and two workers can lack the same mount.
- Asking only the leader: it may lack the mount too, or have no access to the input at all.
- Comparing mount tables: a file server, an NFS client and an automounter have different tables for the same files.
- Comparing first files once: they change all the time while released files are deleted.

**Costs.** One more round trip to every worker before each listing, and up to four while a worker's view differs. On S3
each costs every node one listing request for each top folder. A listing waits up to
5 s for a worker that has just died or hangs. If a failed mount uncovers other files, no view can be preferred, and the job is refused
until that worker is mended or stopped.

**What it cannot see.** Files that every node lacks. A view that differs neither in a first file nor at a mount point, such as a
replica of a bucket that lags.
