# What became of the manual's false statements

Testers (models) found 13 false statements in the manual of 0.5.0, and 14 places where two documents disagreed. Where a page promised more than
the system did, the system was mended. The text was changed where it misdescribed sound behaviour. A name in the last column is a file in [bugs/](bugs).

## False statements

| The manual said | Mended | What holds now |
|---|---|---|
| Nothing is rounded | System | Nor is it in an array's text. `array-text-rounded` |
| A released archive goes only with all its columns | System, in part | Also with a column in folder names, and after a move. A forgotten job's archive that is moved and wholly rewritten is a known issue. `chain-loses-folder-column`, `chain-after-archive-moved` |
| `init` keeps the source's types unless nothing is lost | System | Text stays `string`. Beside an archive of doubles `verify` then refuses that column by name, since no type is safe there. `init-array-drops-zeros`, `init-versions-as-decimal` |
| A folder `name=value` counts as a column | System | In the source too. `source-folder-column-lost` |
| Copies that `explain` calls equal may be dropped | System | It says which files and columns it has not compared, and speaks only for the copies in its table. `explain-says-copies-equal`, `explain-lists-copy-outside-range` |
| A receipt has the count that `--live-rows` gave | System | A later count gives a new receipt. `receipt-keeps-the-first-licence` |
| A row that an engine would change is refused | System | So is a folder `author=Null`. `null-folder-misleads-duckdb` |
| `history` keeps every release | System | Also after `restore`. `history-lacks-restored-releases` |
| Only rows in the range are compared | System | A value outside it refuses nothing. `later-rows-stop-audit` |
| An optional column can be added after a release | System | `audit` reads it at once, also at the kept location, as `AuditResultTest#anOptionalColumnThatOnlyTheJobFileHasIsRead` shows. |
| `plan` exits with 3 if `verify` would refuse | Both | With `--state` or `--server` it passes deleted releases. Without them it cannot know of any, and says so. `plan-fails-after-deletion` |
| `{column}` matches any column | Both | The column `shard` is written `{column.shard}`. `column-named-shard` |
| The release's pages name `scripts/` | Both | It holds those of the walk-through and the page on stores. The README says that the others need a checkout. `release-lacks-scripts` |

## Contradictions

| Between | Mended | What holds now |
|---|---|---|
| Deleting on a certificate, on `check`, or only on `release` | Both | The ledger protects a source after any of the three. A certificate alone may be void, so the manual permits a deletion after `check` or `release`. |
| Every difference is a MISMATCH with keys; some are refused, or name files | Text | Keys of a deleted source cannot be named, and released rows must not be called `extra`. The README's first promise says so. |
| Any changed file voids; not in a live archive | Text | The second promise names the exception. |
| Never wrongly VERIFIED; a misread bit and hidden files | Both, in part | A file without a checksum is read twice, and signs of hidden files refuse a side. What is left is among the known issues, and in the proof's table of what is not proved. |
| No further key in any archive file; `skip` passes rows over | Text | The proof names that exception, which takes the job's own `skip` and a name that engines hide. |
| Every older verdict is judged again; only some were | System | All are. `two-hop-verdict-not-judged-again` |
| A released key is never `extra`; in a rewritten copy it may be | System, in part | The release's digest shows most such copies. The rest is a known issue. `k5-rewritten-copy-lists-released-keys` |
| Any copy of a state counts as restored; a rollback was missed | System, in part | A witness shows a rollback, unless it is rolled back too, which is a known issue. `known-k2-rollback` |
| With a node down and the work store unwritable, nothing is recorded and reads go on | Both, in part | Reads now outlast a change of leader, unless a write was under way, which is a known issue. The README says that a write which gave up may still land. `known-k22-no-answers` |
| A majority answers within 20 s, or a second or two; silences may be longer | Both, in part | Elections bear more load, and a leader without the store hands over. The pages give both figures, and the README lists the silences that remain. |
| Exit 1 for a MISMATCH and for refused JVM flags; exit 2 for a wrong call and for a recorded release | Both | A JVM that cannot start gives 70. `refused-jvm-flags-exit-1` A name that needs `-0` is found only after the release, and the page says that such a release stands. |
| Operators may `forget` and `import`; the table of roles omitted both | Text | The table has them. |
| 16 minutes on 1,000 workers; 24 for one prefix's requests | Text | The sizing gives the time under both assumptions. Neither was measured on Amazon S3. |
| The design hashed only the columns outside the key; the encoding hashes the key too | Neither | The manual describes what the system does. Hashing the key with the rest is what binds a row's content to its key. |
