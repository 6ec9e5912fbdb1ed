# An erasure read another job's timestamps in its own unit

**Found by** a tester of erasures (a model).

**How it showed.** Two monthly jobs stored `created` in microseconds and in milliseconds. `erase --before` under the first freed all rows of the
second, whose audit then passed an empty archive.

**Cause.** The selector kept the announcing job's unit wherever the stored names agreed, so 2023 in milliseconds was read as 1970.

**Fix.** `Selector.in` takes the names, unit, text for NULL and default from the job whose rows are selected. A job that cannot say gets no remainder
unless the operator names it. See [the design](../jobs-of-an-erasure.md).

**Cost.** Jobs that read the same files differently count only the rows in their ranges.

**Test.** `ErasureJobsTest.eachJobReadsTheBoundInItsOwnUnit` and `soHasAJobThatDoesNotSayInWhichUnitItsFilesHoldTheColumn`.
