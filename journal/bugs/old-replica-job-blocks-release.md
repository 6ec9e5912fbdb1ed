# A job that 0.3.0 only verified blocks another's release

**Found by** the third tester of the operator's tools (a model).

**How it showed.** Under 0.3.0, a second job verified a backup of the main job's archive. After the upgrade, the main job's gate refuses with
`released-file-in-archive`, and `forget` refuses the second job. 0.5.0 released that state.

**Cause.** 0.3.0 recorded no checks, so each of its VERIFIEDs counts as one that has passed a check. Since 0.6.0, such a source is no archive.

**Fix.** Open. The state is the very same as one in which the second job did pass a check, and its source is about to be deleted or is gone. To pass the gate would
then let two jobs with swapped sides delete both copies. To allow `forget` would break the rule that a checked job is kept, and drop the guard of its archive. So no rule can
tell the two apart, and only a new option by which the operator vouches for it could.

**Cost.** The main job has to move to a new state: `bundle` and `restore` if it has releases, and then `verify`.

**Test.** `OpenOldVerdictsTest` is expected to fail.
