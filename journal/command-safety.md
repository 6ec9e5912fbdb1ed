# What a command may print, and when it may exit with 0

The service can be right and a deletion still go wrong, between its answer and the operator's script. These are the
ways that were found, by asking what `xargs rm` would do with each output. None was measured; each has a test.

| Way | Options | Chosen |
|---|---|---|
| A file name holds a line break, and its second half names another file | Escape it; leave it out; print nothing | Print none of that shard's files, exit 2 and point to `-0`. An escaped name is also some other file's name, and a list with a gap looks complete. |
| A saved list is cut off in the middle of a name | | Lists are saved by rename. If standard output cannot be written, the status is 4. |
| A run is cancelled or cannot list, and the older VERIFIED verdicts still stand | Exit by the verdicts alone; exit 3 | Exit 3. The first version went by the verdicts alone, so a cancelled `audit` would have passed without reading a byte. |
| The JVM exits with 1 on an uncaught error, and with 3 under `-XX:+ExitOnOutOfMemoryError` | | `Main` catches everything and exits with 4. The launcher's own failures exit with 70. |
| An offline signature test is taken for the gate | `verify-certificate`; `check --offline` | `inspect-evidence`. It refuses `--shard`, so it fails if put in the place of `check`, and it never takes the key from the folder that it tests. |
| The cluster has no majority under `--json` | Print every shard as PENDING; print nothing | Nothing, and exit 3. PENDING for a shard that was VERIFIED would be two reads that disagree. |
| A mistyped `--state` starts a new deployment, with a new key | | Only `verify` creates the folder. |
| A spreadsheet runs a key as a formula, or rounds a 64-bit id to another row's | Quote it; prefix it | A leading `'`, since quoting stops neither. Scripts get JSON Lines, which is exact. |

## Signed documents

The signature covers the statement's bytes inside a DSSE envelope, so no canonical JSON is needed, and an auditor needs
only `base64` and OpenSSL. An envelope with a field given twice is refused: another tool could show the payload that
was not the one checked. The manual's OpenSSL recipe is run by the tests, on good evidence and on each kind of damage,
beside `inspect-evidence`.

A bundle encrypts only the audit state. With the whole file encrypted, an auditor would need the passphrase to read a
certificate, and with it would get the hash key. PBKDF2 is weaker than a memory-hard function against guessing, but it
is in every JDK, and a bundle must still open in ten years.

## A killed release

If `release` is killed, a pipe or a file has received only whole names. A file is written by `setsid cat`, which outlives it. A loss of
power, or a kill of that process too, can still cut a redirected list, so use one only if `release` has exited by itself.
On a cluster, a `check` or `release` that is killed ends there too, and records nothing unless it was already committing.
