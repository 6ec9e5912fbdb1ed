# A twin passed on a certified row's copy once its tenant had another shard

**Found by** a tester (a model).

**How it showed.** Under `unique: false`, shard 0 passed `check`, and its export was deleted. The map then gave a tenant to shard 1, whose export gained an equal row. It was released on the same copy.

**Cause.** `SecondCopyRule` looked only at obligations with the shard's number, and `SharedCopyRule` only at other jobs. Only a release forbids such an edit.

**Fix.** A shard with source rows is refused if it has gained values since an open obligation of a shard that has lost some (`SecondCopyRule.ofGainedValues`). Maps that cannot be compared count as moving everything, except from released shards, which the rule for edits has guarded.

**Wrong turn.** The first fix lacked that exception. A tester (a model) wiped the work store after a map had only grown, and every other shard was refused for good.

**Options that lost.** Treating every obligation under another placing as a rival would stop all shards whenever the map gains a new tenant. Forbidding the edit would change what the replay runs, and would miss obligations that a restore brings.

**Cost.** Each run of such a job compares its map with each earlier one under which rows are owed. Adding `shards` after a certificate needs a `withdraw`.

**Test.** `MovedTwinsTest`.
