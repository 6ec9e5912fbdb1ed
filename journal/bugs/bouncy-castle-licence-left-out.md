# The release archive lost the text of Bouncy Castle's licence

**Found by** a tester (a model).

**Cause.** The licence asks that its notice go with every copy. It lay in the jars' `META-INF`, which is left out now that they are unpacked into `shardproof.jar`. Only a class file still held the words.

**Fix.** `THIRD-PARTY.txt` ends with the licence, as that class prints it.

**Test.** `ReleaseArchiveTest.runsTheMainJobOnAClusterOutsideTheCheckout`.
