# Counts by column covered only the listed keys

**Found by** a model that tested the reports of 0.7.0.

**How it showed.** With 30 altered keys and an `offenderCap` of 10, `totalsByColumn` named 10 of the 30 damaged columns beside `totalsExact: true`.

**Cause.** Only listed keys have their differing columns worked out, and nothing but a comment said so.

**Fix.** If the list is cut, the counts are called `listedByColumn`, and the text says "among the listed keys only". Whole counts would need a second read of every altered row.

**Cost.** A program finds no `totalsByColumn` for such a shard.

**Test.** `AlarmsTest.countsByColumnSayIfTheyCoverOnlyTheListedKeys`.
