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
