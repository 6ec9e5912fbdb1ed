# A catalog's expired token counted as an outage

**Found by** a model that read the code.

**How it showed.** The status 419 was reported as an unavailable store.

**Cause.** Only 401 and 403 counted as faults of credentials.

**Fix.** 419 does too.

**Cost.** None.

**Test.** `RestCatalogTest.refusesByName`.
