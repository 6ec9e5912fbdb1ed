# Plain words in the manual

## The problem

[Cutting the manual](room-for-new-features.md) to 25,000 words had left sentences that only their author could follow, such as "A deletion by name also takes an overwritten file, or an archive behind a link".
A model read every page before 0.9.0, and rewrote about 190 passages. It also compared the pages with the commands' help texts, and searched the sources for each option and field that they name. No person has tried the result.

## The private words

| Word | Outcome | Why |
|---|---|---|
| Witness, home, blank | The manual says rollback marker, last verified location and placeholder obligation. | Only a folder's name and two JSON values still show them to a user. |
| Owes, top-up, act | They stay, and the glossary gives the field's word for each: must retain, incremental verification and signed override. | Reports, codes and stored fields use them, and a manual with other words would not explain those. |
| Heir, twin | Most comments now say successor digest and identical copy. | The classes keep their names, which the `package-info.java` of `rules.custody` defines. |

## Paying for it

Plain sentences and five new terms in the glossary added about 250 words, after the removal of some repetition. Tightening elsewhere is what had made the text cryptic, so about 580 words of formats moved instead:
[the test vectors of values](row-encoding.md#test-vectors), and [the layouts of manifests and bundles](evidence-formats.md). No operator acts on those, but the project as a whole has no fewer words.
The definition of the encoding and the row hash stayed in the manual, since the proof rests on it.
