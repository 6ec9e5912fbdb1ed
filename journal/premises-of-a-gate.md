# When a gate repeats a test

A gate can take hours, and what it has tested early may be known to be wrong by the time it answers. A list of harmful news had been [widened twice](bugs/gate-outlives-other-tables-loss.md), and [still had gaps](bugs/gate-passes-on-outdated-tests.md).

| Option | Why it lost or won |
|---|---|
| Widen the list again | Each new field of the ledger would be harmless until somebody thought otherwise. |
| Start the gate again on any change in the ledger | No gate would end beside a running job. |
| **Compare the whole records on which each test rests** | Chosen, as `Premises`. Any difference repeats that test alone. |

| Test | Its premises |
|---|---|
| Expiry, durability and twins of the gate's own archive | The audits, by any job, that have failed in that folder |
| The search for another obligation's cleared files | That obligation, its job's pins, and whether its source was seen to be gone |
| Whether a source may be a last copy, and where an obligation moves | The obligation, its heirs and lifetime, and its job's acts and erasures |
| A proof at a home | Also that shard's whole state, the job, its pins and warnings, and the failed audits there |

The last row counts only for obligations that the gate has really proved at a home. Before, a void repeated the test of obligations that needed no proof too. That also ends the loop in which a waived gate met the same bad file for ever.

## Not starving

Compaction voids verdicts all day, which is why voids had counted only three times.

| Option | Why it lost or won |
|---|---|
| Refuse after three repeats | No gate would pass among a hundred live tables. |
| Hold voids back while a gate ends | The leader would know of a loss and pass anyway. |
| **Let nobody begin to look** | Chosen. From the third repeat on, no run and no timer's listing begins while the gate has precedence. Other gates wait already. Only what is under way can outdate it again, and nothing that has been seen is hidden. |

## Cost

Runs and timers can wait for what is left of the gate's five minutes of precedence. A gate whose every repeat reads for longer than that, beside a table that changes as often, goes on until its caller leaves.
A second bad read in an archive that is in doubt already repeats nothing, since the ledger cannot tell it from the gate's own.
