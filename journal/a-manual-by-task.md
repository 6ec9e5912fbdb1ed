# A manual by task

## The problem

The manual had 31,400 words, and the goal was 22,000. Each fix had added a sentence, so pages transcribed the branches of the code: the rule on which rows to keep took 240 words,
of which an operator needs only "do what the report says". No page told a user how to verify, repair, delete or audit. Those steps were spread over the pages on commands, custody,
evidence and the proof, and the gate was described on three of them.

## Options

| Option | Result |
|---|---|
| Trim sentences where they stand | [Tried before](shortening-the-manual.md), and again for this version, where it went from 34,450 words to 31,400 and stalled. Every fact stayed, so the sentences only grew denser, until a newcomer could not follow them. |
| Move the specifications out of `docs/` | Not tried. It saves 3,500 words on paper, but auditors need the formats and vectors, and tests read them. |
| **Write each page anew, for one task** | Chosen. The pages that are not about measurements went from 27,600 words to under 20,000 in one pass, in longer and plainer sentences than before. |

## What decided whether a fact stayed

A fact stayed if a user needs it before acting: a step, a limit, a format, an exit status, or a risk with its precaution. It went if `--help` or a refusal says it at the moment when it is needed.
The exact cases of a rule, and the reasons for them, moved to the journal entry on that rule, usually as its last section. The generator's page moved to `CONTRIBUTING.md`.

Our wrong guess had been that the pages had little padding, because nearly every sentence stated a true fact. But most of the saving came from true facts on which nobody acts,
such as the order in which a listed file is classified.

The changelog went from 9,200 words to about 2,500 in the same way. It keeps the upgrade steps that still apply and the releases to doubt. [`bugs/`](bugs) has the single fixes that it used to list.
