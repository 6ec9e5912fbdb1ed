# A dead dynamic overwrite passed for a finished export

**Found by** a tester of plain files and stores (a model).

**How it showed.** Spark was killed while it overwrote partitions, and left its files in `.spark-staging-ID/_temporary/`. The half-exported shard was released.

**Cause.** A `_temporary` concerned only the shards below its parent, and none lay below the staging folder.

**Fix.** The staging folders of Spark, Hive, EMRFS and S3A are signs of their own, also just above the top folder. We did not climb out of every hidden folder, since a `_temporary` in a `.Trash` says nothing. Only Spark's name was seen from a real writer.

**Cost.** Up to four short listings for each folder above the source that the same job could have written. A staging folder that a finished job has left behind must be removed.

**Test.** `ListingCheckTest.refusesWhatThePathsShow`.
