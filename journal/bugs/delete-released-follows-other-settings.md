# `delete-released` deleted a mirror's files

**Found by** the tester who followed the manual as a newcomer (a model).

**How it showed.** The source was released at one S3 server. The script then ran in a shell whose AWS settings led to a mirror, with the same bucket, keys and ETags. It emptied the mirror.

**Cause.** `release` printed "Delete them only at" the certificate's places, but the list did not hold them.

**Fix.** Each line for S3 holds them as `at`. Before it deletes anything, the script has the AWS CLI sign a URL, which sends no request, and works out the place from it.

**Options.** Passing `--endpoint-url` from the list would need no comparison. It lost because it would send the shell's keys to another server, and a job can list several addresses of which only one is reachable.

**Wrong turn.** The first fix took any host under `amazonaws.com` for Amazon's S3. Its tester (a model) showed that a MinIO behind a load balancer has such a name. The script now has the service's own pattern.

**What remains.** The script cannot work out a machine's name, so it takes a loopback address for the same on every machine. A certificate that names no place for its source gives a list without this check.

**Test.** `GuardedDeletionTest.aMirrorKeepsItsFiles`, and `theScriptNamesAPlaceAsTheServiceDoes`.
