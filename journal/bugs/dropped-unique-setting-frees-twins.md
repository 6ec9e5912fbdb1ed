# A job that dropped `unique: false` passed twins of owed rows

**Found by** a tester (a model), who switched the setting after each step. No release had it.

**How it showed.** Rows were certified under `unique: false`, and their source was deleted. Their twins were then VERIFIED on the same copies, once the setting was taken out of the job file.
After a release that edit is refused, but the refusal advises another name for the job, and under that name they passed too.

**Cause.** `SecondCopyRule` asked only what the job says now.

**Fix.** It also applies to each obligation that arose under the setting, whichever job meets it. The same files still pass after the edit.

**Test.** `RepeatingKeysTest.droppingTheSettingFreesNoTwinOfACertifiedRow`, and `RepeatingKeysTest.anotherNameForTheJobFreesNoLateRow`.
