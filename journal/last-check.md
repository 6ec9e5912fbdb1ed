# A permission needs positive evidence

## The problem

The gate passed a shard whenever no step objected. A test that never ran looked like one that had passed, and a look that had failed looked like one that had found nothing.
A review (by a model) traced 22 of 120 bug notes to those two causes.

## The last check

The steps now write what they have shown into a `Dossier`, and `Clearance` judges it before every answer, repeats included. It passes a shard only if:

1. Each test of a fixed list has run to its end.
2. Each open obligation of the ledger is the shard's own verdict, is named by a waiver, or has a ground for that shard: its columns are kept, or its rows were found apart from the source.
3. No such ground rests on unchanged versions in an archive in which any job has found damage.
4. The listing is current.

It reads the obligations from the ledger itself, so one that a step has filtered out by mistake refuses. It cannot tell a wrong ground. Its refusal is `try-again`, since the one known way to meet it is a doubt that arises during the gate.

A ground for each pair of shard and obligation would be 34 million for 2,000 shards beside 17,000 obligations. Each obligation has three bit sets of shards instead.

The check runs under the ledger's fence, and the answer requires its result. A first plan ran it again when the answer is written. That would refuse whenever another job's gate had recorded an obligation in between, which that gate has already held against this one.

## The listing

| Option | Why it lost or won |
|---|---|
| List again after every repeated test | Concurrent gates of one job outdate each other without asking any store, and share one listing today. |
| List again after every repeat that asks a store | Of many jobs' gates at once, one would win each round of listings, and all others would list again. |
| List again only if the repeats took longer than the listing | A short proof would then go unchecked even in a quiet system. |
| **The second for the first listing, and the third after it** | Chosen. An answer's listing is at most about twice as old as it would be anyway. |

A gate that is overtaken by another table's now costs one more listing, during which it keeps its precedence.

## Three answers

A look for owed rows gives a `Whereabouts`: found, absent, or unknown with its cause. Workers report a failed listing or read beside their sums, since the other files may give the digest all the same.

| What a look meets | Answer |
|---|---|
| An empty or missing folder or bucket, other rows, a damaged file, an early expiry, or a key that the store calls dead | Absent |
| A store that is down or rejects the keys | Unknown. The gate exits with 3. |
| A folder in another store than its pin, as under a volume that is not mounted, or a file that cannot be read | Unknown, with that code |
| A file that changes under the look, or two workers that disagree | Unknown, as `try-again` |

An unknown is still a risk with a name, since a store may be gone for good. The refusal gives that name and no advice, and comes before any other risk's advice, which would otherwise list it too.

A lost manifest still counts as absent if a read of the whole archive does not give the digest.

## Not built

The review also proposed one value in place of the flags that say how hard a step looks. Only two settings are left at the gate, a certificate or a deletion, now that [every deletion asks each file](bugs/other-archive-is-asked-only-by-witnesses.md).
