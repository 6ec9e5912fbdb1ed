# pyiceberg read a renamed inner field as NULL

**Found by** a tester (a model), on the real programs.

**How it showed.** A struct's field within two lists was renamed. The source was released, and pyiceberg read NULL. A dropped and added field showed its old values.

**Cause.** pyiceberg casts such a column by its stored names, and nothing compared those.

**Fix.** Below a list or map whose values are no structs, each field must be the same by its name as by its id.

**Test.** `EnginesReadBackTest`, on the histories `*_field_in_*`.
