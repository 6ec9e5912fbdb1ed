# A leader that sees only the local side slows a lone worker

**Found by** the fourth tester of the record (a model).

**How it showed.** The archive's store rejected the leader's connections. The third `verify` had not ended after 150 s. 0.5.0 passes.

**Cause.** One look covers all top folders, and its limit of 15 s is off once the leader has seen any of them.

**Fix.** Open, and not attempted. Each top folder needs a look of its own.

**Cost.** None.

**Test.** None yet.
