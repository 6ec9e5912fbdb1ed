# The formats of manifests and bundles

Only somebody who writes another reader needs these layouts, so [the manual](../docs/evidence.md) links here. Unlike other entries, this one must be updated when a format changes.

## Manifest nodes

A node is UTF-8 text. Its first line names its format, and the others have tab-separated fields, with `\\`, `\t`, `\n` and `\r` escaped.

| Node | First line | Other lines |
|---|---|---|
| A shard's root | `shardproof-manifest-node 1` | Facts about the job, `archive` and the hash of the archive's node, and a `page` line for each page of source files |
| The archive's node | `shardproof-manifest-node 1` | `page`, the page's hash, the hash of its listing, its number of files, its first path, its last path |
| A page | `shardproof-manifest-page 1` | The file's SHA-256 or `passed-over`, size, rows, shard or `*`, store version, path |
| An extended page | `shardproof-manifest-page 2` | The same, the number of rows outside a range, and for an archive on S3 perhaps the encryption key or `no-key` |

In an Iceberg or Delta archive, a file's version is followed by `+` and the hash of what the table says about that file.

## Bundles

A [bundle](../docs/auditing.md#bundles) is a ZIP file of the folder that `manifest --out` writes, so anyone can read its file names, row counts and checksums. A checksum can confirm a guess at a tiny file or slice. It adds `audit-state.sealed`, which holds
the job, its hash key and the digests as JSON in format 11. In there, `custody.envelope` signs a statement of the type `urn:shardproof:custody:v1`, whose `id` is a hash of the obligations
and acts in `custody.json`, the job in `custody.job`, its hash chain in `custody.chain`, and the hash key. Whoever knows the hash key could craft rows with equal digests, so the file is encrypted:

| Bytes | Content |
|---|---|
| 1 | The format's version, 3 |
| 16 | The salt for PBKDF2-HMAC-SHA-256, 600,000 rounds, over the trimmed passphrase in Unicode form NFC |
| 12 | The nonce for AES-256-GCM |
| 32 | Associated data: the SHA-256 of the receipts' sorted hexadecimal SHA-256s. Version 1 lacks it. |
| 32 | Associated data: the SHA-256 of `contents.sha256`, which lists every other file of the bundle as `sha256sum` does. Versions 1 and 2 lack it. |
| The rest | The ciphertext and its 16-byte tag |

The folder `sealed/` holds all evidence other than manifests, such as a table's slices. Each file is a nonce and an AES-256-GCM ciphertext, under the hash key's HMAC-SHA-256 of `shardproof sealed object 1`.
The folder `keys/` holds key indexes, with keyed hashes of the keys of rows that are checked or certified but not released. By them an audit finds those rows
after a compaction.
