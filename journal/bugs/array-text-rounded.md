# Numbers in an array's text were rounded to doubles

**Found by** a trial as a new user would make it (a model).

**How it showed.** `{9007199254740993}` as `list<float>` was VERIFIED against the double 9007199254740992, and `init` drafted that job.

**Cause.** A scalar's text is refused as a `float`, but elements went straight to `NumberText.parseFloat`, which took the nearest double.

**Fix.** `parseFloat` takes only text that its double gives back: the exact value, or a form with no digit to spare. In an archive file the old value is still hashed under a deferred fault, now in nested columns too, so that earlier releases audit.

**Wrong turns.** Refusing all text as a float element, as for scalars, would leave no way to verify a `double precision[]`, which RDS exports only as text. Java's shortest form alone would refuse PostgreSQL's `9.999999999999999e+22` and `5e-324`.

**Cost.** Each element is checked with `BigDecimal` arithmetic (not timed). A `real[]` exported as `{0.1}` stays a MISMATCH against 32-bit floats, since the text stands for a double. Seventeen-digit text such as `0.10000000000000001` is refused, since it would equal `0.1`.

**Test.** `ExactValuesTest`, `FloatTextTest`.
