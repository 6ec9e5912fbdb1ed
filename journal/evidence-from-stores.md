# Evidence from stores, in place of guesses

## The problem

Version 0.6.0 recognised servers by their headers, and gateways by their files' times. Each guess closed one reported hole, and the README still listed four ways
in which a store could cause a false pass. The guesses also granted trust: a mock that sent `Server: AmazonS3` was asked about no file at all. And they refused sound input,
such as a file named `2024-01` on MinIO, or any bucket with any rule on SeaweedFS.

## The choice

A store is believed only by its place, which a node derives from its settings. `StoreRule` is the whole of it. Any other store needs `source.rows` or a stated
assumption. A guess may still add a request or a refusal.

| Question | Chosen | Lost, and why |
|---|---|---|
| When is a missing count refused? | In place of VERIFIED, after the comparison | Before the scan. That saves nothing, since the scans are reused, and the first run would show no MISMATCH. `plan` gives the early warning. |
| What does an edit of `assume` void? | A VERIFIED, because its certificate states the assumptions | Nothing: a certificate from before the edit would pass the gate without saying what the deletion rests on. Everything: each MISMATCH would be drilled into again, which reads files. |
| Where are twins looked for? | At the verdict and again at the gate, in the manifests alone | Only at the gate, as before. The first refusal could then not print `separate-copy`, and the operator would edit the job twice. |
| What is a twin? | Equal SHA-256, under any name | Equal names too, as before. A gateway can rename. |
| A store that denies `GetBucketLifecycleConfiguration` | Refused, unless it is Amazon's | Accepting it if it calls itself MinIO, as before: a header would grant trust. Accepting it on the assumption alone: SeaweedFS announces nothing in a HEAD, and Google often does not, so a rule in plain sight of the operator would pass. The cure is one read-only right. |
| A store that answers 501 to that request | It has no rules | Refusing it, as before. No grant can cure that, and the assumption says just what is left to know. |

## Where the design was mended

The design let twins pass whenever one side is Amazon, because Amazon serves nobody else's files. But the other side can serve Amazon's: Mountpoint, s3fs and
Storage Gateway all show a bucket as a folder, and 0.6.0 refused those by their times. Built as written, the rule would have brought back a deletion of the only copy. So a network or FUSE mount
needs `separate-copy` beside Amazon too. An S3 proxy in front of Amazon keeps the bucket's name, which the test for overlap compares without the host.

The design deleted the guesses from names on MinIO, which also chose the objects behind which a `_SUCCESS` is looked for. That marker is a real sign, and the commonest case has one:
a single file that is written over Spark's folder of the same name. A request for each file costs a thousand times its share of the listing. So each range probes its
16 shortest names, which is a constant cost, and complete for a small job.

## The earliest real expiry

0.6.0 let a HEAD overrule the rules, so a rule that had just been shortened lost against a stale answer. Now both give dates, and the earliest counts. Two things would then have refused sound archives:

- A rule's own date is the time of writing plus its days, while Amazon waits for the next midnight. Where the HEAD announces exactly that midnight, it is the rule's date.
- Ceph's `s3_expiration_header` takes a rule's days for old versions whenever the object has a version id. The design ignores a date whose rule deletes no current version. A rule
  often does both, say ten years and seven days, so a date is also ignored if it is exactly the one that the named rule's `NoncurrentDays` give.

Google's rules have one action and a list of conditions. A condition that is not known is left out, so a rule can only seem to cover more. A rule that names a storage class
covers every file if any rule moves files into that class. R2 and Google reject keys with 401, which a HEAD carries without a code, so the status alone now has the keys read again.
None of the three was run: the tests replay answers that were written from their documentation.

## A deleted source file that SeaweedFS went on listing

The earlier fix asked for each archive file at the gate, and the obvious next step was to ask for source files there too. That would have left `verify` wrong, so the server was asked directly.
SeaweedFS 4.18 keeps an object from before versioning under its own name, and later versions in `NAME.versions`. After a deletion, its listing of versions shows both
the delete marker and the old object with `IsLatest` true. The plain listing drops the marker and keeps the old object. So the fault is in the listing, and the cure belongs there.

| Option | Cost | Result |
|---|---|---|
| List the versions of each range | Grows with the square of the folders, [as measured before](bugs/seaweedfs-versions-stall-listing.md) | Lost |
| Drop each key whose HEAD gives 404 | One request a file | Lost. One wrong 404 would silently remove a real source file from the comparison. |
| Drop it if the HEAD gives 404 and the versions show its delete marker | One request a file, and the versions only around misses | Chosen, only in buckets of SeaweedFS that have had versioning |

Behind a proxy that hides the server, such a source file stays listed. Its rows were compared and are in the archive, so nothing is lost. The gate still asks for each archive file on any store but Amazon's.

## What a fresh tester found

A model that had not written the rules found three more ways to a last copy.

- Twins were sought only among a shard's own unreleased files. An archive that was moved to a gateway to released files passed `verify` and `audit`, and so did a second job whose archive
  was such a gateway. The gate now also searches the files that other jobs have cleared, and a released verdict objects if its archive has moved and has twins among the files that are left.
  An archive that has not moved is exempt, because earlier releases must stand. The first version of that search took its files from the other kept jobs, once, and the tester got past it in three ways:
  swapped sides under one name, a retired and forgotten job, and two gates at once. It now takes every obligation, inside the gate's retry.
  At first only the gate searched, so the second job's unreleased shard still showed VERIFIED. Its rows were indeed equal, but a covered file counts as no archive file, and `verify`
  already refused the same archive on a local disk. A round now runs the gate's search once, on the manifests. A verdict that is older than the other job's obligation stands, and its gate refuses.
- An overlay of the source counted as a local disk. With a relative `lowerdir` and other inode numbers, neither test of overlap sees it. It now needs `separate-copy`.
- On SeaweedFS, the refusals themselves led to a loss: assume `visible-expiry`, then "remove the lifecycle rule", and the files keep their lifetime. Both texts now say so. To refuse a bucket that has had
  a rule was not brought back, since any harmless rule hides that sign again.

## What an assumption gives up

With `separate-copy`, a gateway that 0.6.0 recognised by its times now passes. With `visible-expiry`, so does a SeaweedFS bucket whose harmful rule was replaced. In both cases the operator has stated
the opposite of the truth, the certificate records that, and the manual says what to check. Without the assumption, every such case is refused, including those that 0.6.0 missed. [A later entry](evidence-against-assumptions.md) takes both cases back.

## Tests that were replaced

| Before | Now |
|---|---|
| `TwinRuleTest`, and the cases of `ServedFolderTest` on times and watched files, three of them expected to fail | Each gateway is refused whatever its times, and each copy passes with `separate-copy`. |
| Five expected failures on files that MinIO or SeaweedFS hides, directly or behind a proxy, and on the filer's lifetimes | `OtherStoresTest` shows on the real servers that each is refused by default, and that a count shows the hidden row. |
| `RetentionTest` and `SeaweedFsStoreTest` on SeaweedFS's rounded, replaced and disabled rules | Dropped with those special cases. No archive there is released without `visible-expiry`. |
| The cases of `BlindSpotsTest` that were refused by a name alone | The same folders with a marker in them. Without one, a source needs its count, and an archive's hidden file voids when it surfaces. |

Of 42 earlier reproductions that use S3, 39 hold with all three assumptions. One builds its job through the API, and holds once it has them too. One is a gateway, which holds without
`separate-copy` and loses its rows with it. One hides an archive file on MinIO without a sign, which is the known issue that remains.

## An idle cluster that sent 10,000 HEADs

With a timer of 4 s, three idle jobs over 3,000 files sent up to 10,000 HEADs in 14 s to a tester's mock. We suspected the timer of asking about expiry. Counting by key showed one HEAD for each file and listing instead, which is
the search for deleted keys above. The mock took `GET ?versioning` for a request for an object, and answered `NoSuchKey`. We had read that as "may keep versions", and since it could not list versions either, each file was asked for.

SeaweedFS knows that request, so `NoSuchKey` now counts like `NotImplemented`. A bare 404 or a denial may come from a proxy, and still costs a HEAD for each file, as the manual says. `NamelessServerTest` has all four answers.
