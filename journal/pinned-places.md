# Pinned places

## The problem

To a worker with a wrong endpoint or a lost mount, files are absent or out of date, and nothing in its answers shows a fault. Version 0.6.0
[compared the nodes' views](comparing-views.md): the leader and a second worker repeated every listing, and all nodes voted on differences. We knew that this had failed in three ways.

- **It still passed wrongly.** Workers that shared one older copy were believed during an outage, after a restart of the control nodes, about expiry, and about rot in
  the original. Five tests were marked as expected to fail. A vote measures how many nodes share a setting, and not whether that setting is right.
- **It did not scale.** The leader listed everything, 16 ranges at a time. The modelled job of 120 million files took 2,313 s, where it had taken 430.
- **It stalled sound clusters.** A leader that had lost an input handed over, and two such leaders swapped for ever.

## The options

| Option | Why it lost, or won |
|---|---|
| Keep the vote, on a sample or on digests | A sample misses the one late file, and a digest needs the same listing. Neither helps if the nodes share their mistake. |
| Ask the store who it is, by a probe file or its headers | A copy has the same files and headers, and a probe needs the right to write. |
| Send the pinned endpoint to the workers | A job could then direct a worker's keys to any server. |
| **Compare settings, and remember the first in the ledger** | It needs no answer from the real store, so no outage or restart changes it. It cannot see two stores behind one name, but nothing can. |

## What was decided while building it

**A place is a line of text.** It goes into the ledger, into certificates and, pasted, into job files, so one spelling serves all three.

**A disk is named without its device.** The design said "the sources of a folder's mounts". But Linux numbers NVMe disks anew at each start, so a reboot would have refused a sound
job. The file system's UUID is stable, but a container or a sandboxed service cannot see it, so a node and its client would disagree. A local disk is therefore its mount point, its type, the
folder that a bind mount shows, and the machine. A `tmpfs` keeps its device number, and an overlay a hash of its layers, since two of them often share a mount point. What this gives up is
another disk at the same mount point of the same machine. That disk is then also where a deletion goes, and its files have other versions unless it is a block copy.

**A machine is its host name and a hash of its machine id.** Each alone repeats: `localhost` everywhere, and an id on all machines from one image.

**`amazon` is narrower than Amazon's domain.** An endpoint with a bucket in its host or path leads each path to other objects, and China and GovCloud have their own buckets of the same names.

**The vote proposes, and the first listed file pins.** Pinning at submission would make a mistyped endpoint permanent. The pin is committed before that range's chunks reach a scan. A source with
`rows: 0` has no file, so it is pinned with its VERIFIED. The timer's listing pins nothing, since after an upgrade it could run when only a wrong worker has joined, and no client has had a say.

**A control node that is silent for 10 s abstains.** Counting it as a possible dissenter would stop a first run whenever one node is down and the others have no keys.

**`verify` refuses a client at another place too.** The design asked that only of the gate. But a user who points the command at a new store would read VERIFIED about the old one.

**Workers are admitted once, and check themselves afterwards.** Asking 1,000 workers before each listing is a barrier of a second or more. Each task now says on which places its worker was admitted,
and the worker derives its places again after a listing, a probe or a fault. We also considered no admission at all, with each worker handing back tasks that it should not run. That is less code, but the vote
of the workers needs the question anyway, and a worker whose mount hangs would hold tasks.

**A released source's folder keeps its pin.** We tried to count it as deleted once no worker is at its place, so that its disk could be unmounted. But that looks exactly like a lost mount, behind which a late
export may lie. So `verify` and the gate refuse until `at` names the new place, while an audit goes on with the archive alone.

**"Another worker" is a preference.** A hard rule would wait for ever on a second worker that hangs. Each listing avoids, for each range, the workers of the two listings before it, and a range is cut where they
changed if that leaves nobody. Any worker gets it after 10 s in which nothing moves, or as a straggler's copy. This needs no notion of a verdict's "first" and "second" listing, since every listing in between can void too.

## What failed, and our wrong guesses

- We took the old look for a part of the vote alone. It was also the only watchdog of a hung mount: without it, a `check` waited for ever (`GateFaultsTest`). The scheduler now names a local listing that has
  not moved for 10 s, and ends the check after a minute. It was also what kept a worker without rights or without a route from refusing a job. The scheduler now gives such a task to another worker, and sets the first aside
  if that one succeeds. At first we did that for listings only, and the question about expiry then failed a check whenever that worker drew it.
- A worker reports a bad file at once, before its task ends. That message bypassed the check of its mounts, so a lost mount put a sound archive in doubt.
- The simulation's timing changed, and one seed then passed a gate under a planted defect, a ledger that drops listings. The gate compared its listing with the ledger's, and a verdict had been made on a
  third. That gap was as old as the test. No verdict is now recorded on a listing that the ledger does not show.
- The question whether the archive's folder exists was asked on the leader, which refused an empty archive on a leader without the mount. A worker answers it now, and also looks for cold objects before an audit.
- A session that had been ended could still ask the workers for their places. Nobody took their answers, and the next session waited for ever, in 5 of about 5,000 seeds of the simulation.
- At first a worker compared its mounts with what it had last *told* a leader. A deposed leader can ask too, and an answer can be lost, so a worker that had lost its mount compared with that loss, and its empty
  listing counted. We had seen this race and thought that the order of reports closed it. One of 5,000 seeds showed otherwise, and only as a dropped scan. The task now carries the hash of the answer that admitted the worker.
- A fresh tester found that an edit of `at` from an exact copy to the original kept the copy's scans, and so certified rot unread. The design's "no file is read again" holds only while a side keeps all
  its names: our first rule, that one would do, fell to a pasted line that was then corrected. Dropping the scans would not do, since some may still be on their way to the ledger, so they get new ids. An archive is also read again after any edit that loses its pin. The same tester had an audit at a replica pin an upgraded job there, so only `verify` pins now, and had a client without keys pass the gate with another endpoint.
- The design deleted the second opinion on expiry. With one of three workers on a replica without the rule, behind the same URL, 4 of 12 checks then passed, where 0.6.0 passed none. On any S3 but Amazon's
  up to three workers are asked again. That gives back the gain in HEADs that the table below shows, which was measured before.

## What it gains

Three control nodes and four workers ran 101,250 files in 20 shards against a mock S3 with 100 ms for each listing request. The machine was shared and overloaded, so trust the requests and not the seconds. Ranges are two runs.

| Listing requests | 0.6.0 | Pinned places |
|---|---|---|
| First `verify`, with two listings | 1,392 | 518 |
| Unchanged `verify` | 757 | 285 to 315 |
| `certificate` | 767 | 277 to 311 |
| `check` | 803 to 807 | 853 to 911 |
| `release` | 803 | 801 |
| Other requests of a `check`, nearly all HEADs for expiry | 4,353 | 1,451 |

One listing costs 2.6 times fewer requests. The mock is not Amazon, so its gate lists three times and gains nothing; on Amazon it lists once, like `certificate`. A listing still takes 2.8 requests
for 1,000 files where its pages need 1.0. The rest is the cost of its ranges: a page at each end, and a probe for each folder around each bound. Those probes are meant to be remembered for a whole listing, but
`Router` starts a new S3 listing for each range.

In a running cluster, a worker on a stale copy was set aside and named, and the copy's server received no request at all. Eleven reproductions of earlier bugs about endpoints, mounts and listings hold,
among them the two leaders that swapped for ever, whose three runs now end in 41 s with their set-up.

## The load model

`scripts/control-plane-load` had charged a range its pages and one request more, expiry one request, and had let the leader list whatever store the environment named. Its job now gives `at: [amazon]`, so no node looks
for keys. `ChargesTest` runs the real lister and the real probes against a mock S3, and holds the model to their requests. Our first model, with the probes remembered as the code intends, charged 409 requests
where the real code made 813. A run that meets a kind of task without a model now fails. A single check also used to ask
about a damaged shard, which skips everything but the listing.

With 6 million files, 100 workers and twelvefold scans, on a busy machine, the last verdict came after 69 s in both of two runs. The run made 44,521 listing requests, and 547,000 to the work store. A `check` of one sound shard took
26.5 s, of which the listing alone takes 3.4 s. It made 18,700 listing requests, and read the archive's 14,000 manifest pages three times: to inspect them, for expiry, and for the names of tables. The last of these reads one page after
another. The full job of 120 million files has not been run again.

## Tests that were replaced

`WorkerViewsTest`, `OpenOlderCopiesTest`, `ViewRuleTest`, `LookoutTest` and `SightTest` are gone. Their scenarios are in `WorkerPlacesTest`, `OlderCopiesTest`, `RepeatedListingsTest` and `LeaderLosesInputTest`, where the
faulty node now has another place, as it would have in life. The five expected failures pass. The cases about the leader's own listing became one, which asserts that the leader never touches the input.

**One kind of scenario is weaker, by design.** If workers miss a file although they are at the pinned place, 0.6.0 caught them whenever the leader saw the real store. Now they are caught only if some listing meets the real
store: two workers that differ give no verdict, and each of the gate's three listings can void. A lone worker whose every listing goes to the copy is believed. On Amazon and on file systems the gate lists once, since there one name leads to one store.

## Edits of `at`, and one name for two stores

`at` replaces the pin, and a name without ` on MACHINE` stands for every machine. Editing it voids the verdicts. No file is read again, unless a side loses a name, at which its files may have been read. Then the archive is read again, and so are the sources if it was an unreleased one of them. **Never list a replica or a copy,**
since a worker there would pass files that the real store has lost. To correct a wrong pin, give `at` only the right name. Do the same after unmounting a released source's disk.

One name can still lead to two stores, as behind a load balancer with a stale replica. No request can show that. To improve the odds, each listing of a range goes to another
worker than the one before, and on any S3 but Amazon's, `check` and `release` list three times and ask up to three workers about expiry. Each listing can void, and the earliest date counts.

## How workers are admitted, and how findings spread

To a worker with a failed mount or a wrong endpoint, files are simply absent or out of date, and nothing in its answers shows a fault. Asking more nodes does not
help, since they often share one mistake. So each job is pinned to [places](../docs/stores.md#places), which a node derives from its own settings without a request.
The leader asks each worker once for its places, and gives the job's tasks only to those at the pins. A worker derives its places again before it reports that
anything is absent, so a mount that fails later voids nothing.

The leader never lists or reads the input, and needs no rights to it. A listing is held against the verdict, never against another node's listing.
Each range goes to another worker than the last time, if there is one, and any difference voids like a changed file.

## A finding belongs to the file

An archive file that fails a read puts in doubt every job whose archive holds its path, at once. After each round, all that the job has
read on either side is also held against the other jobs' archives, by name, size and version, which finds other bytes and other paths.
A job in doubt forgets its scans of the file, so only a new read ends the doubt.

## How a place is spelt

| The folder lies | Its place |
|---|---|
| On Amazon S3, over TLS | `amazon`, or `amazon-cn` or `amazon-us-gov` |
| Behind any other endpoint | The endpoint's URL. A loopback address also names the machine, as in `http://127.0.0.1:9000 on db7-3fa9c1`. |
| On a file server | The server's folder, as in `/data/archive (nfs filer:/history/archive)` |
| On a local disk, or on FUSE | The mount points and the machine, as in `/data (xfs) on db7-3fa9c1` |

The first `verify` that finds files pins the place on which its client and most control nodes agree, or else all workers. Editing a side's path or profile pins it anew.
Only workers at the pinned places get tasks. `verify`, `check` and `release` refuse a client at another place with `place-differs`, since its deletion would go there.
An audit may run anywhere, but counts as the job's own only at the pin.
