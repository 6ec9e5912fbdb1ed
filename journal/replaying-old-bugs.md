# The reproductions of old bugs, replayed on the new rules

**Problem.** Obligations, the gate and the trust rules replaced most of the code that had fixed 0.5.0's bugs. Models had written 181 scripts that reproduce those and 0.6.0's, and 13 small jobs that 0.6.0 answers wrongly.
Nobody had run them all since.

On `e55fe47e`, all 13 jobs got their right answers, four of them from a mock of S3. With `assume` added to the scripts' job files, 166 scripts held. The other 15 showed no new fault:

| Scripts | Why they do not hold |
|---|---|
| A file that MinIO hides; two readings by Polars; a rewritten copy's `extra` keys; missing marks | The manual states these limits. The list of `extra` keys does say to keep them. |
| A folder served over S3 | It holds unless the job falsely assumes `separate-copy`. |
| Three that send their jobs through the API | They hold once those jobs have `assume` too. |
| A verdict too large for the log | Its folders hold a column that the job omits, which 0.6.0 refuses as well. It holds with `uncompared`. |
| A cold object among 20,000; expiry among 200,000 files | Their mock does not answer `?versioning`, so each listing sends a HEAD for each file, and runs out of time. They hold once it does. |
| One core and a gigabyte | It reports the peak memory of the script itself, which a child process inherits. |
| A DELETE under a renamed column; an old majority after a recovery | **Not replayed.** Counts no longer license a DELETE, and a recovery needs `--lost` and a voucher. |

The same check found that the reader had grown stricter while its version stayed, so earlier verdicts were not read again. Two constants had to be raised by hand. Task ids now follow `ReaderVersion`, and
`ReaderVersionTest` fails when the reader's messages change. It cannot see a stricter rule that reuses a message. A hash of all the reader's code would, but it would fail at every edit, and so be updated without thought.

## After the first fixes of 0.7.0

All 286 reproductions ran on `60bd9de7`, without their controls. 280 held, and none broke.

| Still showed | Since then |
|---|---|
| `erase_starved_by_other_job`, `late_row_blocks_table_source` | Fixed. |
| `known_k31_missing_marks`, `k5_rewritten_copy_lists_released_keys` | Known issues. |
| `rot_seen_by_audit_stops_no_release` | The script [checks before the rotten file is fetched](bugs/rot-seen-by-audit-stops-no-release.md). |
| `upgrade_step_for_intervals_is_refused` | [The refusal is right](bugs/upgrade-step-for-intervals-is-refused.md), and the changelog's step was mended. |
