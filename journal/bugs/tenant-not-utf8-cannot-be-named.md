# A tenant that is not UTF-8 could not be named

**Found by** a model, as a developer, from a known issue.

**How it showed.** `--match` refused `caf\xe9` under an `:escaped` heading, although a report shows the tenant so.

**Cause.** A selection holds its values as text.

**Fix.** It spells such a byte as a lone surrogate, which no text has. A list of escaped columns would have changed the request, the stored selector and its check byte. A shard map still cannot name such a tenant.

**Cost.** None.

**Test.** `AcceptedTenantsTest.aTenantThatIsNotUtf8IsNamedAsAReportShowsIt`.
