# A hidden folder concealed a graver fault of its file

**Found by** a tester (a model), while writing the test for a scan's cap on deferred faults. No release had it.

**How it showed.** An archive file lay in a hidden folder, and also had an invalid value or the name of a table's data file. The shard was MISMATCH with keys, although those faults leave its rows in doubt. It could not pass.

**Cause.** A file keeps one deferred fault. A hidden path used to be as grave as any, but has since come to let keys be listed.

**Fix.** `FileFault.graver` ranks the three kinds for the reader and for the parts of a file, and a path's first fault stays.

**Test.** `ExactValuesTest.aHiddenFolderConcealsNoFaultThatLeavesItsRowsInDoubt`. `ScanFaultsTest` has the cap.
