# One pool of input buffers for a worker

## The problem

In a series of jobs on the same one-core workers, the sixth ran at a quarter of the speed and ended with its shards REFUSED:
`Cannot reserve 2097152 bytes of direct buffer memory`. No test had a worker live through several large jobs.

The machines were 30% busy and hardly received anything, so we first suspected the stores, which were idle too. A thread dump had 19
threads in `Bits.reserveMemory`, and `jstat` counted 2,800 full collections, the latest ones from `System.gc()`. The resident size
had been rising in plain sight: 1.41, 1.59, 1.78, 1.97 and 2.18 GB after the first five jobs, with a 1 GB heap.

Each job had its own pool of idle buffers, of up to half the heap's size, and a worker keeps eight jobs. The JVM allows one heap's size
of direct memory in all.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Raise the JVM's limit | Eight pools are four heaps of idle memory. |
| Empty a job's pool when the job ends | A worker is not told, and jobs may overlap. |
| No pool | Only a collection frees direct memory, so every file would bring one nearer. |
| One pool for the process | **Chosen.** The limit that it must respect is the process's too. |

The pool keeps a quarter of the heap's size at most. Since it now outlives a job, it drops buffers of other sizes when it is full.
The same sum showed a second way to the limit: three tasks a core read 48 MB ahead each, whatever the heap. That is now at most half a
task's budget. We did not see that case fail.

## The result

Twelve jobs of 8 million wide rows on one worker with a 1 GB heap, before and after:

| | Peak resident after job 1 | After job 6 | After job 12 | Warm CPU seconds a job |
|---|---|---|---|---|
| A pool for each job | 0.57 GB | 0.75 GB | 0.99 GB | 15 to 21 |
| One pool | 0.52 GB | 0.63 GB | 0.68 GB | 15 to 19 |

These jobs have small chunks, and did not reach the limit even before. The series that failed was not run again with the fix;
`BuffersTest` holds that later jobs reuse the memory of earlier ones.

## Huge pages, and memory that is dropped

An 8-core worker with files of up to 26 MB later peaked at 9.0 GB. A buffer that the pool dropped stayed resident until a collection found it, so `madvise` now gives its pages back at once.
The next run on real machines peaked at 5.3 to 6.2 GB, but it was half as long and on other hosts, so it does not prove the cause. `TrimNativeHeapInterval` changed nothing there.

Buffers of 4 MB and more also take huge pages. In a race over TLS, three warm jobs took 57.1, 52.6 and 51.8 CPU seconds without them, and 56.0, 51.3 and 51.4 with them, which is 1.7% less and near the noise.
A socket buffer of 2 MB on top of that gave nothing (57.2, 51.2, 50.2), and neither did ignoring the JVM's stored profiles in another race (56.2 against 56.8).
