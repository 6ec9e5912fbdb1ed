# One late row hid the loss of accepted rows

**Found by** a tester (a model) who read [the new acceptances](../accepted-rows.md).

**How it showed.** `erase --gone` accepted two further rows, and they were lost. Once a late row joined the kept source, `verify`, `audit` and `release` all passed.

**Cause.** An outdated digest proved nothing, but its unchanged source files still did.

**Fix.** `Prover` applies the same test to every way of proof.

**Cost.** None.

**Test.** `OutdatedRowsTest.aKeptSourceWithALateRowProvesNoAcceptedRow`.
