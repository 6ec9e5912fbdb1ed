# A passed audit outlived the revocation of a worker

**Found by** a model, as a tester.

**How it showed.** Every verdict was void, but `status`, `jobs` and the metrics still showed a passed audit, and its record was still signed as one.

**Cause.** A revocation voided verdicts and task results, and the audits' reports are neither.

**Fix.** It turns each of their passes into `try-again`, and clears the time of the last audit. Failures stay, and one that a voided pass had ended stands again. Dropping the reports would have ended their alarms.

The first draft voided only VERIFIED findings. Its review found two more things that rest on a worker's word: a shard that passes as retired, whose source a worker has listed, and the count of the rows that an open erasure has left. Both are voided too.
The review also suspected that a report could reach the log just after the revocation. It cannot, because the leader closes its service before it appends a revocation, and the next service runs the audit again.

**Cost.** Ledger format 11. A revocation that an earlier format recorded keeps its effect, so that replicas agree. Audit after such a one, as the manual has always said.

**Test.** `RevokedAuditTest`. `RevocationReplayTest` replays a revocation that the last code of format 10 has written.
