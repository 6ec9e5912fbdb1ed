# `erase --match` dropped a column without a heading

**Found by** a tester of erasures (a model).

**How it showed.** pandas wrote the tenants as an unnamed index. The line `2,0` under `,rev` freed revision 0 of every tenant.

**Cause.** Any unnamed column was taken for a data frame's line numbers.

**Fix.** A value in an unnamed column is refused. We considered passing over a column that counts 0, 1, 2, but tenants are numbered like that too.

**Cost.** pandas needs `index=False`.

**Test.** `MatchFileTest`.
