# A bad read by another table's gate put no archive in doubt

**Found by** the tester of the record (a model).

**How it showed.** One archive file was compacted, and another rotted under its version. An unrelated table's gate read the rotten file, and refused. The operator verified the first job as advised. That read only the compacted file, said VERIFIED, and the release printed the last readable copy.

**Cause.** The proof at another job's home was the one read of archive files without a witness. It only left a bad file out of its sum. [The gate's new rule](../no-guess-at-the-gate.md) made such reads common.

**Fix.** It reports a failed fetch and a damaged file as any second read does, and holds each unchanged file to the checksum in the owner's latest manifest. A fault that may come from the proof's own reading, such as an unsupported column, is not reported: it would put a sound job in doubt at every gate.

**Cost.** A proof that reads files also reads one more manifest's pages. A proof by unchanged files costs nothing more.

**Test.** `DisguisedArchiveTest.whatAnotherTablesGateFindsInAnArchivePutsItInDoubt`.
