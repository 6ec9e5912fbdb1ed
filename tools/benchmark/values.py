"""Made-up column values, built with NumPy and Arrow so that a core makes hundreds of megabytes a second."""

# The writers are installed apart from mypy.
# mypy: disable-error-code="import-not-found"

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

Array = Any
DAY_MICROS = 86_400_000_000
REVISIONS = 16


@dataclass(frozen=True)
class Rows:
    """What the columns of some rows share. The rows are in the order of their tenants."""

    random: Any
    tenants: Array
    # Rises with time, and is unique in the table.
    sequence: Array
    micros: Array

    def __len__(self) -> int:
        return len(self.sequence)


Maker = Callable[[Rows], Array]


def zipf(random: Any, count: int, among: int) -> Array:
    """Numbers below `among`, of which n comes about 1/(n+1) times as often as 0."""
    return np.exp(random.random(count, dtype=np.float32) * np.log(among + 0.5)).astype(np.int32) - 1


def fixed_bytes(cells: Array) -> Array:
    return pa.Array.from_buffers(
        pa.binary(cells.shape[1]), len(cells), [None, pa.py_buffer(np.ascontiguousarray(cells))]
    )


def random_uuids(random: Any, count: int, rising: bool = False) -> Array:
    words = random.integers(0, 1 << 64, (count, 2), dtype=np.uint64)
    if rising:
        words[:, 0].sort()
    cells = words.astype(">u8").view(np.uint8)
    cells[:, 6] = cells[:, 6] & 0x0F | 0x40
    cells[:, 8] = cells[:, 8] & 0x3F | 0x80
    return fixed_bytes(cells)


def uuid_text(uuids: Array) -> Array:
    start = 16 * uuids.offset
    digits = np.frombuffer(uuids.buffers()[1][start : start + 16 * len(uuids)].hex().lower(), np.uint8).reshape(-1, 32)
    cells = np.insert(digits, [8, 12, 16, 20], ord("-"), axis=1)
    return fixed_bytes(cells).cast(pa.binary()).cast(pa.string())


@cache
def vocabulary() -> Array:
    """30,000 words with English letter frequencies, the common ones short."""
    random = np.random.default_rng(1)
    letters = np.array(list("eeeeeeeeeeeetttttttttaaaaaaaaoooooooiiiiiiinnnnnnnssssssrrrrrrhhhhhllllddduuccmmfwgypbvk"))
    lengths = 1 + np.log(np.arange(2, 30_002)) / 2 + 4 * random.random(30_000)
    return pa.array(["".join(random.choice(letters, int(length))) + " " for length in lengths])


def _joined(pieces: Array) -> Array:
    return np.frombuffer(pieces.buffers()[2], np.uint8)[: pc.sum(pc.binary_length(pieces)).as_py()]


@cache
def corpus(kind: str) -> Array:
    """About 32 MB, which is more than any codec's window."""
    random = np.random.default_rng(2)
    words = vocabulary()
    if kind == "noise":
        return random.integers(0, 256, 32 << 20, dtype=np.uint8)
    if kind == "prose":
        return _joined(words.take(zipf(random, 5_000_000, len(words))))
    if kind == "log":
        fields = [f'"{words[n].as_py().strip()}":"{words[n + 500].as_py()}{n % 7}",' for n in range(300)]
        lines = pa.array(["".join(fields[n : n + 24]) for n in range(0, 240, 4)])
        return _joined(lines.take(zipf(random, 80_000, len(lines))))
    # Blocks of an editor: a hex id, a type and some words.
    count = 250_000
    ends = np.concatenate([[0], np.cumsum(random.integers(1, 23, count))])
    texts = pc.binary_join(pa.ListArray.from_arrays(ends, words.take(zipf(random, ends[-1], 8_000))), "")
    ids = pc.utf8_slice_codeunits(uuid_text(random_uuids(random, count)), 24, 36)
    types = pa.array(["paragraph", "heading", "todo", "bullet"]).take(zipf(random, count, 4))
    return _joined(pc.binary_join_element_wise('{"id":"', ids, '","type":"', types, '","text":"', texts, '"},', ""))


def text(mean_bytes: int, kind: str = "prose", spread: float = 0.6) -> Maker:
    """Consecutive pieces of a corpus, with log-normal lengths."""

    def make(rows: Rows) -> Array:
        lengths = rows.random.lognormal(np.log(mean_bytes) - spread**2 / 2, spread, len(rows))
        ends = np.concatenate([[0], np.cumsum(np.minimum(lengths, 8 << 20).astype(np.int64) + 1)])
        source = corpus(kind)
        start = rows.random.integers(len(source))
        data = (source if start + ends[-1] <= len(source) else np.resize(source, start + ends[-1]))[start:]
        arrow_type = pa.large_binary() if kind == "noise" else pa.large_string()
        return pa.Array.from_buffers(arrow_type, len(rows), [None, pa.py_buffer(ends), pa.py_buffer(data)])

    return make


def pooled(make: Maker, distinct: int) -> Maker:
    """A few values, some far more common than others, as user agents or countries are."""

    def pick(rows: Rows) -> Array:
        numbers = np.arange(distinct)
        pool = make(Rows(np.random.default_rng(distinct), numbers, numbers, numbers))
        return pool.take(zipf(rows.random, len(rows), distinct))

    return pick


def one_of(*words: str) -> Maker:
    return lambda rows: pa.array(words).take(zipf(rows.random, len(rows), len(words)))


def per_document(make: Maker) -> Maker:
    """One value for all revisions of a document."""

    def repeat(rows: Rows) -> Array:
        firsts = Rows(rows.random, rows.tenants, rows.sequence[::REVISIONS], rows.micros[::REVISIONS])
        return make(firsts).take(np.arange(len(rows)) // REVISIONS)

    return repeat


def nullable(make: Maker, share: float) -> Maker:
    return lambda rows: make(rows).take(pa.array(np.arange(len(rows)), mask=rows.random.random(len(rows)) < share))


def integers(below: int, arrow_type: Any = None) -> Maker:
    return lambda rows: pa.array(rows.random.integers(0, below, len(rows)), arrow_type)


def decimals(below_cents: int) -> Maker:
    def make(rows: Rows) -> Array:
        words = np.zeros((len(rows), 2), np.int64)
        words[:, 0] = zipf(rows.random, len(rows), below_cents)
        return pa.Array.from_buffers(pa.decimal128(14, 2), len(rows), [None, pa.py_buffer(words)])

    return make


def lists(make: Maker, most: int) -> Maker:
    def collect(rows: Rows) -> Array:
        ends = np.concatenate([[0], np.cumsum(rows.random.integers(0, most + 1, len(rows)))])
        numbers = np.arange(ends[-1])
        return pa.ListArray.from_arrays(ends, make(Rows(rows.random, numbers, numbers, numbers)))

    return collect


def vectors(length: int) -> Maker:
    """Lists of 32-bit floats, which no codec shortens."""

    def make(rows: Rows) -> Array:
        numbers = rows.random.standard_normal(len(rows) * length, np.float32)
        return pa.ListArray.from_arrays(pa.array(np.arange(len(rows) + 1) * length, pa.int32()), pa.array(numbers))

    return make


def documents(mean_bytes: int) -> Maker:
    """Valid JSON, annotated as such: arrays of objects of about 100 bytes."""

    def block(rows: Rows) -> Array:
        words = pc.replace_substring_regex(text(44)(rows).cast(pa.string()), r"[^ .,a-zA-Z]", "é")
        number = integers(10**6)(rows).cast(pa.string())
        rest = '","marks":["bold"],"open":true,"at":null}'
        return pc.binary_join_element_wise('{"id":', number, ',"text":"', words, rest, "")

    def make(rows: Rows) -> Array:
        blocks = pc.binary_join(lists(block, mean_bytes // 50)(rows), ",")
        return pa.ExtensionArray.from_storage(pa.json_(), pc.binary_join_element_wise("[", blocks, "]", ""))

    return make


def structs(names: Sequence[str], *makers: Maker) -> Maker:
    return lambda rows: pa.StructArray.from_arrays([make(rows) for make in makers], names)


def tenant(rows: Rows) -> Array:
    return rows.tenants


def sequence(rows: Rows) -> Array:
    return pa.array(rows.sequence)


def text_id(rows: Rows) -> Array:
    return pc.binary_join_element_wise("evt_", pa.array(rows.sequence * 7919).cast(pa.string()), "")


def uneven_id(mean_bytes: int) -> Maker:
    """Unique text of very different lengths, as URLs are."""
    return lambda rows: pc.binary_join_element_wise(
        text(mean_bytes, spread=0.8)(rows).cast(pa.string()), text_id(rows), "/"
    )


def cyrillic(make: Maker) -> Maker:
    """The same text, with about half of its letters in two bytes."""

    def translate(rows: Rows) -> Array:
        words = make(rows)
        for latin, other in zip("etaoin", "етаоин"):
            words = pc.replace_substring(words, latin, other)
        return words

    return translate


def revision(rows: Rows) -> Array:
    return pa.array(np.arange(len(rows)) % REVISIONS + 1, pa.int32())


def uuids(rows: Rows) -> Array:
    return random_uuids(rows.random, len(rows))


def rising_uuids(rows: Rows) -> Array:
    return random_uuids(rows.random, len(rows), rising=True)


def now(rows: Rows) -> Array:
    return pa.array(rows.micros, pa.timestamp("us"))


def later(rows: Rows) -> Array:
    return pa.array(rows.micros + rows.random.integers(0, 30 * DAY_MICROS, len(rows)), pa.timestamp("us"))


def today(rows: Rows) -> Array:
    return pa.array((rows.micros // DAY_MICROS).astype(np.int32), pa.date32())


def floats(rows: Rows) -> Array:
    return pa.array(rows.random.normal(100, 30, len(rows)).round(3))


def flags(rows: Rows) -> Array:
    return pa.array(rows.random.random(len(rows)) < 0.2)
