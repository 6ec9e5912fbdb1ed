# A file without a key made evidence look forged

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** `inspect-evidence --key` exited with 1 for genuine evidence if the file held no public key.

**Cause.** The key was parsed only while each document was opened, and its fault was reported as the document's.

**Fix.** The command parses the key first, and exits with 2.

**Cost.** None.

**Test.** `TrueCausesTest.aFileWithoutAKeyIsAWrongCallAndNoForgery`.
