# An API check without a certificate skipped the guards

**Found by** the tester of clients, access and stress (a model).

**How it showed.** It passed an archive that expires, and `forget` then removed the job.

**Cause.** Such a claim was taken for a mere fetch, but answered like a pass.

**Fix.** Every check is whole, unless the request sets `certificateOnly`.

**Cost.** A program that only fetches certificates this way must set the flag, or its job counts as checked.

**Test.** `OnlyCopiesTest#aCheckWithoutACertificateIsAWholeCheck`
