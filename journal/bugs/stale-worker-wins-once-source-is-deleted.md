# Once a top folder was empty, a worker on an older copy had the sound ones set aside

**Found by** the second tester of the record (a model).

**How it showed.** The source was released and deleted, and the archive lost two rows. A worker on a snapshot did all the work, and `audit` passed.

**Cause.** Only a node that saw some file in a folder could dispute another file there.

**Fix.** Nodes that see the folder empty raise a doubt if they are the majority. So does the leader alone, if the folder is on S3 and it sees the job's other files.
Then nobody is believed. They outvote nobody, since a failed mount looks the same.

**Cost.** One such worker has a finished job's audit refused until it is stopped. So does a mount that has failed on most workers, unless the leader has it.

**Test.** `ViewRuleTest.aWorkerIsNotBelievedIfMostNodesSeeTheRestOfTheJobAndThisFolderEmpty`, and the two tests after it.
