# A node with another work store led

**Found by** a tester who followed up the leads (a model).

**How it showed.** With a mistyped `--work` on one node, one old disk lost a release.

**Cause.** Its marks went where nobody read them, and its predecessor's stayed in the right place.

**Fix.** Nodes with different `--work` refuse each other. Since a missing mount has the same effect, a node also counts its marks only in a store that a majority is seen to use. See [the design](../marks-that-cannot-mislead.md).

**Cost.** The work store cannot be moved node by node. After a wipe with a node down, writes pause for some seconds.

**Test.** `WorkStoreFaultsTest`, three cases, and `STRAY` in the model.
