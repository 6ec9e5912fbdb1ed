# Large files without a copy on disk

A file over 64 MB was read into a mapped temporary file, so that the bytes that were checksummed were the bytes that were parsed. On
`pages`, filling those files with zeros took 6 of 35 CPU seconds in a profile. Real sources have files of up to a gigabyte.

All figures are of cold processes on 4 cores of a busy host, without the JVM's caches. A *race* runs two builds at once on the same
cores, so that both meet the same neighbours; equal builds then differ by about 3%.

## Options

| Design | Result |
|---|---|
| One pass, a row group at a time | Not built. pyarrow's default row group is a million rows, 468 MB on `pages`, and the parser takes its columns in turn. So it needs the next design as well. It would save at most the second read, 0.2 s a GB. |
| **Stream through SHA-256 and a CRC of each 16 KB, then parse from blocks that are held to those** | Chosen, `024e92e`. Second reads needed such blocks anyway, so it added about 100 lines. |
| The same for files from 8 MB, or from 1 MB | No gain. On `blobs` reading rose from 0.7 to 1.3 or 1.4 s, and first touches of memory fell from 1.0 to 0.5 s. |

| Race, CPU seconds | Before | After |
|---|---|---|
| `pages` | 37.2, 35.7 | 32.5, 30.4 |
| `blobs` | 21.0 | 20.3 |

## Why a CRC is enough

Each read also checks the file's version before and after. To parse other bytes than were checksummed, a store must give two contents
under one version, and the two must share a CRC: one chance in 4 billion for each bad read. That is weaker than a private copy, and no
defence against a store that forges. But such a store could as well give the good content to the only read. A block that disagrees
must then agree twice, or the scan starts over.

A FUSE mount may have no cache, and would turn each page into a request to its server. It still gets a copy, as S3 does, whose own
checksum covers only a whole read.

## Fresh memory is the other cost

On this VM the first touch of memory costs roughly 0.4 to 1 s a GB, whether it is a buffer or a file's page. Reading into memory that has been
touched costs 0.17.

| Change | Result |
|---|---|
| A large buffer may be any larger idle one | Allocation on `pages` fell from 1.7 to 0.5 s. With exact sizes, the pool kept dropping one size for another. Only one buffer of a task may be oversized, or files that are read ahead could pin all the large ones. |
| Spool files are reused for 20 s, `0159cf8` | With the spool forced on `columns`, run in turn: 44.4 and 49.6 s became 38.9 and 40.1, of which 0.7 and 2.4 s are system time. The rest may be noise. |
| The CRC of each 512 KB just before its SHA-256, whose copy then finds it in the cache | That copy fell from 0.38 to 0.16 to 0.33 s on `blobs`. |
| Huge pages for `malloc`, by `GLIBC_TUNABLES` | None: 17.1, 16.7 and 25.2 s became 17.2, 16.0 and 26.6. |
| No helper threads for a large file | None, so they stay. We had guessed that their scanners' buffers were costly. |

A clean run takes each file's SHA-256 once, and its CRCs once, or twice if it is streamed. Scratch is hashed when written and when read.
