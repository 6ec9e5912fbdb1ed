# A `jsonb` key was listed as another value

**Found by** a developer (a model), on the lead that `offenders --all` respells such keys.

**How it showed.** A key with the string `C:\xab` was written with `C:\x5cxab`, so even a join as JSON missed its row.

**Cause.** A string within JSON first got the escapes for display, and then those of JSON.

**Fix.** It gets only those of JSON. The spacing and the order of members stay canonical: the two sides may spell one key differently, so no spelling would match both. The manual says to join as JSON.

**Cost.** None.

**Test.** `JsonTextTest#theTextOfAValueIsJsonForThatVeryValue`
