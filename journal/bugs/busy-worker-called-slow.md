# A sound worker of a large fleet could be called slow

**Found by** a developer (a model), in the code.

**Cause.** The leader calls a worker slow for 30 s if 1.5 s pass between two polls, and it holds a poll for up to 0.9 s. A worker that was full after such a poll then waited a whole heartbeat, which is 1 s from 50 workers on.
`status` named it, its tasks were copied, and it was passed over for the last tasks of a job.

**Fix.** The heartbeat counts from when the last poll was sent.

**Test.** None. It was not reproduced, since it takes over 30 workers.
