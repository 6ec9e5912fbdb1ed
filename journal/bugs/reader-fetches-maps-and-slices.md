# A reader could fetch shard maps, scripts and the bounds of slices

**Found by** a model that read the code.

**How it showed.** `manifest-node` served any object of the evidence to a reader, who learns their names from the job and the receipts. So a reader got every tenant's name, keys of a table's rows, and the script that deletes them. The role promised only file names and offending keys.

**Cause.** The request's role was tested, but one request serves objects of many kinds.

**Fix.** A reader gets only an object that begins like a node or a page of a manifest. Anything else takes an operator, so a kind that is added later is closed too. Listing the secret kinds would have left that open.

**Cost.** A program that fetched such objects with a reader's token now gets 403. No command does.

**Test.** `AccessTest.aReaderGetsNoOtherObjectOfTheEvidenceThanThePartsOfManifests`.
