# A wipe of the work store in mid-deletion stopped the rest from being printed

**Found by** the tester of the operator's tools (a model).

**How it showed.** A shard was released, one of its two files deleted, and the work store wiped. After `verify`, `release` refused with `manifest-lost`.

**Cause.** A release's pages lie only in the work store, and are rebuilt only if every file is left.

**Fix.** A release now also stores a keyed 96-bit seal of each file's line of the manifest, which includes its SHA-256. `verify` scans what is left, and the gate takes those pages for the lost ones if the ledger has the seal of each line. All its other checks then run on them.

**Wrong turns.** The 40-bit fingerprints are too short for a deletion, and say nothing of the content.

**Still open.** The lines of the deleted files survive only in a bundle. A release by 0.5.0 or earlier has no seals, so its half-deleted pages must be copied back from one.

**Cost.** 12 more bytes of the ledger for each released file, until its shard's source is empty.

**Test.** `WipedInMidDeletionTest`
