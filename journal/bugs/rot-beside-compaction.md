# Rot beside a compaction raised no doubt

**Found by** a tester (a model).

**How it showed.** A file of one shard rotted, and a compaction replaced the first file of its chunk. An audit of another shard read the rotten file, and no doubt followed. Another job then released the row's last sound copy.

**Cause.** A scan found its earlier checksums only under its chunk's first path. They were also dropped as soon as the chunks were cut anew, whether their files had been read again or not.

**Fix.** A scan is held against every kept scan whose paths overlap its own. An outdated scan stays in the ledger until all chunks that overlap it have been read. Some checksums are lost all the same, as when the archive was unmounted for one audit. So a gate that is about to believe unchanged versions without a standing verdict first compares the proof's manifest with the kept scans (`LaterReads`).

**Options that lost.** To distrust the versions of every VOID shard would make each late file cost other tables' gates a read.

**Cost.** A scan that replaces others reads their pages. Such a gate reads the pages that differ.

**Test.** `EarlierChecksumsTest.rotBesideACompactionRaisesADoubt` and `KnownDamageTest.soDoesRotThatWasReadWhenNoScanHadTheFormerChecksum`.
