# Without AVX, the trial of the vector test of UTF-8 took ten CPU seconds

**Found by** a model that timed each kernel's trial under `-XX:UseAVX=0`, which stands for a virtual machine whose processor model hides AVX. This was during the work on 0.9.0.

The kernel accepts vectors of 128 bits, but the JVM compiles a saturating subtraction only with AVX. So the kernel was emulated and never won, and its trial ran to the limit:
10.5 CPU seconds in each process that had tested 512 MB of text that is not ASCII. Only speed suffered.

**Fix.** Except on ARM, the trial starts only with vectors of 256 bits. A plain subtraction in place of the saturating one was tried first. It ended the trial in 0.4 s,
but the kernel still allocated there, lost an eighth of its speed with AVX-512, and left the ten seconds to processors with only SSE2.

**Test.** `tools/benchmark/kernels.py` now also runs without AVX, where it failed before.
