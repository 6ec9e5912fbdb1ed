# `init` gave two jobs one name

**Found by** a model that followed the manual as a newcomer.

**How it showed.** Every draft was called `archive-check`, so the ledger took a second table's job for an edit of the first.

**Cause.** The default name was a constant.

**Fix.** The name ends in eight digits of a hash of both locations, the table and the job file's path. The path counts because jobs for two ranges share their locations. A random name would differ always, but then a repeated `init` would make a new job that knows none of the releases.

**Cost.** A script that relies on the old name has to give `--name archive-check`. A draft that is moved away before the same `init` is repeated still shares its name with the next.

**Test.** `InitAndPlanTest.initFindsTheGeneratorsJobDespiteItsDamage`.
