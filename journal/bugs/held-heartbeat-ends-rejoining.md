# A heartbeat that a partition had held made a lagging follower look healthy

**Found by** CI, which failed once on `CatchUpTest.aFollowerThatWasCutOffIsRejoiningUntilItHasTheEntries`.

**How it showed.** The test waited a minute for a returning follower to say that it was catching up, and never saw it.

**Cause.** There were two. The follower took itself to be in step once it held what one request called committed, and the first requests after a partition are the old ones that it held back. Later ones then never set the flag again. And the test slowed the link with a rate limiter, which lets a burst through and then holds heartbeats too, so the state could last less than one poll.

**Wrong turn.** The follower first took its goal from a request that arrived half a second or more after the silence. But [no request shows a lag](healthy-before-caught-up.md), however fresh, so that only made the state last half a second.

**Fix.** The follower asks its leader where the log ends. The test holds the entry back until it has seen the state, and now also sees that the state lasts.

**Cost.** One request after an election or a silence.

**Test.** `RejoiningTest`, and the test above.
