# `verify --release` exited with 3 for a refused gate

**Found by** a tester (a model).

**How it showed.** The gate refused a last copy for good, and the command gave the status for no answer. A scheduler would repeat it for ever.

**Cause.** The gate's status was reduced to a boolean.

**Fix.** The command passes the gate's status on.

**Test.** `StolenKeyTest.aTopUpCanHaveNoOtherKeySoItsReleaseNeedsAWaiver`.
