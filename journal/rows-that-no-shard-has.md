# Unmapped tenants, other months' folders, and `map`

## `unmapped: ignore`

A live archive gains tenants before the map does, and one such row refused every shard.

**The trap.** A live verdict is bound to the files that hold its shard's rows, and a new entry of the map voids nothing. If a file holds both a shard's rows and an ignored tenant's, and the map then gives
that tenant to this shard, the files are the same. The VERIFIED would have stood over extra keys. Under this setting, a file's number of compared rows is therefore part of what binds it.
That also voids the other shards of that file, whose manifests state the old number.

**What is read again.** Putting the map's hash into every scan's id was simplest, but each new tenant would then rewrite every summary of the archive. Only a scan that ignored rows is kept under the map's hash.
Its successor inherits each file whose ignored values the map still lacks. A file's record names up to 1,000 of them, and a file with more is read again.

## A spelled-out folder

Files under another `month=` could have been passed over, like `_SUCCESS`. They would then be in the manifest, and a write to February would void January. So the listing drops them.
`month=1` and `month=%301` beside `month=01` are refused, since query engines read them as the same month.

The first version broke erasures, which assumed that any job sees its whole archive. One month counted only its own rows, and closed the erasure for the others.

## `map`

It runs in the client and reads one column, because the job cannot reach a service before its map exists. That is slow for 100 million files, where the database's own list of tenants is the better source.
It needs no care against misreads: `verify` holds each row to the map.

A tester found that it overwrote any file named by `--out`, and refused a tenant whose rows outside the range lay in another shard. Such rows now add a value only if nothing contradicts them.
