# Tables without a shard column

**Problem.** A tester (a model) had three related tables in ten PostgreSQL databases. The comments had only `id` and their parent's id, and each database had its own sequence. A joined export verified, but `release`
refused it until the tester had added a column in the database. And a user with one database had to invent a rule for its one shard.

## One database

| Option | Why, or why not |
|---|---|
| A job whose shard column is null | Some forty places ask for that column, among them the tallies and the lists of erased rows. Each would have needed a second path. |
| `modulo` of 1, filled in by the job file | It takes only ints and UUIDs, and the certificate would state a rule that nobody wrote. |
| **A rule that gives every value the shard 0, on the key's first column** | All else works unchanged. The certificate leaves `shards` out, as the job file does. |

That column's values are no tenants, so `erase --gone --match` is refused. A failed audit may still name them, as it would name tenants.

## The rule `origin`

A folder `db=3/` could already give a source file its column. So a file now gets its shard's value in the same way, as if its path had that folder, and a table gets it as the column's default.
A stored column wins over both, so that a real `db` is never hidden. A stored value that is another shard's is `misplaced`, and one that is no shard's is refused as `unmapped-value`, as under a map.

It is the first rule besides a map that leaves values unplaced. So an edit that takes a shard's value away voids every verdict, since the archive may now hold rows of no shard.

A range on the column is refused, in a job file and in the API. It would only choose shards, and a table that lacks the column could not be filtered by it.

## Two shards that lead to one table

Under any other rule, the second shard's rows would be misplaced. Here they get another value and look sound. The job file's check compares only addresses, so `SharedTables` compares what the servers answer:
the server's start and identifier, the database, and the table. We had to add the database's name, since tables of databases that were made from one template share their OID.

The check has two limits. A restart of the server between the two shards' reads hides the match, and it passes over read-only servers, because the standbys of two shards that were split from one server answer alike.
We accepted both, since a miss loses no row. Only the table that was read gets a license, and its script stops on any other rows. But the table that nobody read stays unarchived. Both were [closed later](bugs/two-shards-reach-one-table-across-a-restart.md).

At first only the process remembered each shard's table, so two commands with `--shards` never met. The ledger now keeps it. Asking the other shards' servers afresh would
also see through a restart, but a released shard's server may be gone, and would then hold up all others.
A record ends when an edit gives its shard another address, [or none](bugs/shard-without-a-table-keeps-its-claim.md). If only a host's name is led elsewhere, it ends with that shard's next read.

| Other option | Why not |
|---|---|
| Each count also connects to every other shard | That is 150 connections for each of 150 shards, some of them still in production. |
| Comparing with earlier receipts | They hold the system identifier, which shards share if they were split from one backup. |

## Not done

`init` proposes the rule from an export only if the archive's values are the shards' own numbers or names. From a database it only mentions the rule. Nothing was timed.
