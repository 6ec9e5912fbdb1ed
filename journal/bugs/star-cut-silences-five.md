# Five nodes stayed silent although one reached all

**Found by** the tester of the record check (a model).

**How it showed.** Four of five control nodes were cut off from each other, and each still reached the fifth. Now and then nothing was answered for more than 20 s.

**Cause.** Only the fifth node can win. Ratis restarts a follower's election timer whenever it grants a pre-vote, and the four others kept asking for one. The fifth stood only if they all happened to pause.

**Fix.** A follower that has heard pre-votes for three seconds, but neither a leader nor a real vote, stands by itself, beginning with a pre-vote of its own. On a slow machine it waits up to four seconds longer.

| Option that lost | Why |
|---|---|
| No pre-vote restarts the timer | On a slow machine the voters would stand between a candidate's pre-vote and its vote, and split every election. |
| A node without a majority in touch does not stand | A busy machine makes sound peers look absent, so nobody might stand. |

**Cost.** One more private method of Ratis is called.

**Test.** `StarTest`, and `PreVoteWatchTest`.
