# The rest of a checked source verified against an archive that had lost the same rows

**Found by** the tester of the core (a model).

**How it showed.** One of two source files was deleted on a `check`, and the archive lost just its rows. `verify`, a new `check` and an audit of all shards passed.

**Cause.** The two sides were equal, and that VERIFIED took the certificate's place as a new export's would.

**Fix.** If equal sides have fewer rows than the last certificate, the source is held against that certificate's manifest. With no new or changed file, the shard is refused as `unaccounted`.

**Cost.** Rows that are erased on purpose after a certificate need a new export. If the manifest is lost, or the job's terms have been edited by more than new entries of its map, the rest still passes [as a new export](certificate-gives-way.md).

**Test.** `CertifiedRowsTest#whatIsLeftOfACheckedSourceIsNoNewExport`
