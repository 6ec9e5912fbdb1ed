# A file that cannot be read again

## The problem

An audit, a lost manifest or lost scratch makes a run read files on which verdicts stand. Any refusal of such a read voided
every shard, since the file might have rotted under its version. So one reset connection ended 150 certificates although no
file had changed. The simulation had an exception for it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Ignore the error | An object that is listed and can never be read again is lost history, and `check` would pass. |
| Retry, and void if it persists | The store retries already. Any limit is shorter than some outage. |
| Stall until the read succeeds | A file that is lost for good would hang the run, and the gate would stay open meanwhile. |
| **Keep the verdicts, and shut the gate** | |

A refusal now says whether any fault lies in the files themselves: bytes that do not parse, or another version than was
listed. Such a finding voids, as before, even beside read errors. Otherwise the ledger records a *doubt* about the archive.
While it lasts, `certificate`, `check` and `release` refuse, and each `verify` reads again and ends with a note. The first
whole read clears it. A run tries one more round by itself, so a single error costs nothing but time.

A source file that cannot be read again gets the note and no doubt: it is read again only when its results are lost, and
the deletion does not rest on it.

Two failures were at first still taken for findings, and a later reading of the code found them: a worker whose heap is too
small for a page, and a local file whose `stat` fails along with its read, as on a file server that is down. Both are now doubts.

## What stays

Since then a store that is down as a whole is [told from a bad file](a-store-that-falls-behind.md#waiting-for-a-store-that-is-down),
and waited for. A doubt is recorded only when that wait ends in a refusal.

While an archive file is unreadable, `status` still shows VERIFIED and exits with 0. Its exit status is fixed as a function
of the verdicts, scripts rely on that, and it was never the gate. At first only the last run's note told of the doubt, and a
cancelled or killed run left another note or none. So the doubt is now a field of its own, the report's last line, a warning
on the status page and a metric.
