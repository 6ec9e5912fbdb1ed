# What a store or a node can still hide

## The problem

After [evidence from stores](evidence-from-stores.md) and [positive news](positive-news.md), the manual still listed wrong answers, and called some of them impossible to
fix. We asked of each whether *any* answer that the service can get differs from that of a sound case. Where one does, the case is now refused.

| Case | What tells it from a sound one | Result |
|---|---|---|
| A released shard's archive is a gateway to its source. | Equal bytes at places that may alias | `verify` and `audit` refuse. |
| A covered folder's pin is gone. | The place in its certificate | A mount is known as one. |
| A nameless SeaweedFS lists a deleted file. | Its delete marker, and a HEAD | The verdict is void. |
| A SeaweedFS rule was removed, disabled or rounded. | An empty configuration, or the rule itself | The gate refuses, or counts the earlier day. |
| A node's folder and list both predate a revocation. | A notice in the work store, or a sound peer | It refuses the revoked node. |
| A SeaweedFS rule was replaced by a harmless one. | Nothing, as `SeaweedFsStoreTest` shows on the real server | It stays under `visible-expiry`. |
| An archive file is hidden from every listing. | Only a request for its very name, which nobody has | It stays. |
| An old majority meets a client that knows no later epoch. | Nothing that either can reach | It stays. |

## Gateways to cleared files

The reported bug was an exit status: the twin was found, but only named as an objection. The search behind it had three more gaps. It ran only for a released shard, so an
audit passed a *checked* one. It ran only in a verdict, so an audit of the new path passed if no `verify` had come first. And it looked only at the shard's own source.
`ServedSources` now serves verdicts and audits alike, and `AliasRule` serves those and the gate.

Two exemptions keep sound archives passing. A source that was last seen empty has no alias left. An obligation from before pins needs no assumption while its archive stays
where it was, or in a bundle, since earlier releases must still audit. We considered searching for the twins of every job's files in each audit. That would fail January's audit because
February's job, with its own `separate-copy`, had put byte copies into the same archive. So other jobs count only after a move, which is the one thing that the gate has not seen.

An *unreleased* shard whose archive is a gateway to another job's cleared files is still VERIFIED. Its rows are equal, and the gate refuses it.

For a folder without a pin, the first idea was to call it unknown. Alone, that would ask for `separate-copy` between two local disks after each edit of a source's path.
The certificate in the obligation already states `sourceAt`, so nothing new is stored. Only an obligation from before pins lacks that. Its folder is unknown, except beside the archive
against which its own gate held it.

## Deleted keys

The filter ran only if the server was recognised, so a missing header granted trust. It now runs on every store but Amazon's whose bucket has had versioning. That costs one
request for each range to ask. A HEAD for each file would cost a sound versioned bucket a thousand times its listing, so a store that is not known as SeaweedFS is first asked for the
versions of each batch of up to 900 files. That is about one more request a page, and four for the small batches with which a range begins. Keys that may not list versions pay the HEADs.

## SeaweedFS's lifetimes

We had dropped the sign of a removed rule because a harmless rule hides it again. That was a poor reason: the sign is real, and removing the rule is just what an operator does when the gate refuses.
Files that were written after the removal are sound, but no answer gives its time, so the bucket is refused, as in 0.6.0. Unlike then, a bucket that shows only harmless rules passes.

## Notices of revocations

We had deleted the notices because a node took their absence for good news. But a node with an old folder then had no channel at all, unless a sound peer answered. They are back as positive news: a
node that has its folder trusts no peer until it has *read* the notices, or heard from most of the others. That adds no wait, since such a node already needs the work store's marks or those peers to join.
A blank node still needs peers or a voucher. The other option was to recognise a copied folder by its inode, as `--state` does. It misses a snapshot of the disk, which is the likeliest way for
the folder and the list to go back together.

If the notice is gone too, and no sound node runs to write it again or to answer, the node sees exactly what it saw before the revocation.

## The precautions of a listing, in detail

A listing shows every key that the store shows, once. Pages overlap, so a lost or repeated page is noticed, and the end counts only
when a second request agrees. A well-formed page that lacks one file is not noticed by itself. The next listing shows that file as new, which voids the verdicts that it
affects.

Where a server's headers or errors suggest MinIO or SeaweedFS, the listing takes precautions against their known faults. Such a guess only adds requests and refusals.

| Server | Fault | Precaution |
|---|---|---|
| MinIO | A page that starts inside `a/` is cut short if `a-1/` holds many keys. | Such a folder is listed by its own prefix. |
| MinIO | An object `a`, even a deleted one, hides `a/`. | The side is refused as `path-hidden` if part of `a/` shows, or if it has a `_SUCCESS`, which is looked for behind a few of the shortest names. |
| SeaweedFS | Deleted keys and empty folders use up a page, and the rest of their folder is skipped. | Pages have room to spare. A walk through the folders refuses the side as `path-hidden` if it finds a file that the listing lacks. |
| SeaweedFS | A file from before versioning is still listed after its deletion. | In a versioned bucket of any store but Amazon's, a file is dropped if it has a delete marker and a HEAD misses it. |

The walk takes up to three requests for each folder, and many minutes if deleted keys end folders that are spread among tens of thousands. A source with a count needs no walk.

An archive file that the store hides without a sign is hidden from query engines too, so it is no part of the archive that anyone reads. No row is lost by it, because
each source row was found in a listed file. If it surfaces, it voids the verdicts as any late file does.
