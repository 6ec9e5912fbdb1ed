# An erasure without its values failed sound archives, or closed early

**Found by** the random operator (a model wrote its oracle).

**How it showed.** With two erasures in a shard, the audit of a bundle failed although neither was half done. An act that came after the values were lost left no digest that the finished archive could pass. One erasure also closed before it had begun.

**Cause.** Only the remainders in the order of announcement were tried. An erasure counted as done if any pick of files gave its remainder, although a pick may just leave the selected rows out.

**Fix.** An audit also tries each remainder with what a lost erasure has taken. Such an erasure closes only on the digest of a whole shard. Until it is repeated, finished or withdrawn, `erase` refuses to change its shards.
Subtracting both sums instead would fail whenever they share a row.

A tester (a model) then closed one early by a top-up that held both a remainder and the rows before it. Such a verdict no longer counts (`OutdatedRowsTest.aTopUpClosesNoErasureThatHasLostItsValues`).

**Cost.** One new refusal, `erasure-open`.

**Test.** `OutdatedRowsTest.aBundlePassesAnErasureThatALaterOneHasOvertaken`, `RepeatedActTest.withoutItsSelectorAnErasureIsNotClosedByALaterAct` and four cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`.
