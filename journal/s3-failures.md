# Whose fault is a failed request?

**Problem.** 0.3.0 gave every failure ten attempts and then blamed the file. Throttling, one ill address, a wrong clock and a slow
listing page all ended in REFUSED. Meanwhile one flipped bit, or one stray 412, was believed. `AmazonTest` holds each case. Nothing here
was run against Amazon itself, and the alternatives below were rejected by reasoning, not by measurement.

## Only what is marked is retried

Before, every `IOException` was retried unless it was wrapped as hopeless, so retries could not nest. Now only a `RetryableException` is.
That lets a listing retry one page and keep its token, inside the retries for pages that do not fit together.

## Throttling

| Option | Why not |
|---|---|
| More attempts, with a pause that doubles for each request | With a thousand requests waiting, some starve for minutes while others sleep through free capacity. |
| A limit on the rate | The allowed rate is unknown, and is shared with other workers. The limit on requests in flight already adapts. |

So a throttled request pauses while it still holds its place under that limit, and then queues again in order. The pause grows with the
bucket's throttled answers in a row, and any success resets it. The test gives 300 readers 100 requests a second, of which the store
saves up only a tenth of a second's worth, and requires 80% to be used.

## Slow pages

A page that may take ten minutes cannot be told from a dead connection. Waiting that long at once would make each dead connection cost ten
minutes. Instead the wait grows fourfold after each timeout, and only if a probe shows the store to be up. A page of 20 s then costs 35 s
the first time in a range, and one of three minutes 255 s. An outage is named as quickly as before.

## Checksums

S3 sends no checksum with a range, so a file that is read in parts costs one HEAD. A composite checksum needs the parts' sizes.
`GetObjectAttributes` gives them all, but needs a right that the documented policy lacks. A HEAD of part 1 needs none, and a match with
equal parts is proof enough; only a mismatch asks for every part.

CRC64NVME is the CRT's, fed as the bytes arrive. It took 52 of a warm job's 4,545 samples, or 1.1%. SHA-1 and SHA-256 were not timed. The
manifest's own SHA-256 is 9% of that job, so a store's SHA-256 must cost about as much again, far over the goal of 2%. A whole-object one
could be shared with the manifest's; that is not done.

## A change needs two witnesses

A change voids verdicts. A 404, a 412 or another ETag now only raises a suspicion, and the key is listed again. If the listing shows the
same version, the answer counts as a passing fault. The same listing tells a denied file from a worker with the wrong identity, since
someone was allowed to list that file before.

## Each failure, and the requests of a job

| Failure | What happens |
|---|---|
| S3 or KMS throttles, or a request gets no answer. | Workers send fewer requests until it recovers, and `status` says so. |
| A request fails or stalls. | It is retried, and a broken download continues from its last byte. |
| A credential helper does not answer. | It is given up after a minute, and after three tries the worker is set aside as below. |
| A listing crosses many deleted objects. | Every listing is slow, so expire the delete markers. |
| The store is down. | Tasks wait, and `status` names the cause. `check` and `release` exit with 3. After 10 minutes, the worker is set aside as below. |
| A worker has a wrong clock, has wrong or expired keys, or distrusts the certificate. | It is set aside and named, and others take its tasks. If every worker has the fault, the run is refused. |
| A worker has another endpoint, or lacks a mount. | It is at another [place](../docs/stores.md#places), so it is set aside and named. If no worker is left, the run is refused. |
| One worker cannot reach the store, or may not list it. | Another worker takes its task. |
| One file keeps failing, is denied or lies in cold storage, or a local read fails. | Its shard is refused with the file's name. An archive file refuses every shard. |

After a refusal, the next `verify` reuses the finished scans.

A scan takes one GET for each 16 MiB of a file, and HEAD requests for the checksums of large or composite objects. A listing takes one
request for each 999 files, and a few more for each of its ranges. Access logs also show harmless probes for `shardproof-probe/`,
`_delta_log/`, `.hoodie/`, `metadata/` and `_temporary/`, and on MinIO and SeaweedFS for `_SUCCESS` and `.uploads/`.
