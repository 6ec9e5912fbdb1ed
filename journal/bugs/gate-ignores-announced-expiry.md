# On Amazon, the gate ignored the date that a file announced

**Found by** reading.

**How it showed.** A lifecycle rule was lengthened or removed, and a file still announced its old date. `check` passed, although it had sent a HEAD for that very file. So did an audit that had read it.

**Cause.** The date came from the rules, to spare a request. The HEAD for the encryption key took another path, which read only the key.

**Fix.** [One question](../one-question-for-each-file.md) gives both. An audit asks each file once a read has announced a date that is too early.

**Cost.** None while the rules and the answers agree. A scan's result has one more optional field.

**Test.** `KeysAndReplicasTest.onAmazonAnAnnouncedDateCountsWhateverTheRulesSay`, `aWitnessThatContradictsTheRulesHasEachFileAskedForACertificateToo` and `anAuditHeedsTheDateThatItsReadOfAFileAnnounces`.
