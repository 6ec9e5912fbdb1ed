# A failed read was dropped with its job

**Found by** a model, as the tester of a fix (`forgotten_job_drops_noted_finding`).

**How it showed.** A dead worker had left a note on a bad archive file. Its job was forgotten, and another job over that archive never heard of the file.

**Cause.** [Such notes](finding-dies-with-worker.md) were delivered only to the job that they named.

**Fix.** The note of a forgotten job goes to every job whose archive has the file.

**Test.** `FindingsOnNodesTest.andItsJob`
