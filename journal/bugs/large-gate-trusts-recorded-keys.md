# A gate of over 300,000 files missed a file with a new, dead key

**Found by** reading. The manual had it among the cases that nothing can tell, although a request for each file tells.

**How it showed.** On Amazon, `UpdateObjectEncryption` gives a file another key and leaves its listing as it was. Above its budget, a gate asked only the first and last file of each key on a page.

**Cause.** [The budget](../keys-and-replicas.md#asking-each-file) kept a gate under a minute, and bought that with trust.

**Fix.** `check` and `release` ask each file with the shards' rows, in the one pass that they make anyway. The budget and its second pass are deleted.

**Cost.** By Amazon's published figures, 20 million files take $8, and 61 minutes if they share one prefix's 5,500 requests a second. Every other store already got these requests. Nothing ran on Amazon.

**Left.** Another job's archive, on which a gate relies for a possible last copy, still goes by its recorded keys. One small gate would otherwise ask every file of every table. The manual names that limit.

**Test.** `KeysAndReplicasTest.onAmazonOneFileThatIsEncryptedAnewIsFound`. It has 400 files, and so passed before too. `KeyBudgetTest` went with the budget.
