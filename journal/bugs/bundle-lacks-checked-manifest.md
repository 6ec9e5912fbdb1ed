# A bundle left out the manifests of checks and certificates

**Found by** a tester of 0.7.0 (a model).

**How it showed.** After a restore, another job's gate refused for a lost manifest, and advised copying it from the bundle, which lacked it.

**Cause.** The bundle had its own list of the evidence that it needs, and that list was shorter than the one by which the work store keeps evidence.

**Fix.** Both use `EvidenceNames`. `bundle` and `restore` warn of any covered manifest or volume of acts that is missing. A restore that conflicts now uploads the evidence too, since it adds the obligations.

**Cost.** Bundles are larger by the source manifests of checks, certificates and heirs.

**Test.** `CompleteBundleTest`.
