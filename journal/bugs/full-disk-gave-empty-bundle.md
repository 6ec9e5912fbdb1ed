# A nearly full disk gave a bundle that could not be restored

**Found by** a tester (a model).

**How it showed.** With about twice the bundle's size free, `bundle` printed "Wrote" and exited with 0. The ZIP file lacked `audit-state.sealed`.

**Cause.** The JDK's ZIP file system catches a failed write of an entry while it closes, prints it, and leaves the entry out. Nothing read the draft back.

**Fix.** `BundleContents` writes the file with `ZipOutputStream`, which throws. `Bundle.write` then flushes it, opens it again, and tests every file against the list of contents before it gives the file its name.

**Options that lost.** Keeping the ZIP file system and only reading back would have left its stack traces, and an error without a cause. Opening the sealed export again would double the heap, and shows nothing that its checksum does not.

**Cost.** Each bundle is read once more. Its files wait uncompressed in a folder beside it, and each goes as soon as it is in the ZIP file.

**Test.** `WrittenBundleTest.aNearlyFullDiskGivesAWholeBundleOrAFailure` searches for the smallest disk on which the command succeeds, and restores each bundle that it gets.
