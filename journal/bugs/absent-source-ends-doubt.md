# An unmounted source ends the doubt about an old release (open)

**Found by** a model, as the tester of [the fix that raises this doubt](released-source-escapes-new-listing-rules.md). 0.7.0 always passes this case.

**How it shows.** 0.7.0 released a shard beside a staging folder. The source's folder is empty at the first `verify` after the upgrade. Once the files are back, the gate passes and prints them. Their rows are all in the archive, but the export may be short.

**Cause.** The doubt ends when today's reader has given a verdict without an objection. It gives one on an empty source too, since that is what every deleted source looks like.

**Options.** None was built.

| Option | Why not |
|---|---|
| Keep the objection while the source is empty | Every release that has been deleted as it should would keep an objection for good. |
| Use the release's `borneOut` | 0.6.0 and 0.7.0 set it too. |
| Record in the release which reader has seen its files | This is the cure. It changes the ledger's and the bundle's format, and was found too late to be tested. |

**Test.** `FormerStoriesTest.norDoesOneWhoseSourceWasAwayAtFirst` is expected to fail.
