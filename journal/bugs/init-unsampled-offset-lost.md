# `init` drafts a type that loses what its sample does not show

**Found by** the second tester of the input (a model).

**How it showed.** Offsets began after the sampled rows. The draft said `timestamp`, and the job was VERIFIED and released. Late rows with `{1.10,007}` or `12.0` passed alike.

**Cause.** `TextValues` judges only the sample, and the reader takes every spelling.

**Fix.** Open. Draft `string`, and propose the archive's type in a comment. The changelog had claimed too much, and is corrected.

**Cost.** None.

**Test.** `scripts/known-bugs init_misses_later_offsets`, expected to fail.
