# A lease against recoveries

## The problem

A recovery begins a new epoch without the old majority's consent. If the old nodes run on, Raft tells them nothing, and only the new epoch's marks in the work store stop them.
Cut off from that store, two old nodes went on reporting VERIFIED. Three even passed the gate and signed a release, since an entry that every node holds needs no mark.
[The earlier argument](marks-that-cannot-mislead.md#what-cannot-be-closed), that old nodes can record nothing, had assumed that one of them is absent.

## The options

| Option | Outcome |
|---|---|
| Every commit waits for a mark. | It puts a write to the store into every task's path, and stops no read. A store also takes an old epoch's mark without complaint. |
| Every request reads the marks. | It needs no clock, but costs a listing and up to six fetches for each `status`, and a store's outage silences the cluster. |
| Every request needs a lease that only the store renews. | It would stop all old nodes. But a store's outage of six seconds would silence a whole, healthy cluster, and end every waiting `verify`. That is one ordinary fault, whereas the case that it closes takes three running nodes declared lost, and a cut. |
| **An answer needs a lease that the store or all nodes renew. A deletion needs a new reading.** | Built. |

The first two were weighed on paper. The third was later built, by dropping the renewal by all nodes, and taken back.
It did silence a whole old cluster. But a healthy one without its store then answered no `status` either, and a client that waited for its run ended with an error, where the manual promises ten minutes' patience.

No rule can give both. Old nodes that reach neither the store nor a recovered node receive just the messages that a healthy cluster receives during an outage of its store, and the recovery cannot tell them from dead ones. Whatever they do in one case, they do in the other.
We kept the answers, since the other case takes an operator who declares every running node lost, and permits no deletion even then.

## The rule

A new epoch's first leader waits until its mark is in the store, and then for seven seconds, before it records the recovery. A later leader finds that record, and need not wait.
A lease lasts six seconds from the *beginning* of a reading, and nodes read the marks every five seconds anyway. If the lease has run out, the request makes a reading of its own, so a slow store delays an answer but does not prevent it.

`check`, `release`, `erase`, `withdraw` and `retire` take a new reading before their work and another before their reply. They thus trust neither a clock, which stands still in a suspended machine, nor the other nodes.
A reading counts only if it shows the node's own presence in a store that a majority shares, since a lost mount lists as an empty folder, with no later epoch in it.
A leader that alone cannot read the store hands over to a node that can.

## The model

`model/lease.pml` is separate from the model of admission, which has no time and no recoveries. No rule of that model changed, since the new rules only withhold answers and floors.

| Variant | States | Result |
|---|---|---|
| The rule, for answers and deletions | 325,926 | Holds |
| Deletions, with all old nodes running and a clock that may stop | 388,593 | Holds |
| `NO_WAIT`: the recovery does not wait | 169,243 | Fails |
| `FROM_END`: a lease runs from the end of a reading | 159,843 | Fails |
| `LEASED_GATE`: a lease permits a deletion, with all old nodes or a stopped clock | 120,610 and 227,472 | Fails |

## What stays

If every old node runs on, cut off from the store, they still answer reads and run `verify`. `OpenSilencesTest` shows it.
Old nodes with a work store of their own, such as the original of a copied store, cannot learn of a recovery at all, and even pass the gate. They are then a whole cluster, and see just what they saw before.
