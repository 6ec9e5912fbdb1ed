# Closing Ratis could hang

**Found by** a reading of the source of Ratis (by a model).

**How it showed.** The watchdog would end the process after a minute.

**Cause.** The log joins its evictor under a lock that the evictor may want, and the close waits for a thread that spins once it has failed.

**Fix.** The evictor is ended first, and the other thread is told to stop after 2 s. Since Ratis can also close itself, the log is given an evictor whose close does not wait.

**Cost.** Three private members of Ratis are used, which the test pins.

**Test.** `ClosingTest.aNodeClosesAlthoughApplyingFailsMeanwhile`, and `EvictorTest`.
