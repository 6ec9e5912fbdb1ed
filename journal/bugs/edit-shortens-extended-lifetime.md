# An edit took back a lifetime that an earlier edit had extended

**Found by** a tester of 0.7.0's erasures and gate (a model).

**How it showed.** `keptUntil` was removed after a release. One `verify` with the older job file then let a migration into a shorter-lived archive pass, with no act.

**Cause.** The extension was read from the present job file, and nothing recorded it.

**Fix.** Each edit records the extension in the obligation. [The decision](../amended-terms.md) explains how that meets `retire --kept-until`.

**Cost.** Running an old job file with a longer `keptUntil` now needs a `retire --kept-until` to undo.

**Test.** `OwedLifetimeTest.noEditTakesAnExtensionBack` and `anEditBeforeTheJobFollowsARetirementExtendsNothing`.
