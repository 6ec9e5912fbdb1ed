# Ledger format 7

Format 6 was meant to be the last that erasures, top-ups, tables and databases would need. Two things made that wrong.

**A build of format 6 passes over what it does not know.** It would take a remainder for an ordinary heir that no withdrawal drops, and a table for a folder. So the number has to rise, although no conversion
is needed. It rose once for all of this release's features, before any of them stored anything. Bundles went to format 6 for the same reason.

**The fence still ran a rule in replay.** The ledger drops a list of keys that an obligation has overtaken, and the other way round. It told such lists by `extra` and `altered` keys. But a key is listed
only once, so a `duplicate` or `misplaced` one may be extra too. The advice had learnt that, and the fence had not. A list with only such keys could be recorded without "keep" beside a release that arrived
while it was being made. Two more places had the same gap: a restore did not void such a list, and a doubt about the history added no advice to it.

From format 7 on, the fence and the restore ask `AdviceRule.listsArchiveRows`, which names the one harmless kind instead of the harmful ones. Entries of format 6 keep their effect. `FencedListsTest` runs every kind through each place.

| Option | Why it lost |
|---|---|
| Mend the old predicate | Replay would drop verdicts that a running ledger of format 6 had recorded, and replicas with different snapshots would disagree. |
| Let the leader flag each list in its entry | A restore voids lists without a leader, so the ledger needs the rule anyway. |

`KeptStatesTest` opens a state and a bundle that the launcher of each of the two formats wrote. The one of format 7 has a closed erasure, a half-finished one, and tallies.
