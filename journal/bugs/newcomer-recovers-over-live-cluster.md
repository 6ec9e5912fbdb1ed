# A newcomer that listed only itself was advised to recover, and that shut the live cluster

**Found by** a tester of changing members (a model), on real processes.

**How it showed.** A new node was started with only its own name in `--controls`. It saw the marks of the three healthy members, and advised `--recover`. With that option and no `--lost`, it began epoch 1 from its empty log, and all three stopped answering.

**Cause.** A recovery asked for `--lost` only of the nodes on its roster, which for such a node is its own settings. The work store has no roster before the first change.

**Fix.** Each node whose mark is ahead must be named, unless it was removed. `--lost` therefore takes names that `--controls` lacks, and a mistyped one leaves the recovery waiting with the right names. The advice begins with the names that the settings leave out.

**Test.** `RecoveryRuleTest.soMustOneThatTheSettingsLeaveOut` and `RecoveryRuleTest.settingsThatLeaveOutTheMembersAreSuspectedBeforeARecoveryIsAdvised`.
