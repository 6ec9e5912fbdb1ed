# The gate counted an abandoned copy while erased rows were back

**Found by** the random operator, at seed 810244.

**How it showed.** Erased rows had returned to a certified shard whose source still had them. Its archive then moved, the old copy stayed, and `verify` refused the shard for those rows.
Another job then released the new archive into one that expires sooner, although the rows are owed for good. Only the abandoned copy would have kept them.

**Cause.** A home followed its archive after a VERIFIED or a MISMATCH, but not after a refusal. So the gate proved the rows at their old home.

**Fix.** A home also follows if the shard is refused as `released-rows-differ` or `unaccounted`, and its rows are proved at the new place. It follows new names and units too, which had refused a second migration at seed 720379.

**Left.** After any other refusal the home stays, since the new files may be the source's own. The gate [now proves the rows in both copies](gate-counts-abandoned-copy.md).

**Test.** `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
