# Evidence against an assumption

## The problem

Version 0.7.0 [replaced guesses with stated assumptions](evidence-from-stores.md), and [votes with pinned places](pinned-places.md). That refused more by default, but three cases that 0.6.0 caught
now passed. A guess may never grant trust, but it may still withhold it.

## A gateway's times

Under `separate-copy`, twins were not looked for at all. They now are, if one side is a folder and the other a bucket that could serve it. A shard is refused if most of its twins
have their original's time to the millisecond.

| Option | Why it lost |
|---|---|
| One such twin is enough. | Of many files that are written to both sides at once, a few meet in one millisecond. |
| Equal whole seconds count, as they did in 0.6.0 on shared mounts. | Any prompt upload has them, so they are no evidence against the operator's word. |
| Equal times of two objects count. | Replication keeps an object's time. |

A download is often given its object's time. Its file then has no digits below the millisecond, so it does not count. A gateway with coarser times still passes on the assumption, and so does one
to another job's released files. The cost is one pass over the manifests for each verdict and gate of such a job. `ServedFolderTest` has the cases.

## SeaweedFS's rules

A replaced rule leaves no sign in any S3 answer, as `SeaweedFsStoreTest` shows on the real server. We looked for another request: the server's source marks a file's S3 expiry in its own metadata,
and only the filer's API shows the lifetime. That API has another port and other credentials, which a job does not name.

So the only sign is that the bucket has a configuration at all. Version 0.6.0 refused on it, and 0.7.0 passed harmless rules to spare sound buckets. A tester then lost a file in a second way, by renaming
it out of an expiring prefix. Since such a bucket cannot be shown to be sound, it is refused again.
At first this refusal also hid the rules that a bucket does show, so [audits passed](bugs/doubt-hides-known-expiry.md).

## A lone worker on a stale copy

Each listing already avoided the workers of the listing before. But a new leader does not know those, and a worker that restarts has a new id. So the stale worker could get the gate's only listing.

| Option | Why it lost, or won |
|---|---|
| Record each range's lister in the ledger. | It grows with the input, and a restarted worker would still count as another. |
| Always list twice. | It doubles every gate on Amazon and on file systems. |
| **List once more if no other present worker is known to have listed a range before.** | A gate that follows a `verify` costs nothing more. The first one after a fail-over or a worker's restart costs one listing. |

Another worker was at first only a preference, which [a faster stale worker overcame](bugs/stale-worker-outruns-the-real-store.md).
The test is `RepeatedListingsTest.aWorkerOnAStaleCopyDoesNotBothVerifyAndRelease`.
