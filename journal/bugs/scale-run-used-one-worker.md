# A scale run on a generated set admitted only one machine's worker

**Found by** a developer (a model), when the run ended with `place-differs` as soon as that worker was killed.

**Cause.** Each machine reaches the store through a router on a port of its own, and the generated job named no places. So the other workers were set aside, and the answer was still right. Runs with `--templates` did name theirs.

**Fix.** The job lists every router under `at`.

**Test.** `ScaleRunTest` now also requires that no worker is set aside.
