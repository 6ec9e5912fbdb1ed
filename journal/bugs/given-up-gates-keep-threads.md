# Each gate that was given up kept two threads until the outage ended

**Found by** a tester (a model), on a cluster of three control nodes.

**How it showed.** With no worker connected, 400 gates timed out or were refused. The leader then had 792 waiting threads named `procedure`. Scheduled gates would have gone on adding to them for as long as a store or the workers were down.

**Cause.** `Patience` ended only the caller's future. The check itself waited on, which had cost a few futures before it became [a procedure](../straight-line-code.md).

**Fix.** Until it records anything, a check waits through `Patience`, and so unwinds once it is given up. From the record on it is not cut short, since a release should get its tally even if its caller has left.

**Test.** `GateFaultsTest.aGateThatIsGivenUpKeepsNoThread`.
