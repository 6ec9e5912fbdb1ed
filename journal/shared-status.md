# Equal requests for `status` share an answer

## The problem

With 1,000 workers and 500 reads a second, the 99th percentile of `status` was 6.9 s, and the goal is 250 ms. Every slow answer fell into a cold leader's first 45 s.
One credential may have eight reads under way, and each waits for the followers to confirm the leader. So once a read takes over 16 ms, the queue grows for as long as that lasts.

## The design

A read joins an equal one of the same credential whose answer has not been begun. That answer is begun when the one before it has ended, so the confirmation and the view both come after each of its requests, as promise 3 needs.
All reads of one answer hold one permit between them, until the last has sent it. A flood thus still holds at most eight replies. A request that carries a job is large, and is not shared.

| Option | Why not |
|---|---|
| Cache an answer for a moment | A read could miss a verdict that was reported before it was sent. |
| Share, but let each waiting read keep its permit | On paper this is slower than before: eight reads would now wait for two confirmations. |
| More permits | They bound what a caller who never takes its replies can hold. |

With sharing alone, answers followed each other without a gap. In a profile of that leader, gRPC and the thread that confirms had 211 of 665 samples, the view 59, and all of `answerStatus` 95.
So a read that finds another under way now waits 20 ms for more. A lone reader never waits. What that wait gains by itself was not measured.

## Measurements

Three control nodes, the simulated workers and the readers all shared four cores of a crowded machine, without the JVM's caches. Each figure is one run, and the builds also differ in other work of the same day.
A read counts from when it was due. The runs were cut off before their end, so reads that were still due are missing, which flatters the old build.

| Size | Before: worst read | After: worst read |
|---|---|---|
| 100 workers, 500 reads a second, until the leader was killed | 27 s and rising | 18 s and then falling (without the 20 ms) |
| The same, after the fail-over | 72 s | 45 s (without the 20 ms) |
| 8 workers, 300 reads a second, the first 45 s | 24 s and rising | 8.6 s, and 4.6 s at the end |

**The goal is not met at these sizes, and the full size was not run again.** The five JVMs kept all four cores busy from the start, the readers' own among them, so these runs show only that the queue now drains.
The first size was a wrong guess at what fits. `SharedAnswersTest` checks that no answer is older than its read.

## A deposed leader

A tester (a model) had 56 readers with two credentials ask a leader four different questions. It paused that leader, had the next one finish two runs, sent more reads to the paused one, and woke it. In two of four rounds the old leader stayed cut off from the others.
It turned away all 13,479 reads that were sent after those runs, and none of the 4,948 earlier answers was for another question. Letting a read join an answer that has begun fails all three tests of `SharedAnswersTest`.
