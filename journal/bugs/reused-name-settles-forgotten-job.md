# Reusing a forgotten job's name ended the protection of its archive

**Found by** a reading of the code (a model).

**How it showed.** A source was deleted on its certificate, its job was forgotten, and the name was given to the next export. A second job then released the old archive, moved and rewritten, without a column.

**Cause.** A deleted trial and a moved archive leave the same state, so only the operator can tell them apart. The sign for a trial was to verify a job of that name again, which operators also do for other reasons.

**Fix.** The refusal gives a word, made from the hash of those sources' manifests. Only that word in a job's `source.snapshot` declares the trial. Nobody writes it by chance, it says nothing of any other forgotten job, and the
certificate records it.

**Wrong turns.** A new command, or a second `forget`, would need a new ledger format, and a repeated `forget` must change nothing.

**Cost.** After a certified trial is deleted, a job on other folders that leaves one of its columns out needs one edit and one more `verify`.

**Test.** `OnlyCopiesTest.andItsNameIsGivenToAnotherExport`, beside `aTrialOnOtherFoldersStopsALossyJobOnlyUntilItIsMarkedAsOne`
