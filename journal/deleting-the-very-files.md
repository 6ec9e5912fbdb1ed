# The guarded deletion takes only the very files that were released

Written for 0.9.0.

## The problem

`scripts/delete-released` compared a file's path and SHA-256. An archive that is a plain copy has the same bytes, so anything that
made the source's path lead there had the script delete the only copy. A tester (a model) showed it with a link that was left for
old readers, and a second run of the script: all three archive files went, and the script exited with 0.

The same script did not scale on S3. Each batch of 1,000 keys listed the whole prefix that its first and last key share, which
for a batch that spans two shards is every shard's export. Its batches also ran one after another.

## What tells the source from the archive

I went through the ways in which the source's path can lead to the archive, and held each option against them.

| Fact that the script checks | What it lets through |
|---|---|
| No link in the path | A bind mount, and an archive that is renamed to the source's name. It also refuses a source that always lay behind a link. |
| The inode and birth time of the source's folder, which was the first plan | A link to a single file or an inner folder. Also a source that is moved into the archive as a repair, with a link left behind, since that is still the same folder. |
| The file's inode and change time, which the manifest already has | An archive made of hard links, and that repair, since moving a folder changes none of its files. |
| The file does not lie in the job's archive | An archive that has been renamed |
| The file's inode and change time, and its own folder's device, inode and path within the file system | None of these |

I chose the last. The path within the file system is the mount's root and the rest of the real path, so no link or mount changes it,
and every move does. The device tells a mounted clone of a volume from its original. The change time is needed beside the inode,
because a deleted file's number is given out again, and because a hard link can be put back.

The script enters each folder, checks it, and names its files relative to it. A link that appears during the deletion therefore leads
nowhere. After hashing a file it asks the kernel once more where the folder is, which shows a move.

**The folder's fact comes from the client,** because a worker's device numbers mean nothing on the machine that deletes, and because a
fact for each folder would grow with the input and pass through the leader. So a list of local files now holds only on the machine that
ran `release`. A list without the facts, such as one of 0.8.0, deletes nothing. A release can be repeated, so this costs one command.

**A trap:** deleting one name of a file changes the time of its other names. Names of one file therefore go into one batch, and the script
takes the new time from the descriptor that it still holds.

## Listing and deleting on S3

| Option | Why not |
|---|---|
| No listing on Amazon, which honours the ETag as a condition | It leaves other stores as slow as before, and needs a second path that no test here can run. |
| One listing for each folder | A start of the AWS CLI costs most of a second, and a source can have one file in each folder. |
| List from the first key until the last has passed | SeaweedFS does not list in the order of bytes, so sound files would be taken for absent. |

The script asks for one page at a time. It starts just before the first key that it has not seen, and asks by name for a key that such a page lacks.
So the order of a store can cost requests, but changes no result.

Sixteen lanes take the batches in turn. Before each request, and each local deletion, a lane checks that no other has stopped and that
the script has not been killed.

## A write between the listing and the deletion

Under `unique: false`, equal bytes that are written again are late rows, and have the released ETag. Amazon's, and IBM's for Ceph, are the manuals that we read.

| Option | Outcome |
|---|---|
| The ETag as a condition | It stays, and stops other bytes wherever the store honours it. |
| The time as a condition | Amazon documents it only for directory buckets, and Ceph documents it too. The script sends it, and if a store rejects the request, lists the rest again and deletes without it. No server here honours it, so only a stand-in for the CLI tests it. |
| Delete the released version by its id | It is atomic, but deletes for good, which takes away the undo that versioning gives. It also uncovers any older version, and Object Lock refuses it. |
| **Delete as before, then list the versions** | A marker that hides any but the released version is removed again, and the script stops. This closes the gap in every bucket with versioning, on MinIO too. It costs one more listing for each page. |
| Copy the object onto itself first, to give it an ETag of its own | The copy can overwrite the late write just as the deletion can. |
| **Delete each page as soon as it is listed** | A batch used to be deleted after its last page, and each page costs a start of the AWS CLI. The gap is now one such start. |

Without versioning or the time as a condition, the late write and its deletion leave the bucket as the deletion alone would, and every answer is the same.

## What a tester measured

A tester (a model) timed the script of 0.8.0, the first one with lanes, and today's. The S3 mock took 50 ms for a request, and a second more for a batch's deletion.
Each figure is one run on eight cores of an overloaded machine, so only the large differences count.

| Files | 0.8.0 | First lanes | Today |
|---|---|---|---|
| S3, 10 shards of 2,000, beside 40 other shards | 79 s, 40 pages | 14 s, 20 pages | 15 s, 20 pages |
| S3, 50 shards of 4 | 4.3 s, 1 page | **55 s, 50 pages** | 4.6 s, 1 page |
| Disk, 2,000 of 4 KiB | 35 s | 7.6 s | 5.4 s |
| Disk, 64 of 32 MiB | 17 s | **19 s** | 4.5 s |

The first lanes had two wrong guesses. They kept each page within one shard, which cost a start of the AWS CLI for every shard, all in one lane. That limit was needless: a page
has at most 1,000 keys whatever its prefix, and its start already skips what lies between. They also dealt local files by the hundred, so a few large files all went to one lane.
Each lane now gets an equal share.

The tester also tried these on real releases:

| Trial | Result |
|---|---|
| `TERM`, `INT`, `HUP` or `KILL` in mid-run | Every lane ended, and a repeated release and deletion finished. After `KILL`, one more file went, and the temporary folder stayed. |
| A remount with another device number | The script stopped, and a repeated release gave a list that worked. |
| Bind mounts, one of which hid another, and names with blanks, line breaks and backslashes | All files were deleted. |
| `chmod` of a whole source | The script stopped. `verify` and a new release finished it. |
| `chmod` of a half-deleted source | The shard was refused until the files that were left had been moved away, as its reason says. |

## What is left

A write between the last look and the deletion is still lost on a disk, and on MinIO without versioning. Other buckets without versioning lose it only if its bytes are equal. A script that is killed between a deletion and its look at the versions leaves a late version hidden [until it runs again on the same list](bugs/late-version-stays-hidden.md). Shards that lie more than a page apart cost a request each, and those of one batch are listed in turn. The script holds the list of local files in memory.

The tests are `SwappedSourceTest` and `GuardedDeletionTest`.
