# Engines guessed a folder's text to be a number

**Found by** a tester who followed up the leads (a model).

**How it showed.** With the folder `zip=00501` the shard was VERIFIED, and Polars read 501.

**Cause.** A folder has no type. Every writer names it so for the text `00501`, and engines guess unless they are given the type.

**Fix.** A text that only a folder holds is refused as `read-back` if a guess would change it. We had first left it, since a catalog, `hive_schema` in Polars or `hive_types` in DuckDB reads it exactly. No file shows whether readers use those, so the job can state it with `assume: [typed-folders]`, which its certificates repeat.

We did not exempt a folder whose siblings are plain text, although engines then guess text for all. A reader of that one folder still guesses a number.

**Cost.** A sound layout such as `month=01`, with `month` as a `string`, needs that line. Adding it reads the archive again.

**Test.** `GuessedFolderTypesTest`.
