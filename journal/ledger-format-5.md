# Ledger format 5

| It adds | Because |
|---|---|
| To a shard's trail, the last listing that has every file of a VERIFIED | An audit must tell a source that has grown from one that was replaced, and any leader must give its result. |
| To a release from a bundle, the digest of the rows that were certified after it | A restored ledger has no permits, and would pass their loss. |
| To the entry of a release, the other jobs' lists that stand | Only workers can tell a copy of an archive from another table, and the ledger voids whatever is not named. |
| To a confirmation, the objection that the VERIFIED now names, if any | The end of an objection [must void nothing](bugs/ended-objection-voids.md). |

Three rules change for entries of this format. Another job's misplaced rows add advice to a list of `extra` keys, and its release adds advice to a list of `altered`
keys, where both used to void it. A refused restore records that the ledger lacks a release. Entries of format 4 replay as before.

## Options that lost

- **Passing a shard on a certificate's digest.** A VERIFIED without a source or a release would be a second way to the gate. That digest only refuses.
- **Recording the loss of a later wave as a verdict.** A VERIFIED that format 4 recorded would have kept passing. The refusal is worked out when the shard is shown.
- **Holding changed sources against their manifests at every listing.** Only an audit needs the answer.
