# A login was sent to a MariaDB whose certificate was not trusted

**Found by** a tester (a model), as a lead.

**How it showed.** With a wrong password and an untrusted certificate, the answer was that access is denied. So the server had received the password's scramble.

**Cause.** Without a file of authorities, the driver puts off its verdict on a MariaDB's certificate until after the login.

**Fix.** It is always given authorities, by default Java's.

**Cost.** A self-signed certificate always needs `sslrootcert`.

**Test.** `DatabaseContract#noLoginIsSentToAServerThatIsNotTrusted`, `MysqlTest#aCertificateThatJavaTrustsNeedsNoFileOfItsOwn`
