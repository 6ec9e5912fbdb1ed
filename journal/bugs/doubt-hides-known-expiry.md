# A doubt about a bucket's rules hid the rule that deleted the archive

**Found by** a tester of plain files, tables and stores (a model).

**How it showed.** After a release, a SeaweedFS bucket got a rule that expired the archive in a day. `audit` passed with a warning, and `certificate` passed too. On other stores, any rule with an unknown part had the same effect. Version 0.7.0 failed both audits.

**Cause.** Two fixes made the gate stricter by calling the whole bucket's lifetimes unknown. An audit only warns of the unknown, so for it they replaced a refusal with a warning.

**Fix.** A configuration keeps its known rules beside its doubt. Each file is still reported as unknown, but with the latest day that those rules leave it. Failing every audit on a doubt was the other option, but that would fail sound archives that are already released.

**Cost.** Such a bucket is asked about each file before it is refused. The arithmetic for SeaweedFS's rounded lifetimes is needed again.

**Test.** `OtherStoresTest.theRulesThatSeaweedFsMayHaveHadHideNoneThatItShows` and `anUnknownRuleHidesNoKnownOne`.
