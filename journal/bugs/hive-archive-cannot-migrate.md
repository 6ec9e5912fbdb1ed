# An archive whose folders had another name than their column could not be migrated

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job read `workspace={workspace_id}/` folders by `source.names` and was VERIFIED, but got no certificate.

**Cause.** `ChainRule` sought the column only under its name in the archive's files, which did not hold it.

**Fix.** It is also known by the name of its folders, unless the job reads another of the archive's columns under that name.

**Cost.** None.

**Test.** `ChainRuleTest.orByTheFoldersName`
