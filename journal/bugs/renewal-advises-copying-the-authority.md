# `credentials renew` said to copy the authority's folder to a node

**Found by** the tester who followed the manual as a newcomer (a model).

**How it showed.** Its output gave the authority's folder, which holds the key that must stay off the nodes, the same advice as any other: "copy to its holder; a control node takes it at its next start". It listed revoked credentials too.

**Cause.** It listed every folder that it had changed.

**Fix.** It lists only those that are to be handed out.

**Test.** `CredentialsCommandTest.aRenewalHandsOutNeitherTheAuthorityNorWhatIsRevoked`.
