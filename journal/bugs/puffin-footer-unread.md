# An audit passed a damaged Puffin footer

**Found by** a tester (a model), on the real programs.

**How it showed.** One bit flipped in a data file's name in the footer. A full audit passed without a remark, while pyiceberg returned the deleted rows.

**Cause.** Like Spark, the reader went straight to a vector's bytes. pyiceberg goes by the footer. Nor did anything read the first byte of Delta's file of vectors.

**Fix.** `PuffinFiles` reads each live Puffin file whole, with Iceberg's library, and holds its footer to the manifests. Damage there is a flaw for pyiceberg, so a gate refuses and an audit remarks. Delta's first byte is tested too.

**Cost.** One more read of each Puffin file, and one of a byte for each Delta vector. A table whose delete files outgrow the index repeats the former for each part.

**Test.** `IcebergTrapsTest.aPuffinFileMustBeReadableByItsFooter` and `DeltaReadingsTest.aFileOfVectorsMustBeginWithItsVersion`.
