# A follower looked healthy before it had caught up

**Found by** a fault run (seed 11, with only the faults of disks and recoveries).

**How it showed.** A node that had been cut off answered `/health` with 200, so the next fault began 0.7 s later. The leader died and the third disk went back. Only the dead node had the last entries, and the others rightly gave no answer. An operator who restarts nodes in turn would be misled alike.

```sh
python3 tools/faults run --dir /tmp/run --seed 11 --faults 3 \
  --kinds 'lose *,wipe majority and recover,recover on the wrong node,wipe work store,roll back *,*restart*'
```

**Cause.** A heartbeat was enough to count as following.

**Failed attempts.** The first fix waited for the commit index in the leader's appends, and [the second](held-heartbeat-ends-rejoining.md) for that of a later append. The run failed after each, and we guessed at new connections. The nodes' logs then showed a node that had called itself in step while it was seconds behind. Ratis lowers the commit index in each append to the end of what it has sent to that follower, so it never shows a lag.

**Fix.** After a silence or an election, a follower asks its leader where its log ends, and waits until it holds that entry.

**What stays.** With the leader dead and another disk old, two of three copies are gone. If the third lags by one reported entry at that moment, the cluster must wait; see [the silences that stay](../marks-that-cannot-mislead.md#the-silences-that-stay).

**Cost.** One request after each silence or election. A follower that cannot dial its leader stays unhealthy.

**Test.** `RejoiningTest`, and `CatchUpTest.aFollowerThatWasCutOffIsRejoiningUntilItHasTheEntries`.
