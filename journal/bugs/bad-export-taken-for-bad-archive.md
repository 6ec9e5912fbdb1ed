# A damaged export was taken for a damaged archive

**Found by** the tester of clients and connectors (a model).

**How it showed.** One job had a truncated source file. A second job on other folders, which left a column of the same name out, was told that the first one's archive had failed a read.

**Cause.** Only the refusal's code was heeded, and both sides' files have the same codes.

**Fix.** A refusal for a bad file counts against the archive unless its reason names a source's folder, and not the archive's.

**Cost.** None. A released shard's failure still counts whatever its side, because it could hide an earlier loss.

**Test.** `ReleasedCopyTest.orABadFileOfTheSource`
