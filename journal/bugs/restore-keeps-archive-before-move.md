# A recovered ledger went on auditing the archive from before a move

**Found by** the tester of backups and restores (a model).

**How it showed.** A ledger from before a verified move got the latest bundle. `audit --all` passed the abandoned copy while the real archive had lost a file. After a migration, it read the emptied folder and called all rows lost.

**Cause.** A restore always kept the ledger's homes, and took the bundle's job only together with a new release.

**Fix.** Custody counts how often its homes have moved. If the bundle has the higher count, its homes and its job are taken. See [joining histories](../joining-histories.md).

**Cost.** A bundle of 0.7.0 has no count, so the ledger keeps its homes against it.

**Test.** `RestoredHomesTest`.
