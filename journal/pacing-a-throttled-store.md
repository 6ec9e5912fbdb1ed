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
A lower bound than eight for each client is the next thing to try.

## A store that hangs

`status` named no cause for 151 s, because a worker said nothing until a request had used up its attempts. The notice that each poll carries for throttling now also tells of the first request that times out, after 15 s.
The reproduction, which allows 60 s, now ends after 24 s with the start of its cluster.
