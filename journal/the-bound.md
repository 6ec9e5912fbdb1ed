# The proof of the bound

[The manual](../docs/encoding.md#the-bound) specifies the hash, and states the claim with its assumptions. For N rows on both sides together and s shards, the chance that
any shard whose rows differ has equal digests is at most 3.01 × N × 2^-128 + s / (2^128 − N).

## What is published, and what is ours

| Part | Published as | Particular to this hash |
|---|---|---|
| Universal hash, then a PRF | PRF(UHF) composition (Boneh and Shoup, *A Graduate Course in Applied Cryptography*, section 7.3) | Nothing |
| The universal hash | NH, from UMAC (Black, Halevi, Krawczyk, Krovetz and Rogaway, 1999), over 64-bit words as in [VMAC](https://eprint.iacr.org/2007/338), twice with independent keys | NH's theorem is for messages of one length. Here each column has its own key words and begins with its length, and a long value has a stand-in. |
| The PRF | FCBC on two blocks: CBC-MAC with a separate key for the last block ([Black and Rogaway, 2000](https://www.cs.ucdavis.edu/~rogaway/papers/3k.html)) | Nothing |
| The [digest](../docs/encoding.md#digest) | A count and a sum of a PRF's values, as in MSet-Add-Hash ([Clarke and others, 2003](http://publications.csail.mit.edu/lcs/specpub.php?id=1682)) | It has no nonce. The sums stay secret instead. |

The published theorems give only 2^-41, because they allow for a collision between any two rows. The proof below needs to exclude
only collisions with one row of each shard.

## The steps

Under those assumptions, the labels' keys are independent and uniform. The steps take the words of K to be so too, though counter mode never
repeats a block. With the 258,256 blocks of 1,000 columns, that raises any chance by a factor of less than 1 + 2^-92,
which the 3.01 covers.

1. *One pair.* Take pairs (x, y) ≠ (x′, y′), and any number d. Say x ≠ x′ (the other case is alike), and fix the key word
   that is added to x. At most one of the 2^64 values of the other key word makes the two products differ by d modulo
   2^128. This is NH's known property, and a test tries every case of it with 4-bit words.
2. *One row.* Two different rows differ in some column. If tag or length differ there, the messages' first pairs differ.
   If not, the messages have one length, and some pair differs. That pair's key words occur in no other term. So whatever
   the other terms are, S_p is equal for both rows with a chance of at most 2^-64, and both sums with at most 2^-128.
3. *Long values.* Step 2 fails only if different payloads of one length get the same stand-in. Some piece differs, so the
   inputs to HMAC are equal with a chance of at most 2^-128, by step 1 and under key words of their own. Different inputs
   give equal outputs with a chance of 2^-256. The payload's length does not enter.
4. *The cipher's input.* If two rows have the same S_0 and differ in S_1, their inputs to the outer AES differ. If they differ
   in S_0, the inputs are equal with a chance of at most 1 / (2^128 − 1). With steps 2 and 3, two different rows give the
   outer AES the same input with a chance of ε < 3.01 × 2^-128.
5. *One shard.* If the sides differ, they differ in some bucket. Unequal counts are seen for certain. With equal counts and
   unique source keys, some source row r of that bucket is not in the archive. If the bucket has n rows on both sides together, r
   shares its input with another of them with a chance of at most n × ε. If it does not, its hash occurs exactly once in the
   difference of the two sums, and is uniform over at least 2^128 − n values given all the others. One value makes the
   difference zero.
6. *The job.* Add step 5 over one such bucket for each shard. Their n add up to at most N.

Under `unique: false`, step 5 has only a row r whose copies differ by some d, with 0 < |d| ≤ n/2. If 2^k is the greatest power of two in d, then 2^k values of r's hash make
the difference zero, and 2^k ≤ n/2. So the last term of the claim becomes (N/2) / (2^128 − N), and the whole is under 3.52 × N × 2^-128.

A scan that takes over an earlier one subtracts the digests of the files that have gone. That arithmetic is exact, so the bound is unchanged.
