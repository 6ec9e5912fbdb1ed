# A follower looked healthy before it had caught up

**Found by** a fault run (seed 11, with only the faults of disks and recoveries).

**How it showed.** A node that had been cut off answered `/health` with 200, so the next fault began 0.7 s later. The leader died and the third disk went back. Only the dead node had the last entries, and the others rightly gave no answer.

**Cause, in part.** A heartbeat was enough to count as following. An operator who restarts nodes in turn would be misled alike.

**Fix.** After a silence or an election, a follower waits until it holds what its leader has committed.

**Still open.** The same run failed again with this fix, and 0.5.0 falls silent at the same fault. The node had then reported that it was in step, and lacked a marked entry a second later. The guess is that the leader dials a returning peer anew, and so lets it lag once more; that was not confirmed. Nothing was answered wrongly. With one node dead and another's disk old, any lag of the third gives this silence, which is that of [K31](../marks-that-cannot-mislead.md#the-silences-that-stay). To repeat it:

```sh
python3 tools/faults run --dir /tmp/run --seed 11 --faults 3 \
  --kinds 'lose *,wipe majority and recover,recover on the wrong node,wipe work store,roll back *,*restart*'
```

**Cost.** None.

**Test.** `CatchUpTest.aFollowerThatWasCutOffIsRejoiningUntilItHasTheEntries`.
