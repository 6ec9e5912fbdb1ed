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

A kernel of eight lanes for AVX2 was not written, and might be level with SHA-256. That is the next thing to try. The rules that recognise a file across jobs would
then have to cope with two hashes.
