# `status` takes over a second beside three wrecked jobs

**Found by** the load runs of 0.5.0, and measured again for 0.6.0 by its maintainer (a model).

**How it shows.** Three jobs of 3 million rows in 150 shards had every row altered, and `offenderCap: 10000`. On the default `cluster up`, with 30 otherwise idle cores, nine runs of `status`
from a checkout took 1.6 to 1.9 s. `public-key`, which only starts and connects, took 1.1 to 1.3 s.

**Cause.** Most of it is the client's start, which includes [the trial of the JVM](refused-jvm-flags-exit-1.md) and, in a checkout, the hash of the sources. [The service's reply](../bounded-replies.md) is bounded.

**Fix.** Open, and not attempted: it is speed work, and the trial keeps a JVM that cannot start from exiting like a MISMATCH. The stalls under the load of 1,000 workers were not measured again.

**Test.** None asserts a time. `WreckedArchiveTest` bounds the memory and the size of the reply.
