# Review of the encoding, the row hash and the bound

Model-reviewed at commit `db54996`, by a model that wrote none of the code. No cryptographer has read it.

**Problem.** The tests hold the hash equal to a reference by the same author, and the bound was derived by that author too.
A shared misunderstanding would pass both.

**Result.** No defect was found in the code, so the hash and its vectors are unchanged. The bound of 2^-84 stands. Four
statements in [docs/encoding.md](../docs/encoding.md) were wrong or incomplete.

## What was corrected

| The page said | What is true |
|---|---|
| The hash has "the design of UMAC and VMAC" | Only NH is theirs. They mask a hash with an enciphered nonce ([RFC 4418's abstract](https://datatracker.ietf.org/doc/rfc4418/bibtex)). Here two sums go through two chained AES calls, and long values through HMAC. This review took the whole to be no published construction; [the second](#is-it-a-published-construction) found that too strong. |
| If AES is a random permutation, all keys are independent and uniform | NH's key comes from counter mode, whose blocks never repeat. With q blocks that is a factor of at most 1 / (1 − q² / 2^129), under 1 + 2^-92 for the widest job. The constant 3.01 already had room for it. |
| Add the bound again after each repair | Audits count too, and the margin is finite: 2^-84.55 allows 23 comparisons of the whole target under 2^-80. That takes each shard's rows to lie in one bucket, which is so for a released shard's single digest and very pessimistic otherwise. |
| Nothing on listings | A verdict also rests on a keyed sum of the listed files, at 2^-128 a comparison. |

The assumption of secret sums now says where they lie, and the operations page says to keep the work store private.

## What was checked by reading

- **NH's lemma.** With c ≠ c′ fixed, two values of the other key word that lie δ apart change the difference of the products
  by (c − c′)δ, or by cδ + c′(2^64 − δ) if one side wraps. Neither is zero, and both are below 2^128 in size.
- **NH's conditions.** No key word serves two columns, two passes, or both a column and a long value's pieces. The longest
  message, 2,056 bytes, takes exactly a column's 516 words. NH is only universal on messages of one length; here the first
  pair holds the length and has key words of its own, which settles unequal lengths. A NULL still adds that pair.
- **Steps 3 to 6.** The row and the bucket in step 5 are fixed before the secret is drawn, because buckets are unkeyed.
  A keyed bucket would need another argument.
- **Stale bytes.** Every load past a payload's end is masked. A vector's `plainInts` shortcut is off after NULLs are spread
  and for a path's constant, and a dictionary is loaded anew for each chunk.
- **Leaks.** Certificates carry a SHA-256 over the secret and the sum, never the sum. Fingerprints, and so the order of
  offenders, use a key of their own. Buckets use none. Scratch does hold raw hashes and sums; `--state` and `cluster up` make
  its folder private, but on S3 that is left to the operator.
- **Uniqueness** has no chance of error: two copies of a key give the same table entry, and the second marks their bucket.

## What was run

A throwaway version in Python, following the page and sharing no code with the product, with big integers and OpenSSL's AES:

- It gives all 19 encoding vectors and all 4 hash vectors.
- It drew 180 tables for 60 random jobs and secrets, over all ten types, and stored each table in four ways. These varied the
  physical type, the spelling of text (signs, exponents, zone offsets, case), the encoding from page to page, page size and
  version, codec, column order, and whether a constant was left to the path. Values sat on the edges: 2^63, 2^64, lengths
  around 8, 16, 2,048 and 4,096, runs of zero bytes, NULL beside empty.
- One `RowScanner` a job read them, whole and by selected cells: 1,725 scans and 262,831 rows. Every key and hash equalled
  Python's. No key had two cells or fingerprints, and no two different rows of a table shared a hash.

This finds slips in the code. It says nothing about chances near 2^-84, which rest on the argument alone.

## Left as it is

- Unannotated bytes are read as text for a `decimal`, since exports write them so. A binary decimal that lost its annotation,
  and whose bytes all happen to be digits, would be misread.
- A `float` in a folder's name is read as the nearest double, though the same text in a file is a fault.
- Only Spark's marks of a legacy calendar are heeded, not those of other writers.

## Second review: the vector kernel and the batch shortcuts

Model-reviewed at commit `3c957a3`, again by a model that wrote none of the code.

**Problem.** After the first release, `48870ed` and `d419b18` rewrote the hash's loops and the vectors that feed them. Hashes,
buckets and fingerprints had to stay the same, bit for bit.

**Result.** No defect was found, and no output differs from the release's. The tests, though, missed 13 of 45 planted bugs, at least
one of them a false pass. They now catch all 45.

### By reading

| Worry | Why it holds |
|---|---|
| Pairs are added only in `finish`, from arrays that could change before | Each column has its own vector, headers and masks. The shared tail arrays are used up at once, and stand-ins go into a copy of the first words, which the fingerprint reads later. |
| Stale words, lengths and offsets | `gather` fills what it skips, except offsets, which count only above 16 bytes. Every operation that overwrites values forgets the survey. |
| The three limbs | A row has at most 129,000 products, each adding under 2^32 to the lower two. The top one wraps, as the sum should. |
| Lanes beyond the batch, bytes beyond a value | The first go to rows that the next batch clears. The second are masked, and lie at most 63 bytes on, within the slack. |
| A change of kernel | A batch keeps its kernel, and both give the same limbs. |
| Empty batches | `oneLength` would throw on one, but the reader makes none, and an empty selection is not hashed. |
| Timestamps near ±2^63 | The remainder's product may wrap, but the difference is exact modulo 2^64. |

`DigestTable.add` now relies more on its file number being above 0: with 0, rows would go to the shared empty group. Its one
caller passes an index plus one.

### Against the release's jar

A throwaway program wrote 4,676 files for 1,000 random jobs: every type, encoding and codec, NULLs, dictionaries that give way to
plain pages, lengths around each limit, timestamps at ±2^63 in all three units, empty files and row groups, and ten jobs of
1,000 columns. One scanner a job read each file five times, whole, in parts and by selected cells, under several paths. That
made 23,380 scans and 11.5 million rows. Every hash, cell, fingerprint, key, misplaced flag, fault and stored digest was compared.

| Kernel | JVM, on an AMD EPYC with AVX-512 | Rows | Differences |
|---|---|---|---|
| Plain | Default | All | 0 |
| Vector, after its rehearsal | Default; `-XX:UseAVX=2` | All | 0 |
| Drawn anew for each batch | Default; `-XX:MaxVectorSize=32` | All | 0 |
| The process's own choice: vector, from part way | Default | All | 0 |
| The process's own choice: plain throughout | `-XX:UseAVX=0`; `-XX:UseAVX=1`; `-XX:MaxVectorSize=16` | All | 0 |
| Vector, forced where it is only emulated | `-XX:UseAVX=0`; `-XX:MaxVectorSize=16`; C1 alone | 454,183 | 0 |

The JVM's log showed both vector loops compiled by C2 in each run that used them, but for the last. The comparison did notice
four planted bugs. No ARM processor was tried.

### Planted bugs

47 bugs were planted one at a time, and the tests of the scanner, the vectors, the reader's values, the digests and the stored
formats were run. (The end-to-end tests were not.) One was a no-op, as a control. Another cannot change any result: `spread`
need not forget a survey, since none is ever current there. Of the other 45, these went unseen:

| Bugs | Why |
|---|---|
| The ninth byte ignored, if a batch has mixed lengths and nine is the longest. **A false pass.** | Each length was tried alone, or beside much longer ones. |
| `oneValue` blind to the second word, the length or the tail (4); misplaced flags not filled in; wrong lengths after `gather` (2) | Random values never nearly agree, and most files had one row or thousands. |
| Sums not cleared for the vector kernel | That kernel only ever had a fresh `RowHash`, and never read a file. |
| Other buckets or fingerprints than the release's (4) | No test held their values for such keys. |

`ScanPropertyTest` now fills small files with values that only just differ, draws a kernel for each batch, and holds each row
equal to the reference and to the same row read alone. `RowScannerTest` holds buckets and fingerprints that the release's jar gave.

### Is it a published construction?

In its structure, yes; the first review overlooked two names. `AES_outer(AES_inner(S_0) xor S_1)` is exactly FCBC on two whole
blocks, and a PRF of a universal hash is the textbook PRF(UHF) composition. The stand-in follows the 1999 UMAC, which also gives
the NH of each piece to HMAC, though with a nonce.

Two things remain ours:

- **That two passes of NH are universal over rows.** A short value leaves its later pairs out, which is not the same as padding it
  with zeros. So NH's theorem for equal lengths does not apply as it stands, and steps 2 and 3 are needed.
- **The bound.** For d rows that differ, PRF(UHF) costs d²/2 × 2 × 2^-128, and FCBC 2.5 × (2d)² × 2^-128. At d = 4 × 10^12 that is
  2^-40.8. Even one bucket of each shard, with rows spread perfectly evenly, gives only 2^-72. The required 2^-80 therefore
  rests on steps 4 to 6.

All six steps were derived again, with the same results: ε is three terms of 2^-128, counter mode costs a factor of 1 + 2^-93, and
the target's bound is 2^-84.55.

None of the papers was read in full. The abstracts of Black and Rogaway, Clarke and others, and Dai and Krovetz were. Boneh and
Shoup's section and bound, FCBC's definition and bound, and NH's theorem were checked against other people's summaries. The
1999 UMAC's use of HMAC and MSet-Add-Hash's nonce are from memory. No figure in the proof depends on any of them.

## Since the release `1098d63`

Model-reviewed at `62ce9e4`. The encoding, the hash and the bound have not changed. In `row`, `format`, `job` and `scan` the only
difference is that `NhKernels` no longer reads a property by which the build's training run skipped the vector kernel. The labels, key
offsets, block count and bucket rule in [docs/encoding.md](../docs/encoding.md) were compared with the code once more, and agree.
