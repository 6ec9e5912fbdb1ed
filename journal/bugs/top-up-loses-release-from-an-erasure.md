# A top-up lost hold of a release that an earlier erasure had shaped

**Found by** `RandomOperatorTest`, which I had not run before I committed [the fix](top-up-rests-on-unbegun-erasure.md) that caused it.

**How it showed.** A top-up was released during a begun redaction, which was then withdrawn. After a second top-up during a second erasure, its withdrawal and a compaction, the sound archive failed its audit.

**Cause.** The second top-up took a base that needed no erasure. That base did not stand in for the first top-up's release, which only a remainder led to.

**Fix.** Such a base is preferred only if it stands in for every obligation that has no more rows than it.

**Test.** "or was topped up during an earlier one" in `RandomOperatorTest`
