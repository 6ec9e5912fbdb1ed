# A withdrawal failed a top-up that had never needed the erasure

**Found by** the random operator (a model wrote its oracle).

**How it showed.** A late row passed a check or was accepted, and its export stayed. An erasure selected it, a further late row was verified, and the erasure was withdrawn before any row had gone. The untouched archive failed its audit, and one with that row doubled would have passed.

**Cause.** A top-up took an open erasure's remainder for its base whenever that fitted. A withdrawal then had to add up what the erasure had taken from the base and from the later rows, and the row was in both.

**Fix.** A base that fits without the erasure now comes first, be it found by its digest or by reading. The verdict is then just what it would have been before the erasure, so `HeirSearch` treats it like a whole export. [My first version](top-up-loses-release-from-an-erasure.md) did that too often.

Once rows have gone, no such base exists. Subtracting the overlap there would take a pick that no digest confirms, and a wrong one would free a row, so I left that case open.

**Cost.** `baseRows` of such a top-up now counts the rows that are still to be erased. A top-up beside accepted late rows may read the shard once more while an erasure is open.

**Test.** Three cases of `RandomOperatorMovesTest.whatTheHuntFoundStaysFixed`, from "a withdrawal adds a checked late row back twice" on.
