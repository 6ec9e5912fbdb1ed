# Jobs with slow listings stopped sharing their archive's

**Found by** one failure of `TimerListingTest` on a busy machine, after which the test was moved to the slow tier.

**How it showed.** With sources that took 300 ms to list, under a timer of 200 ms, three jobs listed their archive 1.6 times a round instead of once.

**Cause.** Only idle jobs can share a listing. The first job's timer ran out again while the others were still at work on the last round, so it listed alone, and from then on they took turns.

**Fix.** A job that is due waits until the jobs of its archive are idle. It waits a minute at most, and not at all for a job that has been busy for that long, so a hung source delays the others only once.

**Cost.** The timer can notice a change up to a minute later. No gate rests on it.

**Test.** `TimerListingTest` is back in the fast tier, with two cases that force the slow listings.
