# What a lost manifest may permit

After a wipe of the work store, one search took a lost manifest for an empty result, and two jobs released every copy of some rows. So every place that catches a lost object was read.

| Place | Without the manifest |
|---|---|
| The search for twins of any job's covered files, in `verify` and the gate | It passed, and now refuses. |
| The same search for a released shard or an audit | It passed, and now refuses if the archive has moved. One that has not was searched at the gate. |
| Covered files in the archive, proofs at a home, vanished sources, `forget`, edits of a map, advice on extra keys, the review of a verdict | These already refused, or took the rows for unproved. |
| Moving homes at a release | The homes stay, so the next audit fails. Nothing is permitted. |
| Renamed local files in an audit | It passed, and now [needs proof](bugs/same-name-hides-renamed-source.md) that a moved archive's old files are its own. The gate refuses by the files' ages. |
| Comparing checksums with earlier reads, and skipping files outside a range | A precaution or a shortcut is left out. The files are read. |

## How much to refuse

Refusing whenever a manifest is lost would stop every job on a store that may alias another, for good, since the manifest of deleted files cannot be made again. So the search passes over files that
the job could not read, and files that their own job has seen to be gone. The fingerprints in the ledger do not help: they hash paths and versions, and a twin has another path.

The first attempt also refused audits of obligations from before pins. `BundledChecksTest` failed on it, because no bundle of 0.6.0 has the manifest of a check. They keep their exemption.

## Key indexes

A bundle needs the key indexes of unreleased obligations. Importing them into the restored job's scratch would not do, since an audit of a bundle runs as a copy with its own. Storing each block as evidence
would make a file for each. So whole runs go into one folder of scratch that belongs to no job, and a worker looks there when its job lacks a run.
