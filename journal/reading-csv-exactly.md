# Reading CSV exactly

## The problem

One reader serves `erase --match`, shard maps and count files. It was built to forgive spreadsheets, and each thing that it forgave could change a selection: it trimmed blanks, dropped
unnamed columns and titles, and took an empty cell for the empty text. A wrong selection frees another tenant's rows for good.

## The options

| Question | Chosen | Lost, and why |
|---|---|---|
| An unquoted text with blanks around it | Refused | Keeping the blanks, as RFC 4180 does. A hand-typed `1, bob` would then select nothing in silence, and a map that 0.7.0 had read would change its meaning. |
| A line above the header | Refused if it could be a row | Refusing every title, which spreadsheets often have. Reading it as a row, which would turn a title into a tenant. |
| Values as reports show them | The heading `COLUMN:escaped` | Unescaping always, which misreads a database's export. A flag of `erase`, which would part the file from its meaning. |
| Telling `""` from an empty cell, and `" a"` from ` a` | A splitter of our own, `CsvRecords` | Commons CSV, which does not say whether a cell was quoted. Two of its parsers in step, one of them trimming, would tell, but cannot share a pipe. It still writes all CSV. |

The same search found three more silent changes, which are now refused too. A text that ended in the delimiter lost it. A second header, from two joined files, selected a tenant
of that name. And `9007199254740992.0`, as pandas writes a column with a NULL, could be the rounded id of another tenant.

We then saved a match file in 66 ways and a count file in 42, as people and spreadsheets do. The reader changed no value in silence, and each refusal named its cause.

## What remains

A spreadsheet may have changed a value before it saved the file, as `007` to `7`. No reader can see that, so the manual asks for `--dry-run` first.
