# Erased rows passed where the upgrade had not seen a withdrawal

**Found by** reading, as the remains of [two](withdrawal-drops-nested-erasure.md) [fixes](revived-remainder-of-0.8.md).

**How it showed.** The real 0.8.0 withdrew two erasures around a third, and 32 further erasures moved all three acts to the work store. After the upgrade, a backup with the third's rows passed its audit.
So did such backups under the snapshots and bundles of the builds `1bc0cf70` and `4733ff5c`, whether they had made the withdrawal or inherited it. No owed row could be lost by it.

**Cause.** The precaution ran once, in the replay of the first entry of format 12. A replay cannot read the work store, and a snapshot of format 12 is past that entry.

| Option | Why it lost or won |
|---|---|
| Let the upgrade doubt every job with two withdrawals and shelved acts | It changes the effect of an entry, and refuses whole jobs whose acts would clear them. |
| Let the leader read the acts once, and record marks | Every run, gate and restore would have to wait for that step, and an older bundle would bring unmarked records back. |
| Mark a snapshot as it is loaded | Nodes have snapshots of different ages, so their ledgers would differ. |
| **Judge at each search, from all acts, and store nothing** | Chosen. It serves ledgers, bundles and restores alike. |

**Fix.** A withdrawal now records that it is `sparing`, which it is if every open erasure has its list. For any other, `FormerWithdrawals` merges the shelved acts with the ledger's, and asks two questions of each shard.

- Was an erasure announced beside two that were both withdrawn? If it has its whole list, the list decides. Otherwise the shard is `unaccounted` until `erase --gone --shards`.
- Are the archive's rows those of a remainder that may have been revived? Lists decide that too, if the shard has no rows without one.

A record that fails either question gets no further remainder, since a later erasure would vouch for it. If the volumes of acts are lost, any two withdrawals that may have overlapped count.

Two more ways to the same pass are closed by this, both by reading: a withdrawal after the upgrade but before the erasures have their lists, and a shard that passed the gate while the first two were open.

**Cost.** A job with such a withdrawal reads its shelved acts at each search. The acts do not say whether the erasures shared rows, and a check does not record its time, so some shards need an acceptance without cause.

**Left.** If the rows had returned under the earlier build, its further records counted as sound. [They are now doubted too](built-on-revived-remainder.md).

**Test.** `FormerWithdrawalsTest`, on what the three builds wrote. Eleven of its cases passed wrongly before. With no withdrawal recorded as `sparing`, the random operator also passed 26 sequences that have many withdrawals.
