# Making a revocation take effect

## The problem

0.3.0 checked the list of revoked names at the door: for a token at each request, and for a control node at each TLS
handshake. Whatever was already inside went on. A run released shards, a control node kept leading on its open connections,
and a worker's results stayed in the ledger. A missing list counted as an empty one.

## Options

| Option | Why not, or why |
|---|---|
| Give the leader's code a predicate, and test it wherever a release or a result is committed | Every such place must remember it, and a leader with an older list would decide otherwise. |
| Put the revoked workers' names into each task's id | The results become unreachable, but the verdicts that rest on them stand. |
| Record which credential gave each result, and drop only those | Workers usually share one credential, and results feed each other through the work store. |
| **Record the revocation in the ledger, between two lives of the leader's service** | It reuses fail-over, which is already tested: whatever was in flight dies with the old service. It also reaches every node, and outlasts a lost file. |

The list has names and no roles, so the ledger notes each worker's credential before that worker's first request is served.
Revoking one that was never used therefore costs nothing. Revoking one that was used voids every verdict, since a false
result can cause a false pass. That makes a routine rotation of the workers' credential cost a full read; to avoid it, add
a new credential and destroy the old one without revoking it.

Closing the service does not stop its thread at once, so a late result could have followed the revocation in the log. The service
now gets a log that refuses appends after the close.

For a control node, checking each incoming message would have left the other direction open: the leader would still send it
entries, which hold keys. Every node reloads Ratis instead, which drops all connections, at the price of one election.

For a missing file we weighed refusing everybody. Keeping the last list lets nobody back in either, and does not turn a slip
into an outage. A file that is there and unreadable may hold new names, so that still refuses everybody.

## What a node remembers

Each control node also keeps the names that the ledger has revoked, and refuses them from its start. Since its folder may be old, it trusts no peer until it has read
the *notices* of revocations in the work store, or heard from most of the others. `cluster up` names a revoked control node, and waits
only for the others.
