# Counting again refused each finished shard

**Found by** a tester (a model), as `recount_refuses_finished_shard`. This was during the work on 0.9.0.

**How it showed.** Two shards were released and deleted, and one got a late row. The new counts were 1 and 0, and the second shard was refused as `released-terms-differ`.

**Cause.** A release stands in for its source only while the job asks about the same export, and any other count was taken for another export. But after a release, the manual has the count mean the late rows.

**Fix.** For a released shard without new files, the count 0 means that there are no late rows. The report proposed this only for a shard whose files are all gone. The same refusal showed
in two more ordinary cases: the export is kept until an audit has passed, and the late rows go into a new folder under a new snapshot label, where this shard has none. An export of no rows needs no files, so with the count 0 an empty folder is no typing error.

Nothing more can be deleted by this. The archive is still held to the released digest, a release prints only released files that it lists, and a late file under the count 0 is refused as `row-count`.

**Tests.** `ReleasedShardTest.theCountZeroSaysThatAReleasedShardHasNoLateRows` and `theCountZeroCoversNoLateRow`.
