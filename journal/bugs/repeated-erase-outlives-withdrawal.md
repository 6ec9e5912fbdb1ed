# A repeated erasure outlived its withdrawal

**Found by** a tester of erasures (a model).

**How it showed.** An `erase` lost its answer and was repeated. The second was withdrawn, and the first passed the loss of its rows.

**Cause.** Each command was a new act.

**Fix.** A selection that one of the job's open erasures has, in any order of lines, gets that erasure. The test runs under the fence, so twins that
race meet it too.
A repeat with more or fewer jobs is refused. At first one with more was a twin, and one with fewer got the wider erasure, as a tester showed.

**Cost.** Two requests with different reasons for the same rows share one act while it is open.

**Test.** `RepeatedActTest.theSelectionOfAnOpenErasureGetsThatErasure`.
