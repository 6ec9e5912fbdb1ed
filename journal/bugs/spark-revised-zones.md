# Spark's old instants were misread in revised zones

**Found by** a reader of the journal (a model).

**How it showed.** Against Spark 4.1, instants of 1850 and 1897 in the legacy calendar were read wrongly in 38 of 604 zones, by 2 s to over 7 hours. That gave a false MISMATCH.

**Cause.** Spark shifts by frozen tables, and we undo that with the JDK's rules. A revision of a zone's early history changes those, and so does a new standard offset today, as in Almaty.

**Fix.** Such values are refused in those zones, and an audit still reads them as before. Reading them by Spark's tables would need a copy of those, and would change hashes that releases may have used.

**What remains.** A JDK with newer rules can add a zone, which only that test would show.

**Test.** `WriterNotesTest.anOldInstantInARevisedZoneIsRefusedAndStillAuditedAsItWasRead`. `SparkZonesTest` holds every other zone to the installed Spark's tables.
