# Fault tests that changed after 0.4.0, read by a second model

A model that wrote neither the code nor these tests asked of each change whether it is as strict as it can be (model-reviewed).
[The last reading](replaced-fault-tests.md) had the same question.

| Test | Change | Finding | Now |
|---|---|---|---|
| `RandomOperatorModel.requireAbsent` | After seed 23,998 failed, a run ended early if a misread row lay in another value's folder | **The test was right, and the system wrong.** The shard shows a mismatch, so reading more is allowed, and one column suffices. | The excuse is gone, and the system [fixed](hidden-rows.md). `HiddenRowsTest` has both forms, and both failed before. |
| The same | A truncated list could call a present row absent | **Too weak.** No row is lost and no shard passes, but the advice is wrong, and reading the key columns cures it. | The same. |
| `RandomOperatorModel.Coincidence` | A false pass ends the run if a displaced row offends in that shard | The case is real: the shard looks clean, and no verifier that reads a clean job once could tell. But it excused **any** violation in such a shard. | The model's whole check must pass on the rows that one wrong read gave. |
| `RandomOperator.rot` | With several jobs, the audit runs to its end if the read may be that job's first | Stricter than before, when several jobs meant no rot at all. A first read of other valid rows is no finding until it is held against other jobs'. But an unreadable file is one at once, and needs no excuse. | Only rot into valid rows is excused. "May be the first" is still judged by any change of the files, not of that file. |
| `ReleaseRuleTest` | `Decision.READER` for a literal 1 | As strict: those cases mean "today's reader". The literals 0 and 1 have a case of their own, which also holds replay to them. | Unchanged |
| `HiddenRowsTest`, the bytes read | 104% became 110% | Needless: 104% holds. Also, `contains(file, file)` passes for a file that was read once, so it showed no second read. | 104%, and the reads are counted. |

## What this reading changed itself

These need a reader in turn.

- `HiddenRowsTest` demanded that a file with a row outside the range is read only once if its path names another shard. That was the fault of seed 23,998. It now
  demands this of an archive file without such rows, and of two source files with them.
- `StoredFormatsTest` demanded that no verdict of 0.4.0 needs a review where the path names the shard. That now holds only for a VERIFIED, since every list may have the faults above.
