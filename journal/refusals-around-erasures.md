# The open refusals around erasures

**Problem.** [The random operator](random-operator-moves.md) had left seven seeds that refuse something sound, and the manual named two more such cases. We printed the ledger's records after each step.
A fix had to be small, and had to rest on a digest, since a laxer reading is how losses pass.

## Mended

| Case | Cause | Fix |
|---|---|---|
| A late row is certified during an erasure, which then begins | Two top-ups hold different rows that are still to be erased, so the second did not hold the first. | If the first one's source files are unchanged, the second has compared its remainder (`HeirSearch.byLaterFiles`). The digests must add up. |
| 700791 | A top-up held a remainder and its equal successor. Pruning handed it on to the parent of the first, which has erased rows. | At the closing, the verdict lets go of the first. Earlier entries lack `keepsVerdicts`, and keep their effect. |
| 720379 | A home followed a new folder beside a MISMATCH, but not new names or units. | It [follows both](bugs/home-stays-behind-refused-verify.md). |

For 700791 we first tried to reason from the digests, since a verdict with fewer rows cannot hold a record. That is unsafe: an erasure that a restore closes marks nothing, and only the parent shows that an export has its rows.
We also tried to let a home follow after any refusal, and took that back, because the refusal may say that the new archive is the source itself.

## Left, each as an expected failure

| Seeds | Cause | Why it stays | Way out |
|---|---|---|---|
| 701310, 801099 | A withdrawal drops the verdict of a top-up whose base was the remainder. | That verdict has not compared the withdrawn rows. | `verify` again |
| 700696, 802805 | A verified late row is absent while an erasure looks, and comes back. | Nothing has examined that verdict, so it may have listed rows. | Accept the shard |
| 720011 | After a migration into other units, only the latest verdict gets a remainder. | It shows only once a row is lost that the new job has released. | Put that row back |
| 730018 | A verdict had both a late row and rows whose loss was accepted, and those go again. | No digest has just the rest. | Accept the shard |
| 730479 | Two jobs share a folder with different units. One lists rows of the other that look old to it, and a redaction of those clashes. | A test by range would miss the clashes of a job for which another one reads. | Finish the first erasure |
| 802759, 804602 | A withdrawal follows an acceptance of the same shard. | The acceptance does not record what comes back, or is not examined at the closing. | Accept the shard again |
| 803953 | Accepting one tenant outdates a verdict with the rows of a later release. | Spared, that verdict would prove the accepted obligation without any added row. | Accept the shard |
| 800834 | An erasure closes between two restores, and outdates a release of the later bundle. | The closing side has not examined that release. | Accept the shard |

A closed list still needs the columns that selected its rows. Its entries are hashes of those values, so nothing else could find the rows, and `retire --id` stays the way out.

## Figures

With the three fixes, 600 new seeds from 810,000 on took seven minutes on four busy cores. Two failed, and both fail without the fixes: 810244, which is [mended](bugs/home-stays-behind-refused-verify.md), and 810280, which miscounts the rows left to erase.
With that fix too, 200 seeds from 830,000 on passed.
