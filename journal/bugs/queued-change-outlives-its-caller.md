# A change of the members outlived its caller

**Found by** a reviewer's reading and then a tester (both models).

**How it showed.** `members remove` waited behind an addition. Its operator pressed Ctrl-C, or her credential was revoked and answered 401. Up to 30 s later the node was removed for good.

**Cause.** Only the caller's name reached `MemberChanges`, whose queue belongs to the term. A revocation closes the leader's service, and not the term.

**Fix.** A change carries its `Caller`, who counts as gone once revoked. It asks when its turn comes, while it waits for a newcomer, and just before it publishes its roster. So an abandoned addition also stops holding up the queue. A change whose roster is published goes on, since `members list` shows it and undoing it would be a second change.

**Test.** `MembersTest.aChangeWhoseCallerLeavesWhileItWaitsIsNotMade`. The revocation itself was tried on a real cluster, before and after.
