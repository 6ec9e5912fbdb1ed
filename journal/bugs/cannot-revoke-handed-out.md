# A credential whose folder had gone to its holder could not be revoked

**Found by** the tester of clients, access and stress (a model).

**How it showed.** `revoke` exited with 2, and the token went on working.

**Cause.** The folder's presence was the only record of an issued name.

**Fix.** `authority/issued` records each name before its folder appears. `revoke` also prints the authority's own list, since with the control nodes' folders gone it printed nothing to copy. `--unrecorded` is for names from before the record.

**Wrong turns.** Revoking any unknown name in silence would let a misspelt name exit with 0 while the real credential lives.

**Cost.** None.

**Test.** `CredentialsCommandTest`.
