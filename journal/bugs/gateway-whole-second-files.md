# A gateway was missed if its files had come by `tar`

**Found by** the tester of clients and connectors (a model).

**How it showed.** `rclone serve s3`, with its cache on, served the archive's folder as the source. `release` printed the archive's own files.

**Cause.** A file with a whole time and a later time of change was taken for a download that had been given its object's time. An unpacked file looks the same.

**Fix.** That excuse holds only for a store that is known to keep its objects itself: Amazon's by its address, MinIO and SeaweedFS.

**Wrong turns.** The header `Server: AmazonS3` proves nothing, since rclone sends it too.

**Cost.** A download from any other store is refused as `sides-overlap` if its files were given their objects' times, until they are written anew. The gateway mode of MinIO, which ended in 2022, keeps the excuse.

**Test.** `ServedFolderTest.butFilesThatWereUnpackedIntoAServedFolderAreNot`
