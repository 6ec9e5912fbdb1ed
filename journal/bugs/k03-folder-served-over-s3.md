# A folder passed as its own archive behind a server

**Found by** the tester of the stores (a model).

**How it showed.** With the source served by an S3 gateway as the archive, deleting what `release` printed emptied both.

**Cause.** Only mount tables and addresses were compared.

**Fix.** The gate refuses equal local versions on both sides, as over NFS. `ServedTwins` pairs each source file with an archive file of its name and SHA-256, and `TwinRule` judges their times. On a mount that another machine can reach, one pair is refused if its times agree to the millisecond, or within a second where either is whole, or if the store gives no time. On the worker's own disk one pair from the same millisecond is refused, unless other pairs are close, as when one writer writes both sides at once. The worker also watches one file in each of the first 16 folders with inotify while it requests a byte of its twin, and refuses if the file is opened during each of 32 requests.

**Wrong turns.** At first all files of a shard had to show the millisecond, and only its first file was watched, which missed a gateway that serves a part. To compare whole seconds on an own disk too would refuse every small export that is uploaded to Amazon at once. To refuse every byte copy would refuse each migration by `aws s3 sync`.

**Still open, with no fix.** A gateway that shows times of its own, and that the worker does not see open the file, answers each request as a later upload would. `aLaterUploadFromANetworkMountIsACopy` and the known bug differ in nothing that shardproof can read. Only a write into the source, which it never makes, could tell them apart.

**Still open, by choice.** A gateway with whole seconds is missed if the files lie on the worker's own disk and it answers from a cache, or reaches them by other means than the kernel's NFS server.

**Cost.** With one side local and one on S3, a check reads the archive's manifest once for each 250,000 source files, and more often on a worker with little memory. A snapshot of the source is refused as its archive. So is a byte copy between a network mount and a store with whole seconds, if a file was copied within a second of being written.

**Test.** `TwinRuleTest`, and `ServedFolderTest`, three of whose cases are expected to fail. The network mount in those tests is simulated.
