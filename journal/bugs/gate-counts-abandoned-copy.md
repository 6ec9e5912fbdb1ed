# The gate counted a copy that the job had left

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A checked shard was topped up twice, and its archive was moved. The gate then released the new archive into one that expires sooner, because the old copy was still there.

**Cause.** An earlier verdict kept the folder in which it was made, and proved the obligation there.

**Fix.** The gate looks for each heir at the home of its obligation.

**Cost.** None.

**Test.** "The gate counts an abandoned copy that an earlier verdict has read", among the cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
