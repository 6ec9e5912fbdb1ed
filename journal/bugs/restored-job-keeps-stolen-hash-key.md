# The cure for a stolen control disk went on with its hash key

**Found by** a review of the manual against the code (a model).

**How it showed.** The manual said to make a new cluster and restore the bundles. The restored jobs then verified and released further shards under the keys on the stolen disk, with which a thief who can write rows could craft equal digests.

**Cause.** A job has one hash key for life, and its releases cannot be audited without it.

**Fix.** `restore --key-stolen` marks the key in the job's context. Every shard without a release is then REFUSED with `key-stolen`, and goes on under a new job name, which gets a new key.
The mark travels in later bundles, and an older bundle does not remove it. A released shard's late rows are still compared, but pass the gate only with a signed waiver.

**Rejected.**

- *A new key at every restore.* The releases' digests, their listings' digests and their files' fingerprints are all under the job's key, and one scan hashes the rows of all shards. A key for each shard would change the scan, every cached result and the bundle.
- *Refusing top-ups too,* as the first version did. A tester (a model) showed that no other job can top up a release, so one late row failed a sound archive's audit for good.
- *Marking every restore into a new ledger.* That is also the cure for a lost state, and only the operator knows whether the disks were lost or stolen.

**What stays.** Released rows are still audited under the old key, since their source is gone. A job without any obligation has no bundle, and gets a new key in the new cluster anyway.

**Cost.** One optional field in the ledger, the bundle and `POST /v1/import`, and one refusal code.

**Test.** `StolenKeyTest`.
