# A waiver covers only what its giver was shown

This replaces the part of [named risks](named-risks.md) that let a reason alone answer one kind of risk.

## The problem

Three ways were left in which a waiver gave up rows that nobody had meant: [a reason without a name](bugs/bare-waiver-answers-unseen-risk.md), [a name that grew after its refusal](bugs/named-risk-covers-later-loss.md), and [one list of obligations for two risks](bugs/waiver-for-two-risks-excuses-both.md).

## Options

| Option | Why it lost or won |
|---|---|
| Put the shards into the name | A shard has many obligations, and gains more. The name would still grow unseen. |
| Name each obligation | A job has thousands, which no command line holds. |
| Record each refusal, and let a waiver answer the last | A refusal would write to the ledger, and a script that retries would waive it unread. |
| Reject a bare `--waive` as bad input | A script that always gives the option would stop although nothing is at risk, and would not be told the names. |
| **End each name in a mark of its obligations and columns** | Chosen. A reason alone answers nothing, and records nothing. |

The earlier entry rejected a token because it says nothing to a reader and changes with each new obligation. The name before the mark and the refusal's list say what is meant, and the change is the point.

## The design

- The mark is 48 bits of a SHA-256. It guards against accidents, and whoever may waive can ask for any mark.
- It is computed for each claimed shard, since the client cuts a long request into batches. Shards with the same stakes get the same name.
- An accepted loss also has the ids of the accepting acts in its mark, since one release can lose rows twice.
- A stolen key has no obligations, so its name has no mark, and each day's top-up can go on giving it.
- The act has `obligationsByRisk`. An act of 0.9.0 with several kinds of risk answers nothing any more, since nothing tells which obligation was named for which.
- A release moves obligations to an archive with a shorter life only if the waiver names them. Any reason used to do.

## Costs

A set that has shrunk has another mark too, so the operator is asked again although less is at stake. A program that waives has to read the refusal first.

## A wrong guess

The test that was kept for the two risks never showed that bug. Its source had the bytes of the other archive's file, so both obligations were at risk from the start. It now asserts what the act names for each risk.
