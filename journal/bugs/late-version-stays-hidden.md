# A late version stayed hidden if its deletion had no answer

**Found by** the script's author and a tester (both models). No release looked for late versions.

**How it showed.** `delete-released` was killed just after a deletion that had hidden three late versions. A second run left them hidden, on MinIO and on SeaweedFS.
By reading, the same followed a lost answer, and a request that the AWS CLI sent twice, which leaves two markers.

**Cause.** The script knew a marker only from the answer to its deletion.

**Fix.** It takes the markers from the listing of versions, and removes all that lie above a version which is later than the released one. Whenever it stops, it looks at the versions of its whole list, so a second run mends a killed one.
A journal of pending deletions would have done that too, but needs a place that outlasts the script, and does not help with a repeated request.

**Cost.** A stop costs one more listing of the list's objects. A stale list also brings back a later file of the same name that somebody has deleted on purpose. The script names each such file.

**Test.** `GuardedDeletionTest.aLateVersionComesBackWithoutTheDeletionsAnswer`.
