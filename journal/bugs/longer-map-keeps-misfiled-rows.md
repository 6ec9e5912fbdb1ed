# A longer map left misfiled rows ignored

**Found by** a tester (a model), on the real programs.

**How it showed.** The folder of one unmapped tenant held another's row. The map then gained the first. A first run refuses that, but the rerun released the shard.

**Cause.** A scan inherited a file unless the map had gained one of its stored values. The rule about folders depends on the map too.

**Fix.** A file with unmapped rows is also read again if its path names a mapped value.

**Test.** `IgnoredTenantsTest.soItIsOnceThatOtherTenantIsMapped`.
