# Erased rows passed once an earlier build had built on them

**Found by** reading, as the remains of [another fix](shelved-acts-hide-withdrawal.md), and then with the real 0.8.0, `1bc0cf70` and `4733ff5c`.

**How it showed.** A withdrawal revived a remainder, and a backup brought the erased rows back. The same build then did one more thing, and we audited its state after the upgrade. No owed row could be lost by it.

| That build | 0.8.0 | The two later builds |
|---|---|---|
| Closed a further erasure, or only announced it | The audit failed, since the upgrade trusts only the last remainder, which was the sound one in our trials. | It passed. |
| Released a top-up | It passed. | `4733ff5c` had refused the top-up. |

**Cause.** The search asked only whether the archive had the very rows of a revived remainder. A record that was made of one counted as sound.

**Fix.** The acts show the order: the erasure that is withdrawn later, one that closes, the withdrawal, which is not `sparing`, and then an erasure or a top-up by an earlier build. `FormerWithdrawals.builtUpon` then looks for the closed erasure's list, or asks for `erase --gone --shards` if it has none.
Today's erasures refuse such an archive, so they must not count. In a ledger with such a withdrawal they are marked `sparing`, and the first of them is never shelved.
Today's top-ups need the unlisted rows to be retired first, so only those before that act count.

**A third way.** `4733ff5c` closed an erasure without a remainder if an open one had already removed all of its rows. Once that one was withdrawn, the rows were owed again. 0.8.0 keeps such an erasure open, but its acts are the same.
So a shard needs an acceptance if such a withdrawal has reached it, and an erasure that was announced meanwhile does not name it.

**Cost.** The acts say neither when an erasure closed nor whether rows came back. So sound shards with these orders need one acceptance too, including those of 0.8.0.

The first form of this fix also counted erasures from before the withdrawn one, and [refused ordinary states](earlier-erasure-doubted.md).

**Test.** `FormerWithdrawalsTest`, on what the three builds wrote. Six of its eight new states passed wrongly as they were saved, and `half-done` did once its rows were put back.
