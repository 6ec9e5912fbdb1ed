# A command that waited for another said nothing

**Found by** a model that read the code.

**How it showed.** A gate could wait five minutes, and an audit for hours, without a word.

**Cause.** `Precedence` had three kinds of waiting, and knew of no waiter.

**Fix.** There is one kind: a ticket names the kinds of request that have overtaken its command. While such a request waits, `overview` gives the reason under `waits`, and a waiting command prints it once.

**Cost.** None.

**Test.** `PrecedenceTest.onlyTheAuditsOfItsOwnJobWait...` and `CheckWaiterTest`.
