# An earlier release set an upgraded log aside as damaged

**Found by** the tester of the operator's tools (a model).

**How it showed.** Version 0.5.0 was started by mistake on upgraded control nodes. It refused their logs and tried again each second, and within minutes it moved a sound log to `set-aside-damaged`.

**Cause.** A load failed on the lock of Ratis's folder, which the same process still held from an earlier load. Two such failures in a row counted as damage. How the lock leaks is not known: three nodes of this version
refused a newer entry or snapshot for 70 s, twice, and leaked none.

**Fix.** That failure no longer counts as damage, unless the load before it failed on the files themselves. The node says so and tries again.

**What stays.** Earlier releases cannot be changed. The folder that they set aside is whole.

**Cost.** A node that has leaked the lock stays out until its process is restarted.

**Test.** `HeldLockTest`.
