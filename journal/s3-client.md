# S3 requests without the SDK's client

**Problem.** With millions of tiny files, the request is the work. The first store used the SDK's `S3Client`, and spent
33 CPU seconds on its first 32,000 GETs of 4 KB. The next rounds fell to a half and a quarter, so most of it was warm-up,
which every run pays.

## Measured

32,000 objects of 4 KB in SeaweedFS on loopback, plain HTTP, 64 virtual threads, `-XX:ActiveProcessorCount=4`, the
client process's CPU time. A 32-core machine busy with other work; three rounds in one JVM.

| Client | Start and first listing, CPU s | µs a GET, rounds 1, 2, 3 | µs a listed key, 32 ranges, rounds 1, 2, 3 |
|---|---|---|---|
| `S3Client` | 2.6 | 1,083, 484, 240 | 80, 54, 42 |
| The same, again | 2.8 | 1,040, 516, 251 | 69, 69, 53 |
| The SDK's signer and HTTP adapter, StAX | 1.8 | 546, 253, 129 | 68, 38, 34 |
| **Own signer, HttpClient 5, StAX** | 1.6 | 380, 122, 106 | 56, 24, 30 |
| The same, under the profiler | | 343, 149, 114 | |

Over the three rounds that is 3 times less CPU than `S3Client`, and 1.5 times less than the middle way. The own signer
is one short class, held equal to the SDK's on 2,000 random requests. The SDK still finds credentials and Amazon's
endpoints. What remains is spread thin: of 829 samples, 30% were in the HTTP exchange, 32% in parsing pages and 9% in signing.

The price: no correction for a wrong clock, no proxy variables, no access point ARNs. The retries had to be our own
anyway, to resume a body and to reject a page.

Less client CPU does not make MinIO list faster: 32 ranges over one folder of 32,000 took 5 s with either client, no
better than one stream. SeaweedFS went from 10–15 s to 2–3 s.

## Assumptions, against Amazon's documentation

The user guide was read in its source repository, `awsdocs/amazon-s3-userguide`, and the API reference in excerpts and
in the SDKs' copies of it. Nothing was run against Amazon S3.

| Assumption | Source | Result |
|---|---|---|
| Keys come in UTF-8 byte order | Guide, "Listing object keys programmatically" | Stated. The code does not depend on it. |
| A listing or GET begun after a write or delete sees it | Guide, "data consistency model" | Stated |
| One GET never mixes versions; an answered PUT is durable | The same | Stated. Nothing holds across keys or requests, hence `If-Match` on each. |
| `If-Match` fails with 412 | API, GetObject | Stated. The answer's ETag and size are checked as well. |
| The ETag changes with the content, but need not be its MD5 | API, Object | Stated; used only to detect change |
| A page may be short | API, ListObjectsV2 | Stated; only `IsTruncated` ends a listing |
| An answer of 200 may hold broken XML | The same | Stated; such a page is retried |
| Some keys cannot be sent in XML 1.0 | The same | Stated; hence `encoding-type=url` |
| `start-after` need not be an existing key | The same | **Not stated**: it says "any key in the bucket". True on both servers tested; a store that began a range elsewhere would fail the check between ranges. |
| An absent key is 404 | API, GetObject | Only with `s3:ListBucket`, which the documented policy grants |
| Archived objects answer `InvalidObjectState` | API | Stated; refused with the advice to restore |
| Parts of 16 MiB suit ranged reads | Guide, "Performance guidelines" | It calls 8 or 16 MB typical |

## Oddities met

MinIO calls a damaged upload `XAmzContentChecksumMismatch`, which the list of passing errors lacked until a fault test
failed. SeaweedFS turns a backslash in a key into a slash, and answers 412 where a pinned object is gone. A fresh
SeaweedFS takes one write and then holds the next for 13 s; growing one volume at a time did not change that, and the
cause is unknown.

## Where the settings come from

| Setting | Taken from, in this order |
|---|---|
| Credentials | `AWS_ACCESS_KEY_ID` with `AWS_SECRET_ACCESS_KEY`, a web identity, `AWS_PROFILE` and `~/.aws/`, the container's or instance's role |
| Endpoint | `AWS_ENDPOINT_URL_S3`, `AWS_ENDPOINT_URL`, the profile's `endpoint_url`, else Amazon's |
| Region | `AWS_REGION`, `AWS_DEFAULT_REGION`, the profile; then `us-east-1` with an endpoint, or the instance's region without. A bucket in another region is found. |
| FIPS, IPv6 | `AWS_USE_FIPS_ENDPOINT`, `AWS_USE_DUALSTACK_ENDPOINT`, or the profile |
| Trusted authorities | The JVM's trust store (`-Djavax.net.ssl.trustStore=FILE` in `SHARDPROOF_JAVA_OPTS`), and the PEM file in `AWS_CA_BUNDLE` |

That profile gives the side's keys, and its endpoint and
region outrank the variables. Every node needs it. The work store always uses the process's own settings, so all three can be in
different accounts or stores. A profile with `role_arn`, `source_profile` and an `endpoint_url` asks that endpoint for its role.
A running node reads its keys again when the store rejects them, but needs a restart for another endpoint or region.
