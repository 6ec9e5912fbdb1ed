# A running worker never read a profile's corrected keys

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Every `verify` was refused for `credentials`, minutes after the file had been put right.

**Cause.** Only an expired token made the client ask its source again.

**Fix.** Any rejection of the keys does so once, and the request is repeated if they have changed. A corrected endpoint still needs a
restart.

**Test.** `correctedKeysAreReadWithoutARestart` in `AmazonTest`.
