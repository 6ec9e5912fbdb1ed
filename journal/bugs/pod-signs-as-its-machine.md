# A pod signed as its machine

**Found by** a tester (a model), as `pod_keeps_another_identity`. This was during the work on 0.9.0.

A pod's role went through the SDK's default chain, which skips a provider that fails and remembers the next that works. After three throttled STS calls, the process had
the machine's role for good, since `AccessDenied` renews nothing. A profile's helper had been taken out of the chain for this reason, but no other source.

The chain is gone. `S3Settings` picks the first source that is set up, in the chain's order, and `Credentials` waits for that one. Only a node that starts with no source at all
looks again, so that it finds keys which are written later. Java's system properties no longer give keys, which the manual never promised. `IdentityTest` plays all three services.
