# The gate counted an abandoned copy of migrated rows

**Found by** a reviewer (a model), in reading [the fix for a job's own rows](gate-counts-abandoned-copy.md), and then shown by a test.

**How it showed.** One job migrated another's archive, and later moved its own with `--moved`. The old copy stayed, and the migrating job's obligations were retired.
A third job then released the new archive into one that expires, since the first job's rows were still proved in the old copy. A sound migration of the new archive left their home behind too.

**Cause.** Only a move by an obligation's own job asked for a second proof. The first job still named its vacated archive, and no run of the migrating job moves another job's home.

| Option | Why it lost or won |
|---|---|
| Let a run move other jobs' homes | It would have to prove their rows under their terms, and write to their records. |
| Refuse to retire a migration's obligations | Retiring them is sound, and the home would still stay behind. |
| **Prove the rows in both archives, as for a job's own move** | Chosen. It stores nothing, and only adds a condition. |

**Fix.** `MoveRule.nextHome` finds a job that has released rows into the home and names another archive now. That archive, read under the owed names, is the further home.

**Cost.** Until the first job is verified where its rows lie, each gate that relies on them reads the new archive. If that job was given an unrelated archive, or only shared the folder, those gates refuse until then.

**What remains.** A job that itself names the old copy as its archive is believed, as is any job whose archive somebody has copied. A forgotten job names no archive. Of several jobs that have left one home, only the first is followed.

**Test.** `AbandonedCopyTest.migratedRowsFollowTheJobThatMigratedThem`. All four cases failed before.
