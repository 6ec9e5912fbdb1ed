# `map` wrote a tenant as another value

**Found by** a tester of plain files and stores (a model).

**How it showed.** `map` wrote `CORP\xbarnes` as `CORP\x5cxbarnes`, and `verify` then refused a sound archive for lack of the very entry that the map seemed to hold.

**Cause.** `map` wrote display text, and a map's cells are read as they stand.

**Fix.** `map` writes a text's own characters, and refuses one that is not UTF-8. The refusal for a missing entry spells the value as the map must.

**Cost.** None.

**Test.** `MapCommandTest.anyTextComesBackAsItWas`.
