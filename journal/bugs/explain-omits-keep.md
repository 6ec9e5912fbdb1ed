# `explain` did not say to keep an altered row

**Found by** a tester (a model), by reading the code.

**How it showed.** A shard was released, and a new export changed a row. `verify` and `offenders` said to keep the row in the archive. `explain`, the last command before a repair, said only that the sides differ.

**Cause.** The advice is in the reason of the shard, and `explain` printed only the entry of the key.

**Fix.** It prints that reason before the copies.

**Cost.** None.

**Test.** `ExplainAdviceTest#anAlteredKeyOfAReleasedShardIsToBeKept`.
