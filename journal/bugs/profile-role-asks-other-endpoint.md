# A profile's role was asked of the process's endpoint

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Signed `AssumeRole` requests went to the store in `AWS_ENDPOINT_URL`, and the job never started.

**Cause.** The SDK's provider builds its STS client from the process's settings.

**Fix.** A side's profile with `role_arn`, `source_profile` and an endpoint gets a client for that endpoint. Roles from a web identity
or `credential_source`, and the inner roles of a chain, are still left to the SDK.

**Test.** `aProfilesRoleIsAskedOfItsOwnEndpoint` in `AmazonTest`.
