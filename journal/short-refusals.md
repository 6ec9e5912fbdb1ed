# Refusals of two sentences, with a side and a path

Some refusals had grown a sentence for each fix, and a program could learn which file was at fault only from the reason.

## The count

A script took each concatenation of string literals in `src/main` from the compiler's syntax tree, and kept those of five or more words.
That includes reports and log lines, and leaves out the generator and the options' help.

| Texts | Before | After |
|---|---|---|
| One sentence | 1,320 | 1,320 |
| Two sentences | 165 | 190 |
| Three to seven sentences | 29 | 6 |
| Over 40 words | 23 | 25 |
| Words in all | 18,031 | 18,095 |

The six that remain are no refusals: two signed statements, and four reports of `explain`, `release`, `plan` and `init`.
The refusals have fewer sentences, but not fewer words. Every precaution and way out stayed, and eight that gave no way out now give one.
The longest, for a released table that has changed in mid-deletion, still has over 100 words.

The script misses a refusal that is put together at run time. So the fixture of the scenarios in `control` checks each refusal that it meets
(`ShortRefusals`). Its first run found two more, each made of parts that were short enough alone. The faults of several files, and each piece
of advice on a list of keys, count apart.

## Side and path

A refusal, a REFUSED decision and an audit's finding store the path, only where there is one, so no earlier record's bytes change. The side
is not stored, since the job's top folders never overlap and so decide it. Cutting the path out of the reason would have needed no stored field,
but a path may hold `: `. Refusals of a database, and an objection beside a released shard's VERIFIED in `verify` and `status`, have no path.

## What still reads a message

An export used to tell lost evidence by the start of an error's text, and now goes by the code `manifest-lost`. Four places remain:

| Place | Why it stays |
|---|---|
| `JobLedger`, converting an old format | That format recorded a recovery only as text. |
| `Verdicts.advise` | It only avoids repeating a sentence, and replay must give the same state. |
| `WorkStoreCheck` | Java tells a full disk only by the system's words. |
| `ListingRefusals.namesOwnBatch` | It matches its own constant. A flag would be one more field in stored listings, whose absence would let a contradicted release pass. |
