# The gate passed a source whose whole top-up had been accepted as lost

**Found by** a tester (a model), with the script `gone_top_up_passes_gate`.

**How it showed.** A top-up was released, and the archive lost all its rows before its source was deleted. After `erase --gone` there was no alarm, and `check` passed, on a manifest of the first release's deleted files.

**Cause.** A released shard's verdict takes the source of the record that the archive equals, which was meant for a later one. After the loss that was an earlier record, whose source the gate then took for one that was compared after the loss.

**Fix.** Only a record that came with or after the last release lends its source. Otherwise the verdict stays about the last release's, which the gate refuses.

**Cost.** None. A tester showed that such a verdict of an unreleased build still passes after the upgrade, until its shard changes. 0.7.0 wrote none. [The next upgrade voids it](../recorded-facts.md#a-lost-top-ups-verdict).

**Test.** `AcceptedLossTest.theSourceOfATopUpThatIsLostWholeIsKeptToo`.
