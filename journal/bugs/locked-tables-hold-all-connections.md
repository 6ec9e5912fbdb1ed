# Locked tables kept all of a server's connections

**Found by** the tester of the latest fixes (a model).

**How it showed.** Two of a server's three tables were locked, and the third was not released.

**Cause.** A task that stalled kept its place among the server's `connections` through all its attempts.

**Fix.** It gives the place up before each new attempt, if a task of another table is waiting.

**Cost.** None. Each attempt on a locked table still takes 10 s, so a gate can give up if locked tables far outnumber the connections.

**Test.** `ServerLimitsTest#aTaskThatKeepsFailingLetsTheOthersHaveTheirTurn`
