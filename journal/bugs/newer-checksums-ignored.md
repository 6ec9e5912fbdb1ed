# Five of Amazon's ten checksums were ignored

**Found by** the tester of the stores (a model).

**How it showed.** A misread bit passed in an object that was stored with SHA-512.

**Cause.** The list of algorithms was older than the SDK.

**Fix.** It has all ten, and a test holds it to the SDK's own constants. An unknown one counts as none, so the file is read twice.

**Test.** `everyChecksumThatTheSdkKnowsIsChecked` in `AmazonTest`, and known check values of each.
