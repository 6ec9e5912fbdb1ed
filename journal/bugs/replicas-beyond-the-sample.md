# Replicas were looked for among 16 files

**Found by** a tester (a model).

**How it showed.** A store shows no replication rules, and replication began after the first files had been copied by hand. The gate passed, although the source's deletion could reach the later ones.

**Cause.** Only the first 16 files of the listing were asked whether they are replicas.

**Fix.** Each file is asked, a thousand at a time. That costs a HEAD for each, and only where such a store has the archive under the source's names.

**What remains.** Behind a cached Bucket Key, or on a cold file without a checksum, S3 gives the same answers for a live key and a dead one. Refusing all such cold files would stop every gate beside an old archive, and asking KMS needs another client and other rights.

**Test.** `KeysAndReplicasTest.aReplicaFarDownTheListingIsFoundOnAStoreThatShowsNoRules`.
