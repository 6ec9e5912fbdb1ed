# Planning a table once

**Problem.** [Planning a million files](table-wiring.md) took 26 to 33 CPU seconds, and every listing did it again. A `verify` lists twice, and each gate and timer once or more.
All figures here were taken at a load of 50 to 300 on 32 cores, mostly once.

## Keeping the plan

| Option | Outcome |
|---|---|
| Keep it while the snapshot's id is the same. | A manifest or delete file that is lost or damaged afterwards would pass every gate. |
| Also compare the files' versions. | Metadata is read once, so one bad read would be believed for ever, and damage under the same version would go unseen. |
| Have the resolving worker hash all metadata. | One worker would read every delete file, and the hash would not be of the bytes that were parsed. |
| **Each part notes the version and SHA-256 of every read that it makes.** | Chosen. The next listing has another worker repeat those reads, and plan anew unless all agree. |

`TableFolder` is the only way to the metadata's bytes, so no read can be forgotten. The table is still resolved afresh, and each data file's version is still looked up.
The ledger keeps the parts (`KeptPlan`), since under `--state` each command is a new process. Confirming a million files takes under one CPU second, and their plan keeps 320 MB of scratch.
Any commit has all parts planned again, because a delete may apply to any of them.

## Making a plan cheaper

Manifests hold the hash of each file's details, 2 KB of JSON. A binary form would save perhaps 5 of the remaining seconds, by the profile. But it would change every logical file's version,
and so void all verdicts and the proofs by unchanged files. `TableFileText` writes the very same text by hand instead, and a property test holds it to the mapper's.

These are warm CPU seconds to plan 200,000 files, without the merge. Each line adds to the one above.

| Step | Iceberg | Delta |
|---|---|---|
| Before | 5.3 | 4.3 |
| The text without reflection, and the binding written once | 4.1 | 3.6 |
| Fewer objects for each claim | 4.1 | 3.1 |
| Hashing details at once, and storing their shared prefix once | 4.5 | 3.3 |
| Manifests in batches of 128, and holding only each text's tail (another run, with 4.7 and 3.9 before) | 3.7 | 3.1 |

We took the profile's hash lookups and copies for cache misses, but the last two steps gained no time. They stay because a part now needs about half the heap. Of what is left for Iceberg, the library's parsing takes a quarter,
the claims a fifth, and SHA-256 and compression a seventh each. **The prototypes' 7 to 8 seconds, for parsing alone, are still missed.**

| A listing of a million files, plan + merge | Iceberg | Delta |
|---|---|---|
| Before | 19.5 + 7.8 | 17.2 + 7.8 |
| A new plan | 15.0 + 9.0 | 13.3 + 7.9 |
| A kept plan | 0.2 + 9.5 | 0.7 + 8.2 |

The merge includes looking up each file. The last two lines merged by byte keys and not by paths (d4c4d4df). That gained nothing, and was removed.

## Whole commands

These are CPU seconds of a cold launcher. `tools/benchmark/inputs.py` makes such data, and times `verify` on it.

| Data and command | Folders | Iceberg | Delta |
|---|---|---|---|
| 200 files of 100,000 rows, `verify`, median of three | 38 (29-43) | 43 (36-44) | 40 (34-43) |
| A million files of one row, `verify`, before | 62 | 244 | |
| The same now | 69 | 163 | 155 |
| Their `certificate`, before | 11 | 69 | |
| The same now | 14 | 20 | 22 |

So ordinary files cost 1.05 to 1.12 times a folder's, which the noise cannot tell from the goal of 1.1. One-row files cost 2.3 times, down from 3.9 on the same day.
There the goal would allow 7 microseconds a file, of which parsing its manifest entry takes 4.

## A second round on tiny files

A profile of a million one-row files gave 66 CPU seconds for folders and 154 for Iceberg. Of the difference, the collector took 18 s, packing the details 9, hashing them 8, and the library's parsing 9.
**That parsing alone exceeds the 6.6 s that the goal of 1.1 leaves.**

| Attempt | Gain by itself | Fate |
|---|---|---|
| Keep each text's hash, and let a listing take the plan's. A scan still hashes the text that it uses. | Hashing fell from 11.3 to 4.7 s in the profile. | Kept |
| Hold details as shared bytes (`SplitDetails`), and decompress a group once for all of a task's chunks. These two were timed together. | Storing a listing's chunks fell from 10.5 to 6.4 s, with its hashing, and the collector from 24 to 22. | Kept |
| Promote objects after one collection. | None: 165 s against 162 | Not kept |

The first pair of runs, one after the other, showed 192 s against 154, which was mostly the machine's noise. Run at once on the same eight cores, the builds before and after took 159 and 148 s for Iceberg, and 169 and 156 s for Delta, once each.
So the gain is 7%. With its start-up cache, the launcher now takes 72 s for folders, 153 for Iceberg and 162 for Delta, which is 2.1 and 2.3 times. Making a new plan gained nothing.
A run still allocates 90 KB for each file, and no place has more than a tenth of that. A hundred files of 100,000 rows take 15.5, 16.5 and 16.7 s as medians of five, within the goal.

## Memory for deletes

A worker shares one index of Iceberg's delete files among its parts only if that fits an eighth of its heap. Otherwise each part first notes its own files and partitions,
and reads all delete manifests for just those. That is quadratic, but refuses no table. Parsed files of positions are cached within another eighth. One such file is still held whole.
