# The S3 transport again: Netty and BoringSSL in place of the CRT

**Problem.** Over TLS a warm worker took 29 to 40% more CPU time than from local files, and the goal is 15%.
[s3-transport.md](s3-transport.md) chose the AWS CRT, and guessed that a better transport could save 6% of a job at most.

## Method

`wide-time` at 0.4 of its size: 19 million rows, 7.8 GB, 24,000 files, 30 ms a request. One worker had 5 cores of a VM whose load average
was 40 to 190. The same job's CPU time moved by 20%, so the measure is a ratio within one run: the CPU time of the threads that carry
requests, over that of the threads that run tasks. A file switched the transport between jobs of one warm JVM. Every answer was checked.
Reading local files costs about 0.04 on that scale.

## Where the time goes

Seconds of one job, from a profile with kernel stacks. The task threads took 58.

| Part | CRT | Netty, 5 loops | Floor |
|---|---|---|---|
| `read`: the kernel's copy | 1.1 | 1.0 | 1.0, as for local files |
| `read`: the rest, mostly acknowledgements, which on loopback run the server's TCP too | 1.9 | 2.1 | Not ours |
| TLS library, with its own copies | 4.1, with HTTP, CRC and `malloc` | 2.2 | 0.9: AES-GCM took 0.11 s a GB |
| Copies in Java, and CRC64NVME | 1.8 | 1.2 | 0.8 |
| Sending, `epoll`, wake-ups | 1.1 | 1.8 | 0.6 |
| The rest of the event loops | 1.5 | 3.0 | |
| Virtual threads: parking 0.8, signing 0.5, retries and checks | 2.6 | 2.2 | |

Half of it is paid for each request, and not for each byte.

## Options

All three are in `8bc9a38`.

| Transport | Transport / tasks |
|---|---|
| CRT | 0.24 and 0.25 with the old read-ahead; 0.28 and 0.26 with a slow start |
| Netty with BoringSSL, a loop for each core | 0.23, 0.24, 0.22 |
| **The same with 2 loops for 5 cores** | **0.20**, and later 0.22, 0.21, 0.21 |
| The same with 1 loop | 0.19 |
| Netty with the JDK's TLS, reading alone | 1.7 s a GB against 1.2 |
| Our own HTTP on blocking sockets over BoringSSL, with no deadlines | 0.18, 0.175, 0.17 |

Our own code would save 2 to 3% of a job more, and the design asks for 5%, so Netty stays. One loop would limit a worker to about
1 GB a second, so there is one for three cores. Netty also asks the JDK to judge certificates, so a bad one is named at once, and the
second handshake that existed only for that is gone. The CRT remains for CRC64NVME.

**The gain is about 4% of a job, and the goal is missed:** a ratio of 0.21 makes TLS 16% dearer than local files before
the collector is counted, and whole jobs gave 22%. A first job gains nothing. There the transport and the compilers together took 0.45 of the tasks' time against
the CRT's 0.42, since Netty is Java and no stored profile covers it. Code that runs once a request needs four such jobs to be optimised:
its threads took 7.3, 4.8, 3.3, 2.5 and 2.1 s.

## Whole jobs

`tls.py` on the same 5 busy cores, in turn, in CPU seconds. The new code holds all other changes of that day too, and on this workload much of
its lead over 0.3.0 comes from reading once, which 0.4.0 had.

| | Now | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Fourth to sixth job over TLS | 68.9, 66.4, 65.0 | | 103.4, 103.6, 95.9 |
| The same from local files | 57.7, 54.2, 48.6 | | 90.3, 84.3, 82.9 |
| First three jobs over TLS, an earlier run, cut short | 100.4, 65.6, 66.9 | 92.6, 71.5, 62.8 | 130.9, 101.3, 88.5 |
| One cold process over TLS | 95.6 | 91.1 | 133.3 |
| The same from local files | 64.4 | 66.3 | 101.9 |

So the noise hides the gain over 0.4.0 in whole jobs, and a cold process may have lost 5%. The cores were 66% busy, and in quieter runs 77 to 79%;
other programs shared them.

## The read-ahead

Each scan began with 64 requests, so 15 tasks opened 960 connections at once. A window that starts small and doubles when the scan has
to wait saves no CPU time, but the peak resident memory of a first job fell from 2.1 GB to 1.4. From 1 MB it left a few more cores idle
than a full window, so it starts at 4 MB. For scratch it was a mistake: a merge took five round trips to reach its pace.

## Stores' checksums

| In cache, s a GB | CRC32C | CRC32 | CRC64NVME | SHA-1 | SHA-256 |
|---|---|---|---|---|---|
| | 0.023 | 0.027 | 0.027 | 0.56 | 0.59 |

A CRC is fed as the bytes arrive. A digest is computed afterwards by the caller, since the few event loops could not carry it. A whole
object's SHA-256 is handed to the scan, which then computes none. SHA-1 and a SHA-256 of parts are other sums than the manifest's, and
add about 7% to a wide job.

## Tiny and large files

| Work | TLS, CPU s | Local | What it is |
|---|---|---|---|
| 180,000 tiny files | 44 to 54 | 24 | 130 µs a request, a quarter of it wake-ups and a tenth signing. At S3's 5,500 reads a second for a prefix, that is less than one core. The test server was the limit. |
| `pages`: 4.4 GB in files of up to 468 MB | 23.6 | 17.0 | 1.1 s a GB of transport on a table that needs only 3.5. Copying to disk took 0.7 s, before spool files were reused, and the checksum's own pass 0.5. |

A remote file over 42 MB is copied to a mapped file. Those pages can be reclaimed, but they count as resident: the peak was 6.0 GB on
5 cores, of which 4.0 were anonymous afterwards. Parsing such a file as it arrives was not built.

## What did not help, and wrong guesses

- We expected larger reads and one allocation fewer to halve the cost. Netty's first version only equalled the CRT. Its leak detector
  took a twentieth of its time, and fewer loops gave the rest.
- Starting fetches in batches: 0.177 against 0.175, 0.194 against 0.208, and on tiny files 1.2 against 1.2. Left out.
- `SCHED_BATCH` for all threads cut the task threads' switches by a third, and no CPU time.
- A stall of 4 s where the archive's scans begin looked like the scheduler's. It went away when the test server's key changed from
  P-384 to P-256 and its compiler thresholds to the usual ones: a thousand handshakes on two cores.
