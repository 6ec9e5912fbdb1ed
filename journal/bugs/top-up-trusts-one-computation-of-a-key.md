# One wrong bit in the very key let a top-up repeat it

**Found by** the design of [the search for later keys](../late-rows.md), which had left it open. No release had it. It needs faulty memory or a faulty core, and loses no row.

**How it showed.** A late row had the key of a released one, and the archive held both. The shard was VERIFIED if one bit flipped in the owed row's fingerprint, in a word of its key after the hash, or in such a word of the later key.

**Cause.** The search leaves a file unread on the word of its extent and its index. Both extents came from the same words, and the index and its sum from the same fingerprints. The digest vouched for neither after the hash was made.

**Fix.** A scan of the archive, and the listing of the later keys, [compute the fingerprints again](../late-rows.md#the-keys-words-and-fingerprints) after their last use of a batch's keys. A difference fails the task, which is run again.

**Test.** `SingleErrorTest.anErrorInTheVeryOwedRowHidesNoRepeatOfItsKey`, `norDoesAWordOfTheLaterKey` and `KeyErrorTest`.
