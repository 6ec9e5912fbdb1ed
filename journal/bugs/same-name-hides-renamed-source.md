# A reused file name hid a renamed source

**Found by** a model, as the tester of a fix (`same_name_hides_renamed_source`).

**How it showed.** After a wipe of the work store, the source folder was renamed and given as the archive. A later export reused its first file's name, and `verify` and `audit` passed. `certificate` refused.

**Cause.** Without a manifest, the search tried to recognise the source, and passed whatever it did not recognise. It took a page to be in place if a listed chunk began or ended with the same path.
Its other guesses granted trust too: that a file's name fits its page, and that a folder's oldest file stands for the others.

**Fix.** The burden of proof is reversed. Any local file that has not changed since a verdict whose manifest is lost may be a file of that source. So an archive passes in a new folder only if each such file is shown to come from the owed rows' home.
The proof is a page of that archive's manifest with the file's version, or a whole chunk of its last listing, which the ledger keeps through a wipe. A source is in place only if all of its pages are listed with their exact hashes. The guesses are deleted.

| Option | Why not |
|---|---|
| Fingerprint the files of checks too | A fingerprint hashes the path, so the former path must be guessed. The ledger also drops it once the source is listed as empty, which is this very case. |
| Work out the archive's node again under the old path | Its hash is in every obligation, but the bounds of its pages depend on earlier listings and on the number of workers. |
| Refuse whenever a manifest is lost | No audit of a moved archive would pass again, and not even one of a new copy. |

**Cost.** After a wipe, a local backup that is older than the verdict is refused. So is a moved archive that has lost a file of a chunk since its last listing.
The refusal names three cures, and the test runs each. The rule compares a file's time of change with the leader's clock, as the gate does.

**A regression.** A model, as the tester of this fix, showed with `moved_archive_refused_after_look` that one run at the old or a mistyped path dropped the ledger's chunks, after which the sound archive was refused.
The first fix had kept them only in the leader's memory, for one run. The ledger now keeps the chunks of a local home for as long as a listing finds no file there.

**What stays open.** The same tester renamed a source to the folder in which a moved archive had been verified, and rewrote one of its files (`source_moved_into_new_home`). After a wipe, that passes an audit, as it did in 0.7.0.
A home is not held to the proof, because each later change of the archive replaces its chunks, and every moved archive would then be refused after a wipe. An archive that has never moved has the same trust. `aSourceInThePlaceOfAMovedArchiveIsRefused` is expected to fail.

**Test.** `RenamedSourceTest.aLaterExportInTheSourcesPlaceDoesNotHideIt` and `anOlderBackupIsRefusedUntilSomethingTellsItFromTheSource`.
