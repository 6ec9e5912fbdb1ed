# Heirs that 0.7.0 has left in doubt

[Some doubts](doubtful-acts.md) only warned, [a bundle showed no restore](mending-at-the-upgrade.md), and no other job's gate heeded a doubt. Each let a guess grant trust.

## A verdict that may not hold the earlier rows

| Option | Why it lost or won |
|---|---|
| Refuse every old bundle that has such a link | Most jobs that verify daily have one. |
| Cut the links when the bundle is opened | A sound, compacted archive would be a MISMATCH, and remainders would lose their parents. |
| Tell the mix-up from generations | Both histories count the same ones, in a plausible order. |
| **Test the link** | Chosen, as `UndoubtedHeirs`. It holds if either side of the later verdict had every file of the earlier one, by their manifests. Failing that, the earlier rows must be found without it. |

The manifests keep their word through any later compaction. Unchanged files prove nothing for a doubted obligation, since its last proof may have been the heir's.

## A remainder that may lack too much

Its selector is gone, so no evidence can come. Adding up the rows that the acts have signed would let counts stand in for digests. So each such doubt now fails the audit, and in another job's gate only the rows from before any remainder count.

The price is real: the sound fixture of format 9 has one shard in doubt as a ledger, and two as a bundle. A loss is still reported as a MISMATCH first. A bundle that adds no heir to its own ledger adds no doubt, since the ledger has judged the same records with their history.

## A wrong guess

The upgrade assumed that a restore could not mix up a job without releases, because that job gets a new id. Its records are united first. The upgrade's result is fixed by its format, so the leader records the missing doubts at the next audit or gate.
