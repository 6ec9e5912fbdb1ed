# Two keys had one text

**Found by** the tester of the comparison (a model).

**How it showed.** The Latin-1 byte E9 and the four characters `\xe9` were listed alike, as `missing` and as `extra`.

**Cause.** A bad byte was escaped, and a real backslash never was.

**Fix.** A backslash that would be taken for an escape is shown as `\x5c`. Doubling every backslash would have changed the text of many ordinary keys. Keys that hold such text, such as `\xdead`, are now shown otherwise than before.

**Test.** `KeyTextTest.noTwoStringsHaveOneText`.
