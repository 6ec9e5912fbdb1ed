# A file's checksum stays SHA-256

BLAKE3 fills 16 vector lanes from one file, which SHA-256 cannot. It was to take SHA-256's place in new manifests if it saved 5% of the main job and lost
nothing without AVX-512. Commit `94b20799` has it behind a switch, without a new manifest format.

| CPU seconds, on 8 shared cores | SHA-256 | BLAKE3 |
|---|---|---|
| 9.6 million `wide` rows, cold and local, both at once | 36.3, 35.2 | 33.8, 33.6 |
| The same over TLS with checksums: one worker's first three jobs | 48.2, 33.6, 32.0 | 47.1, 30.4, 29.0 |
| One GB in cache, with `-XX:UseAVX=2` | 0.84 | 24 |

So it meets the first condition, with 9% of a warm job in one run, and fails the second: the JVM emulates vectors that the processor lacks. A manifest's hash cannot
follow the processor, since any worker must reproduce it.

A later prototype with eight lanes took 0.60 s a GB under `-XX:UseAVX=2`, against SHA-256's 0.66. It gave the same hash as the wide kernel, which took 0.24. So on x86-64 BLAKE3 can meet both
conditions, and would save about 6% of the main job with AVX-512, by that ratio and [the profile](transport-floor.md). It is the largest gain that is left. Four lanes on ARM were not tried, and would probably lose.

It was not built, because several rules recognise a file by its checksum across jobs and releases: twins, cross-checks, cleared files and released rosters. Between a manifest of each hash they would
find no match, and would pass in silence. A safe design has one hash for a whole deployment, and must say what happens when a bundle of the other kind is restored.

## Built again, and removed again

`96273bee` puts it into today's scan behind a switch, for any width of vectors, and `633bc079` removes it. It was held to three conditions.

| Condition | Result |
|---|---|
| It saves 5% of the main job. | **Met.** In a race of workers on 8 shared cores, on 19 million `wide` rows over TLS, SHA-256 took 80.8, 56.4 and 59.0 CPU seconds for three jobs, and BLAKE3 78.0, 53.4 and 54.2. In the last job's profiles, the checksums fell from 10.4% to 4.6%. |
| It loses nothing without AVX-512. | Not timed again. The loop above is the only evidence. |
| Every rule that compares checksums stays sound across both kinds, with no special case. | **Failed.** With the switch, 3 of the 22 tests that we ran on old states and bundles fail: an earlier certificate is void, and a sound shard is refused. |

A tag on each checksum would not mend that, since an old manifest has only a file's size, rows and SHA-256. We weighed three designs, and built none.

- **Take two kinds as possibly equal if the sizes are.** Among millions of files that refuses sound input, and a rule that needs equality still has no answer.
- **Read the file again for the other hash.** Each rule gains a second path, and an audit of an old release pays for both hashes for ever.
- **One kind for a deployment.** Restoring an old bundle, which is the cure for a lost state, mixes them all the same.

An auditor's `sha256sum --check` would also stop working. So the main job keeps paying about 6% for one kind of checksum.
