# The gate counts listers

Written for 0.9.0.

## The problem

One URL or one mount can lead two workers to two stores, such as a primary and a replica behind a balancer. No request shows which of them has answered.
Version 0.8.0 therefore gave a gate's listings to different workers, but insisted on that only while it believed that another worker was there.
`lone_stale_worker_releases` shows the cost on the real programs. The real archive loses a file, the worker that reaches it is killed, and `release` prints the only copy of the lost rows.

Earlier fixes had each taught the leader one more way in which a peer could be "there": set aside, cut off, or back under a new id. A peer that was dead, paused, hung on a mount or
rejected by the store still counted as absent. The cause is the question itself. The outage that removes the sound worker is often the very one that leaves the replica behind.

## The rule

Except on Amazon and on local disks, two workers have seen whatever a deletion rests on, or the command exits with 3. Who is alive decides only how soon it gives up.
The exemptions are `--state`, which has one process, and `assume: [one-store]` on that side of the job. `StoreRule.needsTwoWorkers` is the rule, and `SecondLook` applies it.

| Look | The second worker |
|---|---|
| The listing of a check, a release or `verify --release` | Lists each range of the first listing again. Each listing can void, and the gate holds both against the verdict. |
| A table's metadata | Resolves the table, and plans each part again, also [after a commit](bugs/commit-leaves-part-to-one-planner.md). A catalog is a server of its own, so it needs two workers even if the files lie on Amazon. |
| Expiry, on S3 | Asks each part of the question again. A third worker still asks if there is one, since that costs no listing. |
| [Replication](bugs/one-worker-hides-replication.md) | Searches the same pairs of folders. |
| A proof at another job's home | Finds the same files, or reads the same sums. Two different sums prove nothing. |
| `forget` of a job with certificates | Also finds all certified files. |

A run that only gives advice does not fail for want of a second look at a home. It counts the rows as not proved there, and so says to keep them.

## Options

| Option | Result |
|---|---|
| Keep the map from paths to listers, and bar whoever has listed a part of a range | This was the plan, and the old code had the map. But the map orders paths as Java does, while stores use byte order or folder order, which differ for `t/` and `t-1/`. That was harmless for a precaution, but not for a permission. A map that is safe in both orders bars both workers from some ranges, and so refuses a sound job. |
| Split the fleet into two halves, one for each listing | It needs no map, but each listing gets half the fleet, so two cost as much as four. One hung worker of three can also be a whole half. |
| Run each listing task twice, and compare the answers | An export that is still being written makes the answers differ for ever, and would hold up every other shard. |
| **Repeat the first listing's very ranges** | Chosen. Each range has exactly one first lister, and whatever is split off it inherits that one, so no paths are compared. All ranges start at once. |

The second listing serves only the gates that shared the first. The old code let a bar lapse, because runs and the timer waited for the same listing. Now they wait behind it, for 10 s if there is no second worker, and never fail with it.

The refusal is an `UnavailableException`, and not a refused task. Many steps read a refused task as "not proved", which would have told the operator that another job's rows are at risk, when only a worker is missing.

## Who counts as a second worker

The design asked for another name. That is not enough, since a worker's default name comes from its host and address, and a pod that restarts gets new ones. So the second worker must also have joined before the first one's
last poll. Two processes that have run at the same time are two. A worker that is started while the gate waits still counts, since the first goes on polling.

A second look fails after 10 s without any worker that may take it. It also fails once its job has stood still for 20 s plus four times the first look's time, which covers a worker that polls but hangs.
A fixed limit would refuse a large task that reports no progress. Time in the queue behind a [busy worker](bugs/busy-second-worker-refuses-gate.md) does not count.

## Costs

| A gate on | Listings in 0.8.0 | Now |
|---|---|---|
| Amazon or local disks | 1, or 2 after a change of leader or workers | 1 |
| Another S3 store | 3 or 4 | 2, or 1 with `one-store` |
| A file server | 1 or 2 | 2, or 1 with `one-store` |

These are counts of listings, and no times were measured. A home whose files have changed is read twice. `verify` and `certificate` list as before.

## What is left

- If the store shows both workers the older copy, the gate passes. That equals a store that really holds what it shows, and the manual lists it among the limits.
- A balancer that picks a copy for each request, and not for each worker, met the real store with three listings more often than with two. Neither number proves anything.
