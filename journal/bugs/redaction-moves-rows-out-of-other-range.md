# A redaction moved rows out of another job's range

**Found by** a tester (a model), on 0.9.0.

**How it showed.** `erase --set day` ran under a job with a range of ids. A second job had a range of days, so its redacted rows left that range, nobody owed them any more, and their loss passed.

**Cause.** Only the announcing job's key and range were tested.

**Fix.** `erase` tests the key and range of each of its jobs, and of each obligation that it looks for. A job may also come after the announcement, so `SelectedRows` never lets a redaction free a row under terms whose key or range it sets.

**Options that lost.** Refusing only if the other job has a selected row would make the answer depend on the tenant.

**Cost.** A later job of that kind owes the rows as they were, so its audit fails once they are redacted.

**Test.** `ExactListsTest#aRedactionMovesNoRowOutOfARange`.
