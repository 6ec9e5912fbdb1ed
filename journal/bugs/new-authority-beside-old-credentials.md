# `credentials init` made a new authority beside old credentials

**Found by** a model, as a tester.

**How it showed.** With `authority/` moved offline, as the manual advises, a second `credentials init` exited with 0. It listed the old credentials, which the new authority did not match.

**Cause.** The command looked only for the authority, and then made whichever credentials were missing.

**Fix.** It refuses if any folder that it would make exists.

**Cost.** None.

**Test.** `CredentialsCommandTest.noNewAuthorityIsMadeBesideTheCredentialsOfOneThatIsKeptOffline`.
