# A false pass of an earlier version got through the gate if the shard had been released

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.3.0 released two Parquet files end to end, of which it read one. After the upgrade, `verify` said VERIFIED and `release` printed the file, which held the only copy of three rows.

**Cause.** The released digest stood in for the source even while its files were there. They were scanned again, but only to restore manifest pages, and any fault was discarded.

**Fix.** `ReleasedFiles` scans what is left, and `rules.Rereading` holds it against the release: a fault in the files, another checksum, or, if all files are there, another digest. Then a whole source is judged as it is, a half-deleted one is refused, and an audit goes on under an objection that shuts the gate.

**Wrong turns.** The listing's own refusals were first counted as contradictions. But a later wave's `_temporary` folder beside a released shard is ordinary, and says nothing of its files.

**Cost.** Released files that are still there are read once more after an upgrade or a revocation. If some are already deleted, and the others have their checksums and no fault, a changed meaning of their values is not noticed, since no digest of a part is kept.

**Test.** `ContradictedReleaseTest`, `RereadingTest`.
