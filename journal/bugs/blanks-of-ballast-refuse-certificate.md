# A fault run's operator left the blanks of a job without files

**Found by** a fault run.

**How it showed.** After a recovery, the gate refused a sound job's certificate, and named a blank of the job `ballast`.

**Cause.** The product is right. That job has 990 further columns, and the lost entries may have held its release. [A blank stops such a gate](blank-stops-no-lossy-release.md) until its job is verified or withdrawn, and a job without files is never verified.

**Fix.** The run's operators already waive for another table's blanks, which they knew by a column that the wide jobs lack. They now know those too. The checker still demands a recovery before each such refusal.

**A wrong turn.** Withdrawing the blanks that one gate names after the recovery did nothing, since that gate had named another table first, and been waived.

**Test.** `tools/faults run --faults 2 --seed 2 --kinds 'wipe majority and recover'`
