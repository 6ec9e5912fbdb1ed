# A run ended with the refusal of a file that was gone

**Found by** the third tester of the record (a model), once it had made the checker's rule for refusals strict.

**How it showed.** A half-written file had refused a live job, and was gone. A `verify` during which a shard's file was rewritten exited with 3 and the old refusal.

**Cause.** `Round` counted a shard as settled once it had sent a decision. The ledger dropped this one, and kept the refusal.

**Fix.** A shard is settled only if the ledger took its decision, or had the same one.

**Cost.** None.

**Test.** `DroppedDecisionTest`.
