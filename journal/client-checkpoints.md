# Clients keep checkpoints of the ledger

Written for 0.9.0.

## The problem

A tester (a model) released shard 0 on a cluster, copied the control node's disk and the work store, released shard 1, and put the copies back. The archive then lost shard 1, and `audit` exited with 0.
No node can tell, since [every byte that it reads is as it once was](marks-that-cannot-mislead.md#what-cannot-be-closed). But the client had made that release, and remembered only the epoch, which a rollback does not change.

The aim: no client passes a gate or an audit on a ledger that lacks an obligation, act or revocation which that client has seen.

## What was built

- The ledger keeps a hash chain for each job (`HashChain`), with a link for each entry that adds an obligation or an act. A bundle carries its job's chain under its signature, and a restore joins the two.
- A *checkpoint* has the heads of all chains, the revoked names, the numbers of entries and of recoveries, and an HMAC by the deployment's key (`Lineage`).
- A command shows its saved checkpoints before its first request, and after each reply that somebody may act on (`RollbackGuard`). A genuine one that shows a rollback makes the ledger record a `Recover`.
- While a saved checkpoint is ahead of the ledger, that account's gates and audits exit with 3. Restoring the latest bundle ends that, and so does deleting the file.

## The first design was too weak

It had one chain for the whole ledger, and a ledger that lacked a link only entered the *restored* state. That state doubts unreleased shards, until a `verify` passes them. So a lost release passes at the second attempt,
if its source is still there or if it was an increment to a released shard. The refusal has to last until the loss is made good, and something has to say when that is.

| Option | Outcome |
|---|---|
| One chain, and the ledger stays closed until an operator overrides it | It needs a new state and a new command. Bundles are per job, so no restore could end it by itself. |
| The client saves every id that it has seen | Exact, but a request grows by 32 bytes and more for each shard and wave, for ever. |
| **A chain for each job, and the client refuses** | Built. A bundle that has the link has all before it. The price is that each account which saw the loss must give it up by itself. |

## Telling an ancestor from a fork

| Option | Space | Outcome |
|---|---|---|
| A counter | Constant | It misses a fork that has grown past the client. It is kept as a precaution, for lost verdicts and voids, which have no links. |
| A random id for each term of leadership, like PostgreSQL's timelines | An id for each term, and so for each command with `--state` | It misses a machine that is restored with its memory, and bundles cannot carry it. |
| The last N links | Constant | A client that was away for longer gets either a false alarm or a false pass. |
| A Merkle tree | The server still keeps every leaf. | Its proofs help a client that distrusts the server. Ours only forgets. |
| **Every link, cut to 64 bits** | 19 bytes of JSON for each link | Built. A link stands for at least one obligation or act, whose id alone is longer. Repeated checks, verdicts and audits add none. |

A restore adds no link of its own. Otherwise the client would at once be ahead of the very bundle that it had restored. Two forks therefore leave two heads, as in a version control system, until the next link joins them.

## The other choices

- **A request of its own, and no header.** A header would cost no round trip, but grows with the jobs, must pass through followers, and does nothing for `--state`. A command makes two or three more small reads, and syncs one file if the ledger has changed. A checkpoint of 100 jobs has 7 kB. `jobs` at first sent it once for each job, and now sends it once. On a busy machine, the medians of five alternating runs against 0.8.0 were 1.57 s and 1.51 s for `status` beside 100 jobs, 1.80 s and 1.83 s for `check`, and 2.55 s and 2.53 s for `jobs`.
- **No false alarm on a sound cluster.** The client reads its files first, the leader confirms its leadership before it compares, and a reply waits until what it shows is settled. A deposed leader therefore compares nothing.
- **Concurrent commands** need no lock. A file is named after its content, and is deleted only after the ledger has called it superseded and its successor is on disk. The name also shows damage.
- **Any role may raise the alarm,** since the HMAC shows that this deployment once was further. A signature would cost more, and nobody else needs to test it. A forged or damaged file is dropped with a warning.
- **The alarm comes once without a list of links.** A ledger with more recoveries than the checkpoint has had one since they parted. So the usual recovery is not followed by a second one when its clients return. A rollback that loses recoveries too raises it once more for each.
- **Another deployment** cannot test the HMAC, so it records nothing. It recognises a restored job by its chain's first link, and the client refuses as before. A job of the same name that began anew is not missed.
- **With `--state`, checkpoints are kept by path,** so that work on a copy raises no alarm in the original. Commands that only read the folder take no part, since the rollback marker in the same home voids their verdicts.
- **A home that cannot be written** gives a warning, and no refusal. It equals a fresh container, which we cannot refuse either.

## Other places, and lost voids

Later work on 0.9.0 closed [two holes](bugs/checkpoints-guard-one-place.md) that the first design had left.

**A checkpoint makes two claims, and only one belongs to a place.** "This ledger had come so far" is about one folder or cluster, since a copy may grow without harm. "This job owes these rows" is true wherever the job is.

| Option | Outcome |
|---|---|
| File checkpoints by the deployment or its signing key | A new ledger with an old bundle has another key, so it misses that. And a `verify` in a copy would void the original's verdicts. |
| A new place adopts the others' checkpoints once | It misses what the original releases afterwards. |
| An option that declares a drill | `XDG_STATE_HOME` does that already, and a forgotten option would have to be safe anyway. |
| **Show the other places' checkpoints too, as `elsewhere`** | Built. They can stop gates and audits, but never void a verdict, and are never deleted. |

So a release or an act in a copy stops the original, until the operator deletes the file that the message names. That is on purpose. A drill and a real release in a copy are the same commands with the same signatures,
and only the operator knows whether a source was deleted on them. A trial that only verifies and audits changes nothing.
Another deployment answers only for jobs that both keep. Otherwise, retiring and forgetting a job that was handed over would tell its new ledger to restore the retirement.
`audit --bundle` used to warn, and now withholds a pass. It still reports a failure, which the manual uses to compare two forks.

A gate or an audit reads one small file for each place that the account has used, and sends a further request only if another place has a different head of one of its jobs.
The tests give each temporary folder an account of its own, since many copy one stored state.

**A lost void needs a link.** `Timeline` chains each entry that adds an event to any job's history, and a checkpoint has the length and the last link. We did not list the kinds of bad news, since the next kind would be forgotten.

| Option | Outcome |
|---|---|
| An id for each term of leadership | It misses machines that are restored with their memory. |
| Every entry | Finished tasks would add millions of links, and no client acts on them. |
| Only the latest links | An account that was away for longer gets a false alarm or a false pass. |
| **48 bits for each entry with an event** | Built. It takes 8 bytes, so a thousand such entries a day add 3 MB a year. |

The link hashes the entry's bytes and not its events, whose wording a later version may change while it replays the log.

The first checkpoints of format 12 have no position, and [still count](bugs/checkpoint-without-position-dropped.md). The nodes of a cluster that such a build wrote began their timelines at their own snapshots,
so a new leader [raised a false alarm](bugs/timelines-differ-after-upgrade.md).

## What stays open

- A ledger that goes back together with the client's files, an account that has seen nothing, and an old bundle in a stranger's hands equal a history without the release.
- A node whose disk and work store predate a revocation equals one whose cluster revoked nobody. A client that saw the revocation now passes nothing on such a ledger, but the node cannot know.
- Old control nodes that hear nothing of a recovery equal a sound cluster whose store is down. Their clients refuse them once they have seen the new epoch.
- A rollback in the moment between a reply and the next exchange is missed, and so is one of a release whose command was killed before that exchange.
- Chains begin at the upgrade, so an older bundle is [matched by the deployment that made it](bugs/checkpoint-misses-bundle-of-0.8.md).
- A clone of a cluster with the same credentials is the same cluster to its clients, so using both raises the alarm.

The first three had tests that were expected to fail. No code could pass them without refusing the sound twin, so they are gone, and the manual lists the cases among its limits.

## Tests

`LineageTest` covers forks, forgeries and revocations, and `RolledBackStateTest` the refusals and the ways out. `RolledBackClusterTest` rolls three nodes back with their work store, and pauses leaders under commands that share one folder of checkpoints.
With the guard taken out, six of the seven tests that `RolledBackStateTest` then had failed, and the seventh is the sound case.

The lasting refusal stopped two older scenarios, in which one account restores an outdated bundle after it has seen a later release. They now play an account that has seen nothing, and assert what they did.
