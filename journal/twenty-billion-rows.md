# Twenty billion rows, from the job to its releases

## The question

[The rehearsal](a-whole-job-on-real-machines.md) held 445,000 rows a core-second, but its machines were only 79% busy, and its job was so short that the fail-over and the tail were a fifth of it.
**Does a whole job of 20 billion rows, with its listings, its tail and a fail-over, hold 420,000 rows a core-second on cores that are 90% busy?** One computer cannot say, since the scratch alone is 200 GB.

The smallest cluster that can lose a tenth of its workers has ten. The scratch needs the disks of 14 more machines, three of which also hold the control nodes.
