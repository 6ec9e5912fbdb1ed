# A follower without the work store swallowed a restore's evidence

**Found by** a tester of the transfers through followers (a model), by reading. No release had it.

**How it showed.** One follower's `--work` led to a folder of its own, as when a mount is missing. That is harmless while it only follows. But `restore` sent it about half of the evidence, which it wrote there and confirmed.
The restore ended well, and no other node could find those manifests and lists.

**Cause.** Control nodes compare only the name of their work store.

**Fix.** A follower answers a transfer only if it finds the file that the leader wrote to the work store as it started. Otherwise it passes the request on.

**Cost.** One small read for each batch. After a wipe, transfers go through the leader until that node restarts. A stale copy of the work store still passes for it.

**Test.** `FollowerTransferTest`.
