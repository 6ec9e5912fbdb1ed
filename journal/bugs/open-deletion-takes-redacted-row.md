# An open deletion took a row that was only to be redacted

**Found by** a tester (a model), on 0.9.0.

**How it showed.** Under `unique: false`, a redaction made a row equal to one that an open deletion had listed. The deletion then took it from the remainder, and its loss passed.

**Cause.** Overlaps were sought only among the stored values, and an erasure could take from a remainder that already rested on it.

**Fix.** `erase` also holds what a redaction will write against the open lists, and refuses with `erasure-open`. `ErasedRows` never lets an erasure take from a record twice.

**Options that lost.** A count for each entry would have to be added up across all tasks before any of them could hash a row.

**Cost.** The redaction waits until the deletion has closed.

**Test.** `ExactListsTest#aRedactionWaitsForTheDeletionThatWouldTakeItsResult`.
