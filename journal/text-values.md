# Values stored as text

## `jsonb`

Jackson's parser made a Java string of each token, which we checked and encoded again. An earlier trial that skipped the string for ASCII
tokens had gained nothing. `JsonText` now reads the bytes itself, finds a string's end eight bytes at a time, and copies it once. An
object of eight members took 2,650 ns, and takes 660 (separate runs, on a busy machine).

A fast path with Jackson behind it would have been two parsers. So Jackson moved to the tests, where `JsonTextTest` holds both equal on
sound and damaged texts, and at the limits. Two million texts agreed.

Sorting members is now a quarter of the time. PostgreSQL prints them by length and then by bytes, which is our order, so a map that is in
order is left alone. Keys that share their first bytes, such as `created_at` and `created_by`, used to go to a sort of boxed integers.

## UUIDs and decimals

In a cold run of `invoices`, converting values took 7.2 of 64 CPU seconds: decimals 3.0, UUIDs 2.2 and timestamps 1.3.

| Attempt | Result |
|---|---|
| Trailing zeros stripped without a branch, by modular inverses (`e83305a`) | **Worse:** 77 ns a row on `columns`, against 35. The mispredictions had cost less than the instructions. Removed. |
| A loop that touches each text first, so that cache misses overlap (`f21c71f`) | Within the noise. Removed. |
| **One loop fetches words, and short loops over `long[]` do the arithmetic** | 4.5 CPU s: decimals 1.8, UUIDs 0.9. SHA-256 took 2.9 in both profiles, but inflating 11.2 and 9.0, so some of the gain may be noise. |

C2 vectorises those loops itself, so they need neither the Vector API nor a trial. In a warm race of the whole reader the gain was only
20 ns of 450 a row, since over half is inflating. Fetching decimals still takes 1.3 s. Three forms of that loop were equally slow, so we
blame cache misses in the dictionary.

Timestamps stay scalar: in batches they might save 1% of that table. One that ends in `+00:00`, as Python prints it, missed the short
way, and fell from 75 to 24 ns.
