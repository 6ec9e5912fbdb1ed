# A password in an S3 endpoint reached the ledger

**Found by** a tester of 0.7.0's service (a model).

**How it showed.** `AWS_ENDPOINT_URL=http://user:PASSWORD@host` was refused, and `status` and `history` showed the whole text.

**Cause.** The refusal quoted the endpoint.

**Fix.** Every message that quotes a URL as it was typed takes it from `Urls.shown`, which leaves out the login and the parameters. It uses no URL parser, since these URLs are the ones that failed to parse. A password that is in a ledger already stays there, so the changelog says to change it.

**Cost.** None.

**Test.** `UrlsTest.noSecretIsShown` and `S3SettingsTest.aPasswordInAnEndpointIsNotRepeated`.
