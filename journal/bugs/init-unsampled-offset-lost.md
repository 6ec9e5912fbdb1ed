# `init` drafts a type that loses what its sample does not show

**Found by** the second tester of the input (a model).

**How it showed.** Offsets began after the sampled rows. The draft said `timestamp`, and the job was VERIFIED and released. Late rows with `{1.10,007}` or `12.0` passed alike.

**Cause.** `TextValues` judges only the sample, and the reader takes every spelling.

**Fix.** Text is drafted as a `timestamp`, `time`, `decimal` or `float`, in an array too, only if RDS reports that type. Otherwise the type is a comment
for the operator to accept. The same holds if only some of the source's files hold text. A `uuid`, `date` or `bool` is still drafted, because its
spellings hold no digit, zero or offset beyond the value, and `modulo` needs the type `uuid`.

**Cost.** Such a draft needs one more edit before it passes.

**Test.** `ExactValuesTest.noDraftPassesWhatAnUnsampledRowLoses` and `initKeepsTheTextOfOneFileThoughAnotherHasAType`.
