# On a slow work store, a gate makes the leaders swap and does not end

**Found by** a model, as a tester, with `slow_store_swaps_leaders`.

**How it showed.** With three nodes and 0.7 s a request, `certificate` had not ended after 70 s and seven hand-overs. At 0.3 s it took 8 s.

**Cause.** By reading, `RecoveryCheck` hands over if the marks are not read within 2 s, which takes several requests. A peer counts as sound after one write within a second, and is then just as slow.

**Fix.** Open, and not tried. Handing over only after a failed reading, or after about 10 s, should cure it. That delays the hand-over by a leader whose store hangs, so it needs the log's fault runs.

**Cost.** None yet.

**Test.** None but the script.
