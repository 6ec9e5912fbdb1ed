# A list freed a row with the same key in another range

**Found by** a tester (a model), on 0.9.0.

**How it showed.** Ids started anew each year. While an erasure of 2023 was open, a row of 2024 with a listed key was released and lost, and the audit passed.

**Cause.** An entry hashed only the key and the selecting columns, although a key is unique only within a range.

**Fix.** A row gets one more entry for each column by which a job or an obligation of the archive has a range. An open list frees a row only if those match too. A closed list still knows a row by the first entry alone, so a row that returns under another date is refused. For older lists, and for a later job with a range on another column, [a count](list-of-0-9-0-has-freed-too-much.md) fails the audit.

**Options that lost.** Hashing all columns would end a list with any migration that changes one. Adding the range to the only entry would let a row return under another date.

**Cost.** 16 bytes for each row and range column. A new row with a listed key in another range needs one acceptance after the erasure has closed.

**Test.** `ExactListsTest#aListedKeyOfAnotherRangeStaysOwed`, `#aClosedListKnowsARowUnderAnotherDateAndAcceptsOnlyThat` and `#aRedactionTakesNoRowOfAnotherRangeForItsOwn`.
