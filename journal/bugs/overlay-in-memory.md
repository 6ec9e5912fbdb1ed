# An archive on an overlay in memory was released

**Found by** reading the check for `tmpfs` (a model).

**How it showed.** By reading only.

**Cause.** The gate looked at the mount's type, and not at its layers or at the option `volatile`, under which a sync does nothing.

**Fix.** Both refuse. A layer counts only if its folder exists for this process, because a container's table has its host's paths.

**Cost.** None.

**Test.** `FleetingOverlayTest`, on a made-up mount table.
