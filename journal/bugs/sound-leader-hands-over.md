# A sound leader kept handing over while a job waited for another cause

**Found by** the tester of the cluster's fixes (a model), as a bug that [another fix](workers-believed-in-a-later-outage.md) had caused.

**How it showed.** No control node reached a job's source, and one worker failed there too, so the job rightly waited. The leader changed about every 30 s, which interrupted every other job.

**Cause.** The leader's answer to a look is complete only once every place has answered. Until then it counted as having lost the archive too, and a follower with the very same view seemed better.

**Fix.** Each place is judged by itself, and only once it has answered or has been stuck for 15 s.

**Cost.** None.

**Test.** `LeaderLosesInputTest.aLeaderThatSeesAsMuchAsTheOthersStays`.
