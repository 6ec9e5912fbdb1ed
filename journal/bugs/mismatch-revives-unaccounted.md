# A later MISMATCH brings `unaccounted` back

**Found by** the fourth tester of the record (a model), in the record of a run on five control nodes.

**How it showed.** A cleared source gained files, and was VERIFIED again. After a later MISMATCH, audits called the shard `unaccounted`.

**Cause.** `PermitRule` counts only the last decision.

**Fix.** Open, and not attempted. It errs on the safe side.

**Cost.** None.

**Test.** None yet.
