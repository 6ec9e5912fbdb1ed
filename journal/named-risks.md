# A waiver answers only the risks that it names

## The problem

`--waive REASON` answered every objection that a waiver can answer. There are five kinds: a last copy of another job's column, equal rows that may be another job's copy, an accepted loss, a stolen hash key, and a cleared source that does not answer.
[A refusal listed them all](bugs/waiver-covers-unnamed-risk.md), but a script that always gives the option never sees one. Under a stolen key, each day's top-up has to be such a script.

| What was waived | What else passed |
|---|---|
| Anything, during an outage of a cleared source's store | That source's deletion could reach the archive by replication. |
| A stolen key | The last copy of a column, or of rows whose loss was accepted |
| An unrelated table | An accepted loss, or a theft that was declared later |
| A silent source, in an earlier command | The act named that source's obligations, but not why. So a plain `release` then passed their last copy too. The reverse held as well. |

The first two rows have tests through the gate. The others were found by reading, and `WaiverScopeTest` covers every pair of kinds.

## Options

| Option | Why it lost or won |
|---|---|
| A separate option for silent sources | It mends only the first row. |
| Record each refusal, and let a waiver answer only the last one | A refusal would write to the ledger. It also shows only that something was printed, and a script that retries would still waive it. |
| Require a token that digests the refusal | It is exact, but changes with each new obligation, says nothing to a reader, and stops every command that 0.8.0 documents. |
| Require names always | It stops those commands too. |
| **Name each risk, and let a reason alone answer one kind** | Each documented command still passes where it meets the risk that it is documented for. |

Only the last was built.

## The design

Each step reports a `Risk` to the gate's `WaiverScope`, whether or not the caller gives a waiver, and only that class decides. The steps each had two branches before.

- A refusal advises `--waive REASON --risk NAME`, with `last-copy:JOB`, `shared-copy:JOB`, `accepted-loss`, `stolen-key` or `silent-source:FOLDER`. Such a waiver answers nothing else.
- A reason alone answers a request whose risks are all of one kind, unless the job has a waiver with the same reason for another kind. That stops the script whose first risk has ended and whose next one has begun.
- A reason alone never answers a silent source or a shared copy. 0.8.0 had neither refusal, so no program relies on that.
- The signed act lists its `risks`, and a later gate passes over an obligation only for the risk that it was named for. The ledger keeps the statement as text, so it has no new field.
  An act without that list still answers last copies and accepted losses of its obligations, as it did in 0.8.0.

## What stays

A reason alone still answers one kind of risk that its giver may never have seen, and the last copies of several jobs at once. 0.8.0 documents that, and `--risk` avoids it.
A name stands for all of that job's obligations that are at risk when the command runs, and not only for those of an earlier refusal.
A program that gives one reason for two kinds of risk is now refused until it names them.

## A trial

A tester (a model) ran the commands on local folders. With two other archives gone, a waiver that named one of them was refused, and so were an empty name, `last-copy:` without a job, and `--risk` without a reason.
A waiver that named both, while only one was gone, recorded only that one. The loss of the other then stopped the next release.

At first a reason alone still answered a shared copy: `--waive "the trial job is gone"` released rows whose only copy another job owed. Such a waiver speaks of what a job does not compare, so this risk now needs its name.

One limit was found by reading. An act has one list of risks and one of obligations, so an obligation that it names for one risk is also excused from another that it names for the same job, under that verdict.
A tester (a model) then showed it through the gate, in `KeysAndReplicasTest.rowsThatAWaiverNamesForASilentSourceStillHaveALastCopy`. One waiver named a job's silent source, which concerned both of its obligations, and its last copy, which concerned one.
When the other's file was lost too, a plain `check` of that verdict passed. The operator must have accepted `last-copy:` of that very job, and a repeat of the waiving command would pass too, but nobody is told of the second loss.
It stays open. The cure is a list of obligations for each risk, which is a new field of the signed act. Distrusting every act with two risks would need no field, but the gate could then never record such a waiver as sufficient.
