# A worker that lost sight of its bucket during an audit voided every verdict

**Found by** the second tester of the record (a model).

**How it showed.** One worker's load balancer turned to an empty bucket during the scans. Its files were "changed or removed", and all shards were voided.

**Cause.** Views were compared only before a listing, and one worker's word that a file was gone voided at once.

**Fix.** After any task that finds a listed file gone or changed, the views are compared, and another worker repeats the task. Its answer counts.

**Cost.** In a cluster, a chunk in which a file really changes during its scan is read twice. The blind worker's early finding may still put the archive in doubt until the next `verify`.

**Test.** `WorkerViewsTest.aWorkerThatLosesFilesDuringAnAuditVoidsNothing`.
