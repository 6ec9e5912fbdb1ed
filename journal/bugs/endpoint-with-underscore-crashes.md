# An endpoint such as `http://minio_1:9000` crashed

**Found by** the tester of the stores (a model).

**How it showed.** `plan` exited with 4, and `verify` blamed the files.

**Cause.** The pattern admitted addresses in which `URI` finds no host.

**Fix.** The endpoint, and a redirect's location, must parse as a server's address. Otherwise the message names the setting.

**Test.** `anEndpointThatNoRequestCanNameIsAWrongSetting` in `S3SettingsTest`.
