# SeaweedFS keeps files from its listing (narrowed, still open)

**Found by** reading its source (a model).

**How it showed.** Files in a folder `.uploads` or `*.versions` are never listed. Neither is a file behind 20,100 deleted keys in its folder.

**Cause.** Version 4.18 passes over both names at any depth, and reads only as many entries of a folder as the page has room for.

**Fix.** A source is refused if a listing that starts inside `.uploads/` shows a file. In a versioned bucket the versions are listed too, and a side is
refused if they show a file that the listing lacks twice.

Folders without a live file use up a page too. With a delimiter each of them is an entry of the answer, so `FolderWalk` lists every folder of a range by itself.
A file that it shows and the listing lacks refuses the side, if a second listing lacks it again and it still exists. The walk also finds a `.uploads` in a folder that has nothing else.

**Still open.** A folder `*.versions`. Both listings test for that ending before they apply a delimiter or descend, and print only the entries that carry a version's id.
The name never becomes a page's marker, since a page ends only on an entry that it prints. Only a request that names the folder enters it. On the real server, a bucket with
`p/abc.versions/x` and `p/b` and one with `p/b` alone gave equal answers to 2,266 requests: every kind of listing under six prefixes, five delimiters, five markers and three
page sizes, and HEAD and GET. A page's `IsTruncated` would betray such a folder after the last file, but so would every deleted key.

**Cost.** One request for each folder in each listing, and a second for each source folder. A range that gains a file meanwhile is listed twice. SeaweedFS walks from the top for each page of versions, so that listing's time grows with the square of the keys.

**Test.** `BlindSpotsTest`, and `listsOrNamesAFolderThatIsNamedLikeItsVersions` in `SeaweedFsStoreTest`, marked as expected to fail.
