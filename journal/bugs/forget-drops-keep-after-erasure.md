# `forget` let a repair copy erased rows back

**Found by** a tester of erasures (a model).

**How it showed.** A tenant was erased under a trial job, which was then forgotten. The next job listed its keys as `missing`, without `_keep`. A list
from before an erasure lacked the warning too.

**Cause.** The warning was derived from the acts of kept jobs, and only when a list was made.

**Fix.** The ledger keeps the folders in which forgotten jobs had erased, and an erasure adds the warning to the lists that stand.

**Cost.** One folder name for each such job, for good. Jobs that 0.7.0 has forgotten have left no trace.

**Test.** `ErasedKeysTest`.
