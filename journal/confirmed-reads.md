# Every scanned byte is confirmed

This replaces the designs of [reading-once.md](reading-once.md) and [hidden-rows.md](hidden-rows.md), as far as they confirm reads.
Since 0.7.0 the two reads are [compared, and not hashed](comparing-reads.md).

Three mechanisms read files again where a bad read could cause a false alarm: in the scan for faults and misplaced rows, before a key
was called absent, and before released rows were called lost. None covered a bad read that makes a shard look clean, or a wrong SHA-256
in a manifest, because nothing marks such a read.

Now `InputReader` hands a scan only bytes that matched the store's checksum, or that two reads in a row agreed on by SHA-256. After four
reads without that, the file is `file-unstable`. All three mechanisms are gone. The confirmation lies inside the scan, so a kept scan
is confirmed, and no finished work is done again.

- On Linux on x86-64, a local file is dropped from the page cache between the reads, or the second would only echo the first. That
  also starts the write-back of mapped pages. Dirty pages, tmpfs, ZFS's own cache and a server's cache are not dropped.
- A local file too large for memory is read twice for its SHA-256, and a third time for the parse. That read is held to 64 bits of
  each block's SHA-256, since a CRC-32C always misses certain patterns.
- The gate reads a shard's local source files once more, against the manifest, before they may be deleted.

**Lost: a second pass after the scan.** It would be further from the first read in time, but needs a kept task of its own, and a way
to take back a bad read's rows. **Lost: confirming only at the release,** which leaves a signed verdict wrong. **Not done: reading
a local archive at the gate,** which would read files that mix shards once for every release. Audits do that.

**Cost.** Files without a store's checksum are fetched and hashed twice, which doubles their requests and traffic. Local files come
from the disk even if they were cached. `bytesRead` and `filesRead` leave the confirming read out. The time has not been measured: a trial
on a busy machine varied more between runs than between the builds.

## What a read guarantees, in detail

A read returns the version that was listed, or fails. On S3, a file counts as changed only when a new listing confirms it.

| Store | A file's version | Changes that it misses |
|---|---|---|
| S3 | ETag and last-modified time | The same bytes written again within the time's resolution; metadata |
| Local | Change time, modification time and inode, so `chmod`, a new hard link and a rename count as changes | Writes through a memory map, or one long `write` call, that were under way when the file was listed; a clock set back |

The gate therefore reads a shard's local source files again before they may be deleted. Only an audit reads the archive again.

If a released file is deleted whose hard link lies in the archive, the link is read again, and counts as unchanged if it has the same SHA-256.

Symbolic links, pipes, devices and names that are not UTF-8 are listed as unreadable, and never opened. A source file with a NUL in its
key refuses its shard, because a list of files to delete could not name it.

Each whole read from S3 is checked against the store's own checksum, which Amazon keeps for every new object. It may be a CRC-32,
CRC-32C, CRC-64/NVME, MD5, SHA-1, SHA-256, SHA-512, XXH64, XXH3 or XXH128. Local files, older objects and some multipart objects on MinIO have no usable
checksum. Such a file is read twice before a verdict rests on it. One read is enough for an object whose ETag is its MD5, if it has at most 128 KiB or its
storage class charges for retrieval.
