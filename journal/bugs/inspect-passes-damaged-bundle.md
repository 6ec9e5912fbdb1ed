# `inspect-evidence` passed a bundle that `restore` called damaged

**Found by** a tester of 0.7.0 (a model).

**How it showed.** A flipped bit in a tally, or in the name of the sealed file, gave exit 0. One that broke the compression of a certificate gave exit 3.

**Cause.** It tested only the files that a certificate's manifest names.

**Fix.** Both commands use one test of every file: by its name where that is a SHA-256, and otherwise by the ZIP file's checksum. A ZIP file without the sealed file fails.

**Cost.** Both read each file once more.

**Test.** `DamagedBundleTest`.
