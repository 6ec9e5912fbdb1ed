# A source's folder `region=eu/` was ignored

**Found by** a trial as a new user would make it (a model).

**How it showed.** An archive without the column `region` was VERIFIED and released against an export that was partitioned by it.

**Cause.** Only the archive's paths were searched for folders `name=value`.

**Fix.** `FolderValues` reads both sides. In a source, such a folder gives a listed column its value, under the rules for text. It is a `columns-differ` fault if the job does not list the column, or a row contradicts it. The job leaves it out under `uncompared`, or by spelling it out in the pattern, as with `shard={shard}` or a dated top folder, which the certificate records. `init` drafts these columns, and warns of them.

**Wrong turns.** Treating every folder of the path as a column would refuse `shard=0` and each dated export. When `init` chose the pattern anew after adding the columns, it took `day=3` for the shard, since that column fitted its own folder.

**Cost.** Jobs with folders such as `batch=1/` are refused until they list them under `source.uncompared`.

**Test.** `SourceFolderColumnsTest`. Two cases of `InitAndPlanTest` have the folders `batch=` and `day=`; they now expect the refusal, and then follow its advice.
