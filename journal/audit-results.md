# An audit's result has a name of its own

An audit of a job's own archive is a run of that job, so that its findings are recorded. Its result used to be the job's status, and
the command removed from it what the audit had not found. Callers of the API did not, and could get an old VERIFIED.

The reply to an audit now names the job `audit-…`. That name holds the id of the job that runs it, a hash of the archive's location,
the run's number, and how many shards must be accounted for. The service answers a status of that name by `rules.AuditRule`, so a
program that follows the API's first description gets the right answer without a change, from any leader.

The rule needs a few facts that a verdict does not keep. The ledger holds them as each shard's `Trail`: the last audit that compared
it, and the most files that its source has had since its last VERIFIED.

| Option | Why it lost |
|---|---|
| Describe `notedRun` in the API's manual | Existing programs would stay wrong, and each would need the rule for forgotten releases too. |
| A new request for the result | Existing programs would stay wrong. |
| Run every audit in a temporary copy | The kept job would not record a loss, nor be VERIFIED again after a compaction, without a second read. |
| Keep results in the leader's memory | An audit takes hours, and must outlast a change of leader. |

A shard whose source has changed since its release is compared with that source. If they differ, the API's result is REFUSED, and
says to ask for a detached audit. The command does that by itself.
