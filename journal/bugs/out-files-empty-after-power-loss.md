# A power loss emptied the files of `release --out`

**Found by** a tester who followed up the leads (a model).

**How it showed.** Certificate, receipt and list existed, with no bytes.

**Cause.** Drafts were renamed without a flush.

**Fix.** Each file is flushed before its rename, and its folder after.

**Cost.** `manifest --out` flushes each node too, and is slower for it.

**Test.** Only the find's own script, which needs a loop device.
