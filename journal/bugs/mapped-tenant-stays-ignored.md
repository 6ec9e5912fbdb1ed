# A saved scan went on ignoring a tenant that the map had gained

**Found by** a tester of plain files and stores (a model).

**How it showed.** Under `unmapped: ignore`, the map gained `CORP\xbarnes`. A new ledger found a duplicate and an extra key, while the old one released the shard.

**Cause.** A scan keeps its unmapped values as display text, which was parsed back without undoing its escapes. So the file seemed to gain no row, and was inherited.

**Fix.** `Values.fromDisplay` is the exact inverse of display text, for every type that a key can have. Storing encoded values instead would have mended this one place, but operators also hand display text back, so the inverse was needed anyway.

**Cost.** None.

**Test.** `MapCommandTest.anIgnoredTenantThatLooksLikeAnEscapeIsComparedOnceItIsMapped`, and the seeded `KeyTextTest.theTextOfAnyValueGivesItsEncodingBack`.
