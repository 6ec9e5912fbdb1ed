# On a crowded machine a vector trial ended before its kernel was compiled

**Found by** a profile of the [inflater in lanes](../inflate-in-lanes.md), which showed libdeflate in two workers of three cores that shared those with a third. This was during the work on 0.9.0.

A trial had ten seconds by the clock. Its thread and the compiler got a small share of a core, so the time ran out, and the process kept the plain kernel for good. Only speed suffered.
Beside nine busy loops on one core, the old code chose libdeflate and the new code the lanes.

**Fix.** The ten seconds are the thread's CPU time, for every kernel.

**Test.** `VectorChoiceTest#waitingForACoreOrTheCompilerDoesNotEndATrial`.
