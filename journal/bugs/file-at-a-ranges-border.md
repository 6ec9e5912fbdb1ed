# No task looked for a file at the border of two ranges

**Found by** a tester of the catalog (a model), by reading the code. No release had it.

**How it showed.** An archive had the folders `acme/` and `acme-eu/`, and a gate cut it after a file of the second. A changed or lost file of the first went unnoticed, so the archive's rows counted as proved.

**Cause.** A file belonged to a range by its bytes, but a task read only the pages whose spans reach into its range. A store that walks folders ends a page with `acme-eu/`, although `acme/` comes later by its bytes. One task passed over the file, and the other over its page.

**Fix.** A task answers for every file that its range holds in either order.

**Cost.** If the two orders differ at a border, both of its tasks may list the whole archive.

**Test.** `ArchiveRangesTest.noFileIsLostUnnoticedAtABorder` tries every file, border and order of pages.
