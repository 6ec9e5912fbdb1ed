# A bundle left out large key indexes

**Found by** a developer (a model), by reading.

**How it showed.** `bundle` warned that it lacked the keys of some unreleased rows. Its audit then failed if those rows had been compacted with later ones.

**Cause.** A run passed through the leader's heap whole, so a bundle took no run of over 64 MB, and no more than 1 GiB of them.

**Fix.** Runs [travel in pieces](../many-shards.md#transfers), through any control node.

**Cost.** A bundle grows by about 7 bytes for each row that is checked or certified but not released.

**Test.** `RestoredKeysTest` moves a run of 66 MB, and `LargeBundleTest` restores one of several pieces.
