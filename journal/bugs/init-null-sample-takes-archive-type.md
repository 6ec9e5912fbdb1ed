# `init` took the archive's type for text of which it had sampled only NULLs

**Found by** a tester who followed up the leads (a model).

**How it showed.** After 300,000 NULLs, the texts `01.50` and `+2.5` were VERIFIED against decimals.

**Cause.** A column without sampled values took the archive's type, and an empty sample passed every test of a round trip.

**Fix.** A source column that is stored as byte arrays keeps its type. An empty sample allows only the types that the reader takes without loss.

**Cost.** None.

**Test.** `ExactValuesTest.initKeepsTextOfWhichItHasSampledOnlyNulls`.
