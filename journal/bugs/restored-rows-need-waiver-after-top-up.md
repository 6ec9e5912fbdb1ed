# Restored rows still needed a waiver after a top-up

**Found by** a tester (a model); the manual listed it as a limit.

**How it showed.** A loss was accepted, mended and accepted again, but the gate went on refusing the released source.

**Cause.** The rows counted as restored only if the shard had exactly the release's digest.

**Fix.** That digest plus the exports of the following releases counts too.

**Cost.** None. After another erasure no digest can show it, so that still takes a waiver.

**Test.** `AcceptedLossTest.evenIfATopUpWasReleasedToo`.
