# A quoted heading shifted a count file's columns

**Found by** the tester of the clients and connectors (a model).

**How it showed.** Under the heading `shard,"size, GB",rows,rows exported`, the last column was read as `rows`. A short export was VERIFIED, and a DELETE licensed.

**Cause.** The header was cut at each delimiter, while the rows went through the CSV parser.

**Fix.** The parser reads the header too, for count files and shard maps alike, also where a heading spans lines.

**Cost.** None.

**Test.** `CountsFileTest.aQuotedHeadingIsOneColumn`.
