# No manifest is removed after a restore

**Found by** the tester of the operator's tools (a model).

**How it showed.** One job was restored. Another was then verified and forgotten, and its manifests stayed in the work store.

**Cause.** `EvidenceRemoval` gave up if any job was marked as restored, and that mark is never cleared. It also kept its candidates only in memory, so they stayed for good
whenever another job had a run, the store failed or the leader changed.

**Fix.** At the end of the first run or `forget` after a restore or a recovery, the leader lists all evidence once. What is on that list stays for good, since a lost release may have those very
pages. Later evidence is removed as usual. Candidates are written to a list too, and any later run that ends while no other is under way removes them. The lists lie in
`evidence/lists/`, and the ledger holds their names (`EvidenceLists`), so they roll back with it. A lost list is made again, or if it held candidates, costs only room.

**Rejected.** Sparing by age: a job with the same files writes a lost release's page again, which makes it young. Marking each release in the work store: those of 0.5.0 have no mark.

**Cost.** Three commands of format 4, and one listing of `evidence/` for each restore.

**Left.** Shard maps, pages of deletable files and nodes of an abandoned round are never removed, and neither is what the first run after a restore writes. Killed processes leave `deflate*.tmp`.

**Why they stay.** A removal is safe only if the ledger, once it is confirmed unchanged, shows that nobody needs the file or is writing it. Neither kind allows that.

- A map is stored before its job is recorded, so an unchanged ledger does not show that a `verify` has just stored the same map again. A release also needs the map that it was made under, after the job has moved to another.
- The ledger never named an abandoned round's nodes. They look just like those of a release that a restored or new ledger has lost, which may be the only record of deleted files.

Both would need a new ledger command before each write, and so a new format, to save only room.

**Tests.** `OpenLeftoversTest` has the expected failures. The fix is shown by `EvidenceRemovalTest`.
