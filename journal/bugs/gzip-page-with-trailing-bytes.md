# A gzip page with trailing bytes passed

**Found by** a tester of plain files and stores (a model).

**How it showed.** An archive's page had padding after its gzip member. The shard was released, and neither pyarrow nor DuckDB could read the file.

**Cause.** The strict decoder fell back on the JDK's gzip stream, which ignores whatever follows a member.

**Fix.** The fallback inflates member by member, demands bare headers, and must use every byte. Brotli's strict path no longer falls back on a second decoder either.

**Cost.** None for the usual page of one member.

**Test.** `ReadBackTest.nothingMayFollowAGzipPagesLastMember`. The change for Brotli has no test, since we know no page on which its decoders differ.
