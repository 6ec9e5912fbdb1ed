# A cluster took a job whose status it then refused

**Found by** the tester of clients, access and stress (a model).

**How it showed.** With 1,024 shards and 100 renamed columns, every read passed the limit of 4 MiB.

**Cause.** Each request spelled out the source's settings for each shard.

**Fix.** In a request, `true` stands for the path, snapshot or settings of the source before. Stored and hashed jobs are unchanged. A higher limit
would have let any reader fill the leader's heap.

The test showed a second bug when it was run without the fix: a node that refused a body halfway hung up, and the client sent it again for ever. The node
now reads such a body to its end before it answers.

**Cost.** Older nodes do not understand the new client's requests.

**Test.** `WideJobTest`.
