# A name in Latin-1 was called a symbolic link

**Found by** a model that tested 0.7.0 through its commands.

**How it showed.** A regular file whose name is not UTF-8 was refused as "a symbolic link or another special file".

**Cause.** The listing marks both as not regular, and the refusal had one text for them.

**Fix.** `StoredFile.irregularity` gives the cause, and says to rename the file.

**Cost.** None.

**Test.** `TrueCausesTest.aNameInLatin1IsNoLink`.
