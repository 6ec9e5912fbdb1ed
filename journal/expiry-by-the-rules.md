# An expiry rule that cost a request for each file

Any lifecycle rule that covered the archive made the gate send a HEAD for each file, even if the job's `keptUntil` accepted it. At Amazon's 5,500 requests a second, 22 million files would take 67 minutes.

On Amazon, the gate now takes a file's date from the rules and its listed time, if that date is not before `keptUntil`. It reports that date, and not "never", because released rows may be owed for longer than the job keeps them.

A file is still asked if a rule with tags covers it, since a lower bound would refuse sound archives. It is also asked if its date is too early, and on every other store, where an object can have a lifetime of its own.
The price is the one that uncovered files already pay: a rule that was lengthened minutes ago may still act by its old date. A gate of few files still asks each [for its encryption key](keys-and-replicas.md).
`RetentionTest` counts the requests on a mock. Nothing ran on Amazon.

A gate that permits a deletion [no longer takes this shortcut](one-question-for-each-file.md).
