"""Writes the one kind of Parquet file that fault runs need: required columns, plain values, one row group."""

import struct

# A Thrift struct by field number. A Python int stands for an i32, and a tuple of one for an i64.
Value = int | tuple[int] | str | list["Value"] | dict[int, "Value"]

INT64, BYTE_ARRAY = 2, 6
MAGIC = b"PAR1"


def encode(names: list[str], rows: list[tuple[int, int, str, int]], page_rows: int = 1000) -> bytes:
    body = MAGIC
    schema: list[Value] = [{4: "schema", 5: len(names)}]
    chunks: list[Value] = []
    for name, values in zip(names, zip(*rows)):
        is_text = isinstance(values[0], str)
        kind = BYTE_ARRAY if is_text else INT64
        pages = b"".join(_page(values[first : first + page_rows]) for first in range(0, len(rows), page_rows))
        schema.append({1: kind, 3: 0, 4: name, 6: 0} if is_text else {1: kind, 3: 0, 4: name})
        metadata: Value = {
            1: kind,
            2: [0],
            3: [name],
            4: 0,
            5: (len(rows),),
            6: (len(pages),),
            7: (len(pages),),
            9: (len(body),),
        }
        chunks.append({2: (len(body),), 3: metadata})
        body += pages
    footer = _thrift(
        {1: 1, 2: schema, 3: (len(rows),), 4: [{1: chunks, 2: (len(body) - len(MAGIC),), 3: (len(rows),)}]}
    )[1]
    return body + footer + struct.pack("<i", len(footer)) + MAGIC


def _page(values: tuple[int | str, ...]) -> bytes:
    plain = b"".join(
        struct.pack("<i", len(v)) + v.encode("ascii") if isinstance(v, str) else struct.pack("<q", v) for v in values
    )
    return _thrift({1: 0, 2: len(plain), 3: len(plain), 5: {1: len(values), 2: 0, 3: 3, 4: 3}})[1] + plain


def _thrift(value: Value) -> tuple[int, bytes]:
    """The compact protocol's type code and bytes, for numbers from 0 and lists of 1 to 14."""
    if isinstance(value, int):
        return 5, varint(2 * value)
    if isinstance(value, tuple):
        return 6, varint(2 * value[0])
    if isinstance(value, str):
        return 8, varint(len(value)) + value.encode("ascii")
    if isinstance(value, list):
        items = [_thrift(item) for item in value]
        return 9, bytes([len(items) << 4 | items[0][0]]) + b"".join(content for _, content in items)
    fields = b""
    for previous, number in zip([0, *value], value):
        code, content = _thrift(value[number])
        fields += bytes([(number - previous) << 4 | code]) + content
    return 12, fields + b"\0"


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)
