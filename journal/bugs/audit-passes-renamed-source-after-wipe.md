# After a wipe, an audit passed a renamed source as the archive

**Found by** a developer (a model), by reading.

**How it showed.** The released source folder was renamed and given as the archive. Without the manifest, the audit passed.

**Cause.** The search ignored a lost manifest, so that a moved archive could still be audited.

**Fix.** The ledger keeps a hash of each page's paths, sizes and versions. A worker now hashes the archive's listing under the old folder's name, which finds a renamed page exactly. Going by age, as the gate does, would have refused every renamed archive too.

**Cost.** One more pass over the listing. A page of which a file is gone or changed, or among whose files another lies, is not found. The gate still finds those files.

**Test.** `RenamedSourceTest`
