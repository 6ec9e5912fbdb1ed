# A state of 0.8.0 kept the remainder that a withdrawal had revived

**Found by** a tester (a model), as the remains of [another fix](withdrawal-revives-outdated-remainder.md).

**How it showed.** With the real 0.8.0, we released a shard, announced an erasure, released a tenant's late row, erased that tenant, audited, and withdrew the first erasure.
A backup with the tenant's first rows then passed its audit, under 0.8.0 and after the upgrade. No owed row could be lost by it.

**Cause.** The earlier fix marks successors as a withdrawal makes them. Stored ones have no mark, and nothing shows that they are successors.

| Option | Why it lost or won |
|---|---|
| Mark them in the replay of old entries | A snapshot or a bundle has no entries. |
| Look for the closed erasure's list in released shards too | The erasures of 0.8.0 have no lists. |
| Spare the remainders of the last release, as the upgrade from 0.7.0 does | An erasure may have examined only a later verdict, so those can be stale too. |
| **Trust only the shard's last remainder, and what that vouches for** | Chosen. The closed erasure made its remainder after each one that it outdated. |

**Fix.** `RevivedRemainders` marks the others, once, at the first entry of format 12 and in bundles before format 10. It leaves a job alone that has never withdrawn an erasure.

**Cost.** In such a job, a top-up that was verified before an erasure and is still unreleased at the upgrade can fail its audit until `erase --gone --shards`.
We had the random operator's clones upgrade from the old rule after each step, in sequences that were built around this case. With [both rules](withdrawal-drops-nested-erasure.md) of the upgrade, 7 of 41 failed a sound audit, each beside an unreleased top-up, and none passed wrongly.

**Left.** A snapshot or bundle that an earlier build of format 12 wrote after such a withdrawal stays unmarked. [Every audit now looks for that](shelved-acts-hide-withdrawal.md).

**Test.** `FormerErasuresTest.theRowsOfAClosedOneFailTheAuditAlthoughAnEarlierOneWasWithdrawn`.
