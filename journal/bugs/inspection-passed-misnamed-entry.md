# The inspection passed a bundle with a misnamed file

**Found by** a tester (a model).

**How it showed.** One flipped bit in the ZIP file's directory renamed a list of erased rows. `inspect-evidence` exited with 0, and `audit --bundle` failed a sound archive without a word of the damage.

**Cause.** The test for damage looked only at the files that it found under proper names. Nothing said which files there should be.

**Fix.** A bundle has the list `contents.sha256`, whose hash lies in the open header of `audit-state.sealed`, under the passphrase's tag. A listed file that is missing is damage, and so is a missing list. `audit --bundle` names damaged files. For older bundles, it and an inspection with the passphrase say which evidence is lacking.

**Options that lost.** A list inside the encrypted export could not be tested without the passphrase. An open list that nothing names could itself be lost unnoticed. Taking every unknown name for damage would refuse a bundle to which a file manager has added its own files.

**Cost.** The sealed file's header has version 3, and each bundle has a line more for each file.

**Test.** `DamagedBundleTest.oneFlippedBitInAnyNameOfTheZipsDirectoryFails`.
