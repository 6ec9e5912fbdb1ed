# Pacing a store that throttles

**Problem.** A store that allowed 300 requests a second turned away 34,500 requests for 12,400 reads. Each worker keeps at least eight requests in flight, and any success reset the pause to 50 ms.
So a few workers together always sent several times the allowed rate.

**Method.** Several clients in one JVM, with 32 readers each, read one small object from the test server. It granted 300 requests a second, saved up 30, and answered after 30 ms.
Each figure is one run, at a load of 18 to 43 on 32 cores. The first two rows had 4,500 reads, and the others 12,400. Each cell gives the requests that were turned away for 100 reads, and the share of the allowed rate that was used.

| Design | 1 client | 6 clients | 24 clients |
|---|---|---|---|
| Before | 26, 100% | 185, 100% | 646, 100% |
| The pause grows by a tenth with each throttled answer, and ten successes undo that | 26, 100% | 39, 85% | 83, 80% |
| The same with seven successes, and the limiter's steps at 1/10 up and 3/4 down | 14, 100% | 24, 91% | 42, 91% |
| **The second, and overloads in close succession count double in the limiter** | 17, 100% | 24, 91% | 41, 92% |

The second row changed nothing for one client, because the limiter alone settles where a fifth of the requests are turned away. The third let one stray error in ten lower the bound, which a test forbids, so the fourth was kept.

The pause grows only while the limiter is at its least. Otherwise the first burst of refusals would send every request to sleep for seconds.

**The goal of under 20 is missed from six clients on, and up to a tenth of the rate is now unused.** We did not trace either. The pause ends at 5 s, so a run's last requests may sleep while the store is idle, and 24 clients' 192 requests still wake about 50 times a second.

## Under a job

`tools/faults costs throttled-store` has six workers run two jobs of about 7,000 requests. The first includes the burst with which they find the limit: each request in flight costs a refusal.
Runs on shared cores, at a load of 110 to 175, were partly bound by their CPU, which lowers both figures.

| Design | First job | Second job | Cores |
|---|---|---|---|
| A least bound of 8 | 33, 84% | 19, 82% | Shared |
| **A least bound of 4** | 28, 95% | 19, 94% | Eight of its own |
| A least bound of 4, 2 and 1, side by side | 23 each, 52% | 15, 14 and 13, about 62% | Shared |
| 4, and every refusal lengthens a pause that has begun (`ded6f415`) | 22, 44% | 12, 36% | Shared |

A model of the limiter had promised 15 and 89% for the last row. We did not trace the miss; a worker whose pause has grown probably never wins its share back. It was removed.
A bound of 2 with larger steps used two thirds of the rate in `AmazonTest`, and never landed. Timeouts still lower the bound only to 8, so that a few requests that hang block no others.

So the bound matters little. **The goal is met once the workers have found the limit, and missed by a short job that has to find it.** Starting with few requests would cure that, at a cost to every job on a sound store.
One first job made 9,500 requests, about one more read of its archive's only chunk. A straggler is therefore no longer copied between two workers that are both throttled.

## A low bound rises more slowly

One worker reads the archive's only chunk, and a lone limiter settled where a sixth of its requests were turned away. Its step up now shrinks in proportion below a bound of 24. Each run had eight cores.

| Design | First job | Second job | Load |
|---|---|---|---|
| `74c7fc02` | 32, 32 and 31, at 92% | 19, as above | 33 to 60 |
| Smaller steps below 32 | 23, 23, 24 and 23, at 91% | 8, 94% | 22 to 62 |
| **Below 24** | 24, 93% | 8, 92% | 30 |

With 32 the bound did not come back within the thousand answers that `OverloadTest` allows. The price of either is that, after a real overload, stray errors of over one in 25 keep the bound at its least.
**The first job still misses the goal of 20.** Its 1,000 further refusals are the cost of finding the limit. A pause that grows faster than by a tenth is the next thing to try.

## A store that hangs

`status` named no cause for 151 s, because a worker said nothing until a request had used up its attempts. The notice that each poll carries for throttling now also tells of the first request that times out, after 15 s.
The reproduction, which allows 60 s, now ends after 24 s with the start of its cluster.
