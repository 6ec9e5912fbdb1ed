# Ledger format 4

Three kinds of bug had one root: an entry did not say enough about itself, and the ledger did not say what it had done with it.

| An entry now has | Because |
|---|---|
| The id of its job | A name can pass to a new job while the old one's entries are on their way. |
| The name of its request | Clients repeat requests whose replies are lost. |
| Parts, if it passes 16 MiB | Jobs, listings, verdicts and bundles all grow with their input. |
| A reply that says what took effect | A sender cannot read that from the state, which others change too. |

## Replay

An entry is replayed under the rules of its own format, so each new rule inside the ledger asks for the entry's format. The counter of edits enters
the revision only once it is above zero, because old listings name old revisions. Events keep their numbers from the first entry of format 4 on,
since old snapshots have none and replicas must agree.

`ReplayTest` holds a state that 0.3.0, 0.4.0 and 0.5.0 worked on in turn. From each release's own snapshot, and from the entries alone, it must reach the same
whole state.

## Options that lost

- **Bounding each command where it is built.** There are a dozen such places, and a restore or a void must not take effect by halves.
- **Appending all parts at once.** It keeps their order for free, but the log ends its term when 512 MiB wait. Parts go one at a time, and a session's later
  entries wait behind them.
- **A request's id as a field of its body.** Four requests would each have gained one. A header leaves the documented bodies as they were.
- **Binding `forget` to the job's id alone.** The client would have to read the id first, and `verify` and `restore` would still count twice.
