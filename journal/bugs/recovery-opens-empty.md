# A recovery opened with an empty ledger

**Found by** a tester (a model), on a real cluster. A second way in was that tester's lead, and the model and a test of the rule confirmed it.

**How it showed.** A node was dead, and the leader's disk was lost during `members add d`. The survivor's `--recover` named d's log as the newest, so the operator recovered from d. The survivor set its log aside, and the cluster opened without jobs, under a new signing key.

**Cause.** There were two.
1. The recovery undid the addition, so its own founder was no member. The members joined the epoch with empty logs, and nobody asked d.
2. `Admission.byPeers` never compared its floor with the epoch's base. The marks guard every other loss, but those of the old epoch say nothing about the new one, whose own begin only with its first leader. So the same happened without any change of members, if the founder stopped just after two empty nodes had joined it.

**Fix.** A poll gives no floor below the base, whatever the reason. A recovery from the newcomer's log completes that addition.

| Option | Why it lost |
|---|---|
| Only keep the founder among the members | The model still fails with one restart (`NO_BASE`). |
| Only test the base | It is safe, but the cluster then waits for a founder that may not take part (`DROPS_FOUNDER`). |
| Never name a newcomer's log as the newest | It may hold the only copy of a committed entry. |
| Have the founder write a mark of the new epoch first | A wiped work store would reopen the gap. The base travels with the epoch itself. |

**The model came first.** `model/founding.pml` shows the bug in 43 states with both old rules, and the second way in 267. With the new rules it holds to its end: 650,529 states, for four nodes, logs of up to two entries and three restarts or wipes. It is a file of its own, because `members.pml` has no epochs and is already too large to finish at its full size.

**Cost.** A cluster that 0.9.0 has already opened with too little now waits after a restart of all its nodes, and asks for a recovery, unless its log has since passed the base.

**Tests.** `MembersTest.aRecoveryFromTheNewcomersLogKeepsThatLog` and `RecoveryRuleTest.nodesThatJoinedARecoveryOpenWithNothingLessThanItsLog`. Both failed before.
