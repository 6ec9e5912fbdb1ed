# An outage pauses a run, and never ends it

## The problem

Keys that expired for a minute refused every shard within ten seconds, since a fault of all workers failed the task. An outage of the input ended the run after ten minutes, and nothing resumed it.
Meanwhile the workers sent over 350,000 requests to the dead store. The client gave up after 30 s without a leader, although the run went on.

## The design

A run that has not ended is in the ledger already, and a new leader takes it up. So the run only must not end. While a job has a run, its tasks wait without a limit.

Once two workers have failed with no progress in between, or the only one has, the run is paused. Its tasks go out one at a time as probes, at gaps that double from 1 s to 10 s.
The first row that is read, or the first task that ends, lets all others go. The steps of a gate are not held back, since their caller waits to hear of the outage.

**What is an outage, and what a typing error?** A store that has answered this process and is now down is an outage, and so are keys that the store calls expired.
Keys that are turned away, and an endpoint that has never answered, count as one only once the run has listed its stores. Before that they end it at once.
The rule cannot go by what a worker has seen, since a spot worker that starts during the outage has seen nothing.

The client waits for a cluster for as long as it takes, and `--timeout` bounds that for `verify` and `audit`.

## What still ends, and why

| What | Why |
|---|---|
| The timer's listing, after ten minutes | Its failure must reach `status`, which then says that the verdicts may be out of date. |
| An audit's listing of released sources, and its probes once that has failed | [Such a source may be gone for good.](bugs/audit-waits-for-gone-source.md) |
| A gate, and the release at a run's end | A release must follow its request closely. |
| The shards of a database that is down, after ten minutes | One dead server of 150 would otherwise hold up all verdicts. |
| Expired keys or a full disk under `--state` | Keys from the environment cannot change, and the command holds the folder. |
| A run whose leader cannot itself read the work store, in the few steps that need that | Not done at first. [Now it waits too.](bugs/leader-read-ends-run-in-outage.md) |

## Options that lost

These were rejected on paper. A state "waiting" in the ledger would add a format and tell a new leader nothing that one probe does not.
Ending the run and starting another on a timer would show refused shards in between. Backoff for each task does nothing while thousands of other tasks are queued.

## Wrong guesses

- **Any activity ends a pause.** Each probe reads its list of files from scratch, which counted. A run of 13 minutes was paused 3,677 times, and sent 240,000 requests. Now only rows, listed files and results count.
- **A session knows which runs it has inherited.** A new job's first run looks the same, so mistyped keys were waited for. The test on real processes found it. The job must also have chunks in the ledger.
- **The client can repeat its last request too.** That request also reports a rolled-back ledger as "unavailable", which a retry would have hidden. Only the polls are repeated.

## Measurements

The set-up is that of [spot workers](spot-workers.md), with one control node. Each figure is one run. Every run ended unaided with the right verdicts.

| Fault | Workers | Seconds, and undisturbed | Reads | Requests that failed |
|---|---|---|---|---|
| Inputs down for 780 s, before the first wrong guess was mended | 6 | 857; 84 | 1.00 | 240,005 |
| Inputs down for 120 s | 3 | 192; 77 | 1.02 | 14,526 |
| Keys expired for 60 s | 3 | 153; 77 | 1.15 | 998 |
| Client offline for 45 s | 3 | 80; 77 | 1.01 | |

The long outage was not repeated after that fix. The run with expired keys lost 16 s more than its fault lasted, since scans under way start again and workers stay set aside for up to 30 s.

## Tests

`SimulationTest` has seeds with outages and expired keys, one in eight for over ten minutes across a change of leader. `UnaidedRunTest` kills a real leader in an outage.
Three tests that expected the old end were changed: `OutageTest` and `StatusPageOnS3Test` now expect the run to wait and then to finish, and `RunWatcherTest` expects the client to give up only at its timeout.

On real processes, a credential helper that failed for 75 s in mid-run cost only that time. `status` gave no cause meanwhile, since a worker waits two minutes for its helper before it reports.
