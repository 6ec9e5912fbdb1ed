# Telling a torn write from a lost void

A crash leaves half an entry at the end of a file, and so does a truncation that removes a void. Checksums on the entries
cannot tell the two apart. The options were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| Checksummed entries alone | A file cut at an entry's boundary is a valid older log. |
| Rewrite the whole state on each commit | Simple, but the state reaches 150 MB. |
| One Ratis node | It has the same blind spot, and every command would pay for starting it. |
| A head with two alternating slots | Damage to the newer slot silently selects the older one. |
| **A head with one slot, giving the acknowledged length** | A second flush for each batch. Anything short of that length is damage; anything broken beyond it is a torn write. |

The head has 40 bytes and is overwritten in place, which assumes that a disk writes one sector whole. If it does not, the
folder is refused, never misread.

Whole entries beyond the head count too, so an old copy of the head hides nothing. A reader flushes the file before it
shows such entries, or a power loss could take back what `status` had printed.

`LocalLogTest` flips a bit in every byte of both files, and cuts each at every length. An old copy of the whole folder
cannot be detected from inside it.

## The witness in detail

A rollback is known by a *witness*, a few small files for each state in `~/.local/state/shardproof/witness/`, or below
`XDG_STATE_HOME`. It holds the log's length, is written before each answer, and follows a state that is moved. It shows nothing if it was
rolled back too, as with a whole virtual machine, or cannot be written, so keep it on another volume than the state. The state lists the witnesses of the last eight accounts that have used it,
and each command reads and writes all of them that it can reach. So where containers or machines share a state, give them one `XDG_STATE_HOME` too.
A backup from before version 0.6.0 that is put back as a copy is known only at a path where 0.6.0 has used the state.
