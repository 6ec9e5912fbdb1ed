# A certificate gives way to a later export

**Found by** a review of the known issues (a model).

**How it shows.** A source is deleted on a `check`. The archive loses some of its rows, and the next export lacks just those. The shard is VERIFIED, and `audit` exits with 0.

**Cause.** Only a release keeps later verdicts to its rows.

**Why no rule is right.** In a second history the certificate is never used. The same rows are erased or corrected on purpose, on both sides, which is allowed until a release. The service gets the same requests
and reads the same files in both.

**Attempt.** Every certificate that was followed by a VERIFIED on other rows was made `unaccounted`. That showed the loss, and failed four tests of sound use, three of them with a source that had only gained rows.
A digest cannot show that its rows are among those of a larger one, and the files that could show it do not outlast a compaction. Refusing only fewer rows would leave a larger export open, and
would bring back [a refusal for good](restore-heeds-superseded-check.md).

**Open.** Release a source before you delete it. A check by 0.5.0 or earlier is weaker still, since the ledger does not know which rows or terms it passed. A released shard's later rows may as well have been taken back unchecked.

**Test.** In `CertifiedRowsTest`, `anExportThatLacksTheLostRowsTooHidesNothing` and `norDoesACheckOfLaterRowsByAnEarlierVersion`, which are expected to fail.
