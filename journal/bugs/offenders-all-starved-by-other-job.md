# Audits, and other jobs' gates, kept ending `offenders --all`

**Found by** a model, as a tester, with `offenders_all_starved_by_other_job`.

**How it showed.** The command exited with 3 in seven tries of eight while an unrelated job released its shards one by one. Any audit of its own job ended it too, and it blamed an edit.

**Cause.** It was the one long command that neither began again nor got precedence. An audit also ended the lease on a list that was being fetched, and then swept the list away.

**Fix.** After an audit the leader makes the list again, as it repeats a gate, and the lease outlasts the audit's new revision. A list that only an obligation has outdated ends with `try-again`. The command then asks again with `overtaken`, and new gates wait for it. The test of the list at its end is unchanged. Narrowing that test to related tables would have meant trusting a guess from names.

**Cost.** Gates wait while such a list is made and fetched, for at most five minutes, and for half a minute after its client has died.

**Test.** `FullListBesideAuditsTest`.
