# What became of the leads on databases

Models listed these from 0.7.0's journal and code, without reproducing them.

| Lead | Outcome |
|---|---|
| The gate misses a last copy in a table whose name was not recorded. | [Fixed](bugs/known-moved-archive-other-table.md). |
| The guarded DROP cannot check MariaDB's channels. | Fixed: [at the release](bugs/unseen-replica-is-released.md), and [after it](bugs/guard-misses-later-channel.md). |
| Large objects behind an `oid` are not compared. | [Fixed](bugs/large-objects-are-not-compared.md). |
| After an accepted loss, an export's `certificate` or `check` does not see the last copy in the database. | [Fixed](bugs/late-row-lets-check-pass.md) for `check`. A certificate licenses no DELETE. |
| A released row that is changed or deleted blocks the deletion. | [Fixed](bugs/deleted-row-blocks-its-slice.md) for a deleted row. A changed one is rightly refused until it is moved out, since the archive lacks its values. |
| A script from a logical replica fails on an enum or domain. | [Fixed](bugs/script-stops-on-other-type-numbers.md). |
| A new leader gives an outage only 15 s. | [Fixed](bugs/new-leader-cuts-outage-short.md). |
| A row over a third of the heap is refused without its key. | [Fixed](bugs/huge-database-row-is-not-named.md). It still needs a larger heap. |
| A paused worker keeps its connection and lock, and the test of that was deleted. | [Fixed](bugs/paused-worker-keeps-its-lock.md). |
| A database's `verify` once took 99 s against 29. | Merely slow, and not looked into. |
| A table's VERIFIED stands after a change, until a command reads it. | No fix with `SELECT` alone, since [only a read shows a change](database-source.md). Every gate reads first (`DatabaseSourceTest`, `FreshReadsTest`). |
| The export differs from the database, although the counts agree. | [It cannot be told](replicas-and-changed-tables.md#a-restored-copy-and-an-export-that-differs) unless the job names the database, and until then no DELETE is licensed. |
| A release reads a restored copy. | [It cannot be told](replicas-and-changed-tables.md#a-restored-copy-and-an-export-that-differs), but the guarded statements lose no row. |
| A release reads a stopped replica. | [Fixed](bugs/unseen-replica-is-released.md). |
| A lagging standby gives VERIFIED. | [Fixed](bugs/lagging-standby-is-verified.md). |
| A disconnected standby decodes a deletion. | [Fixed](bugs/disconnected-standby-decodes-deletion.md). |
| SQL_ASCII refuses text outside ASCII. | Fixed for [bounds](bugs/sql-ascii-refuses-bounds.md) and [names](bugs/sql-ascii-refuses-names.md). |
| MySQL 5.7 stalls, and nearly every error counts as an outage. | [Fixed](bugs/invalid-date-bound-looks-like-outage.md). |
| MariaDB gets the login before its certificate is rejected. | [Fixed](bugs/login-sent-to-untrusted-mariadb.md). |
| `offenders --all` respells `jsonb` keys, and adds a zone to timestamps. | [Fixed](bugs/jsonb-key-is-listed-as-another.md) where it gave another value. Neither spacing nor zone is part of a key, and the sides may differ in both, so the manual says how to join. |
| A one-slice release does not count again. | [Fixed](bugs/whole-table-despite-pruned-rows.md). |
| Kept bounds let a slice grow to four million rows. | Merely slow: its transaction is longer. It is unchanged, and the manual states it. Cutting a full slice anew for one late row would move all later bounds. |
| Each audit's start cancels a running gate. | [Fixed](bugs/audits-starve-a-slow-gate.md). |
| An earlier release's script is run after a refused one. | Its guards stop it for a changed or late row, a new column, a publication, a cascade and an inheriting table (`OldScriptTest`). A script cannot see the archive or the job, so after a loss there, only its renaming to `.stale` protects the rows. |
