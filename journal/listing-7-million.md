# Listing 7 million directories

## The problem

On 8 eight-core workers and 28 stores, three listings took half of 0.3.0's time over 3 billion rows in 7 million directories. The goal was 1.4 times its speed.

0.4.0 had both cures, and each was switched off for just this job. The archive was scanned during its listing only if chunks would be 256 MB or more, and
these are 2,000 files of 4 KB. Clean shards waited for the drill-down for at most 5 s, which is about what it takes here, where a listing takes 25.

## The change

Both thresholds went. A chunk is scanned ahead whenever the listing is still going on and the chunk is too small to be cut again. Clean shards wait as long as the
first listing took, so the wait can cost no more than the listing that it may save. Starting the last listing beside the drill-down would save more, and
[was tried before](tasks-by-hash.md#what-failed): it reports a stale MISMATCH.

## Measured

One run each, 0.3.0 first, on the same 37 AMD EPYC VMs: one control node, 8 workers of 8 cores and 28 SeaweedFS servers of 4. Both gave exactly the generator's
answer. The new build is `cf745f4`, which also has faster second reads and the Netty transport, so the total is not this change's alone.

| Seconds | 0.3.0 | New |
|---|---|---|
| First listing, with the scans that run beside it | 52.1 | 47.4 |
| Scanning after it | 96.5 | 95.4 |
| Comparing, and the drill-down | 9.0 | 11.9 |
| Later listings | 54.3, for two | 24.4, for one |
| **Whole job** | **215.5** | **181.4** |
| CPU: workers, routers, stores | 3,564, 2,024, 12,102 | 3,607, 1,895, 10,180 |
| Workers' machines busy | 51% | 60% |
| Largest worker, resident | 9.3 GB | 5.3 GB |
| Scratch, bytes a row | 15.2 | 15.6 |

**The goal is missed: 1.19 times.** The shared listing gave 30 of the 34 s. We could not afford more runs.

## Wrong guess

We expected the early scan to take another 25 s off. It gave nothing that one run can show. Source scans fill every slot during the first listing, and the archive's
rank after them. The rest is 7 million GETs, on which the stores spend 1 ms of CPU each: their 10,180 CPU seconds are 91 s of their 112 cores, the busiest
was at 79% on average, and a hash sends every task to every store. So this stand-in mostly times SeaweedFS, and a faster worker cannot reach 1.4 on it.

Not run: just-started workers from 4 to 32 machines.
