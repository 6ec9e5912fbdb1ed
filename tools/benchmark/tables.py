"""The workloads: each a table, the way its two sides are written, and its damage. Sizes are for scale 1."""

from __future__ import annotations

from dataclasses import dataclass, replace
from typing import Literal

import values as v


@dataclass(frozen=True)
class Column:
    name: str
    type: str
    make: v.Maker
    nullable: bool = False


@dataclass(frozen=True)
class Side:
    """Each writer keeps its defaults, but for the codec."""

    writer: Literal["pyarrow", "duckdb", "polars", "parquet-java", "parquet-java-v2"]
    codec: Literal["none", "snappy", "gzip", "zstd", "lz4", "brotli"]
    file_rows: int
    # The types that are stored as text.
    text: tuple[str, ...] = ()
    # Whether the files are gzipped CSV, which only DuckDB writes here, and is the only peer for.
    csv: bool = False


@dataclass(frozen=True)
class Damage:
    """`faults` in each of the `shards` largest shards. A fault hits `rows` rows that are consecutive in time."""

    shards: int
    faults: tuple[int, int] = (1, 3)
    rows: int = 1


@dataclass(frozen=True)
class Table:
    """The first column is the tenant, which decides a row's shard and archive folder. The key is the first columns."""

    columns: tuple[Column, ...]
    key_columns: int
    # The column that damage alters: a string is cut short, and a number or timestamp is raised.
    altered: str
    rows: int
    tenants: int
    source: Side
    archive: Side
    damage: Damage
    order: Literal["key", "time", "shuffled"] = "time"
    shards: int = 150
    by_map: bool = False
    whale_share: float = 0.1
    # The archive's folders are periods, and its files hold all tenants.
    by_period: bool = False
    # The most rows that are made at once, which also bounds a file.
    batch_rows: int = 1_000_000
    # Whether the peers do best with all threads on one query, and not with one query on each thread.
    shared_threads: bool = False

    @property
    def key(self) -> tuple[Column, ...]:
        return self.columns[: self.key_columns]


def optional(name: str, column_type: str, make: v.Maker, nulls: float) -> Column:
    return Column(name, column_type, v.nullable(make, nulls), nullable=True)


def revisions(title_bytes: int, payload: v.Maker) -> tuple[Column, ...]:
    return (
        Column("workspace_id", "int", v.tenant),
        Column("document_id", "uuid", v.per_document(v.rising_uuids)),
        Column("revision", "int", v.revision),
        Column("author_id", "int", v.per_document(v.integers(100_000_000))),
        Column("created_at", "timestamp", v.now),
        Column("op", "string", v.one_of("update", "insert", "format", "move", "delete", "comment")),
        optional("title", "string", v.per_document(v.text(title_bytes)), 0.25),
        Column("payload", "string", payload),
    )


def measures(count: int) -> tuple[Column, ...]:
    kinds = [
        lambda name, n: Column(name, "int", v.integers(10 ** (1 + n % 9))),
        lambda name, n: Column(name, "float", v.floats),
        lambda name, n: Column(name, "string", v.pooled(v.text(12), 20 + n)),
        lambda name, n: optional(name, "int", v.integers(1000, "int32"), 0.7),
        lambda name, n: Column(name, "bool", v.flags),
        lambda name, n: optional(name, "string", v.text(24), 0.8),
        lambda name, n: Column(name, "decimal", v.decimals(1_000_000)),
        lambda name, n: optional(name, "timestamp", v.later, 0.5),
    ]
    return tuple(kinds[n % len(kinds)](f"field_{n}", n) for n in range(count))


RDS_TEXT = ("uuid", "timestamp", "decimal")
CSV = Side("duckdb", "gzip", 200_000, ("uuid",), csv=True)
CLUSTERS = Damage(shards=1000, faults=(1, 2), rows=3000)

WIDE = Table(
    revisions(24, v.text(470, "blocks")),
    key_columns=3,
    altered="created_at",
    rows=48_000_000,
    tenants=50_000,
    source=Side("pyarrow", "gzip", 32_000, RDS_TEXT),
    archive=Side("pyarrow", "zstd", 32_000),
    damage=Damage(shards=5),
    order="key",
    batch_rows=400_000,
)
WIDE_IN_TIME = replace(
    WIDE,
    source=replace(WIDE.source, file_rows=10_000),
    archive=replace(WIDE.archive, file_rows=10_000),
    damage=Damage(shards=150),
    order="time",
)

TABLES = {
    "wide": WIDE,
    "wide-time": WIDE_IN_TIME,
    "wide-48": replace(WIDE_IN_TIME, damage=Damage(shards=150, faults=(48, 48))),
    "wide-clean": replace(WIDE_IN_TIME, damage=Damage(shards=0)),
    "wide-clusters": replace(WIDE_IN_TIME, source=replace(WIDE.source, file_rows=400_000), damage=CLUSTERS),
    "wide-by-day": replace(WIDE_IN_TIME, by_period=True, damage=Damage(shards=12, faults=(1, 1)), shared_threads=True),
    "whale": replace(
        WIDE,
        columns=revisions(6, v.text(6)),
        rows=160_000_000,
        source=replace(WIDE.source, file_rows=160_000),
        archive=replace(WIDE.archive, file_rows=160_000),
        damage=Damage(shards=1, faults=(6, 6)),
        order="shuffled",
        whale_share=0.75,
        batch_rows=2_000_000,
        shared_threads=True,
    ),
    "tiny": replace(WIDE, rows=5_000_000, tenants=450_000),
    "invoices": Table(
        (
            Column("account_id", "int", v.tenant),
            Column("change_id", "uuid", v.uuids),
            Column("changed_at", "timestamp", v.now),
            optional("due_at", "timestamp", v.later, 0.3),
            Column("net", "decimal", v.decimals(10_000_000)),
            Column("tax", "decimal", v.decimals(1_000_000)),
            Column("currency", "string", v.one_of("USD", "EUR", "GBP", "JPY", "CAD")),
            Column("status", "string", v.one_of("paid", "open", "draft", "void", "uncollectible")),
            optional("memo", "string", v.text(60), 0.5),
        ),
        key_columns=2,
        altered="changed_at",
        rows=70_000_000,
        tenants=5_000,
        source=Side("parquet-java", "gzip", 200_000, RDS_TEXT),
        archive=Side("parquet-java", "snappy", 500_000, ("uuid",)),
        damage=Damage(shards=150),
    ),
    "columns": Table(
        (Column("tenant_id", "int", v.tenant), Column("id", "int", v.sequence), *measures(98)),
        key_columns=2,
        altered="field_0",
        rows=16_000_000,
        tenants=1_000,
        source=Side("duckdb", "snappy", 300_000),
        archive=Side("pyarrow", "snappy", 300_000),
        damage=Damage(shards=10),
        shards=32,
        batch_rows=300_000,
    ),
    "nested": Table(
        (
            Column("shop_id", "int", v.tenant),
            Column("order_id", "int", v.sequence),
            Column("placed_at", "timestamp", v.now),
            Column("tags", "list<string>", v.lists(v.pooled(v.text(9), 200), 5)),
            Column(
                "address",
                "struct<city: string, street: string, zip: int>",
                v.structs(["city", "street", "zip"], v.pooled(v.text(10), 3000), v.text(20), v.integers(100_000)),
            ),
            Column(
                "items",
                "list<struct<sku: int, name: string, price: float>>",
                v.lists(v.structs(["sku", "name", "price"], v.integers(10**6), v.text(24), v.floats), 6),
            ),
        ),
        key_columns=2,
        altered="placed_at",
        rows=40_000_000,
        tenants=3_000,
        source=Side("pyarrow", "snappy", 200_000),
        archive=Side("duckdb", "zstd", 200_000),
        damage=Damage(shards=20),
        shards=64,
    ),
    "readings": Table(
        (
            Column("device", "string", v.tenant),
            Column("read_at", "timestamp", v.now),
            Column("value", "int", v.integers(4096)),
            Column("state", "string", v.one_of("ok", "idle", "warn", "fault")),
        ),
        key_columns=2,
        altered="value",
        rows=200_000_000,
        tenants=10_000,
        source=Side("polars", "zstd", 1_000_000),
        archive=Side("parquet-java-v2", "lz4", 1_000_000),
        damage=Damage(shards=50, rows=500),
        shards=1000,
        by_map=True,
        whale_share=0.02,
    ),
    "pages": Table(
        (
            Column("wiki_id", "int", v.tenant),
            Column("revision_id", "int", v.sequence),
            Column("saved_at", "timestamp", v.now),
            Column("comment", "string", v.text(40)),
            Column("body", "string", v.text(6000, spread=1.6)),
        ),
        key_columns=2,
        altered="body",
        rows=1_300_000,
        tenants=400,
        source=Side("pyarrow", "snappy", 300_000),
        archive=Side("duckdb", "snappy", 20_000),
        damage=CLUSTERS,
        shards=10,
        batch_rows=300_000,
    ),
    "blobs": Table(
        (
            Column("vault_id", "uuid", v.tenant),
            Column("item_id", "uuid", v.uuids),
            Column("version", "int", v.integers(50, "int32")),
            Column("ciphertext", "bytes", v.text(1500, "noise", spread=1.0)),
        ),
        key_columns=2,
        altered="version",
        rows=3_300_000,
        tenants=5_000,
        source=Side("pyarrow", "none", 50_000),
        archive=Side("duckdb", "snappy", 50_000),
        damage=Damage(shards=0),
        order="shuffled",
        shards=64,
        batch_rows=200_000,
    ),
    "audit": Table(
        (
            Column("org_id", "int", v.tenant),
            Column("event_id", "string", v.text_id),
            Column("at", "timestamp", v.now),
            Column("action", "string", v.pooled(v.text(20), 120)),
            Column("user_agent", "string", v.pooled(v.text(120), 400)),
            Column("detail", "json", v.text(900, "log")),
        ),
        key_columns=2,
        altered="detail",
        rows=40_000_000,
        tenants=20_000,
        source=Side("duckdb", "zstd", 100_000),
        archive=Side("polars", "zstd", 100_000),
        damage=CLUSTERS,
        shards=16,
        by_period=True,
        batch_rows=400_000,
        shared_threads=True,
    ),
    "counters": Table(
        (
            Column("host_id", "int", v.tenant),
            Column("sample_id", "int", v.sequence),
            Column("taken_at", "timestamp", v.now),
            *(Column(f"count_{n}", "int", v.integers(10 ** (2 + 2 * n), "int32")) for n in range(4)),
            *(Column(f"gauge_{n}", "float", v.floats) for n in range(4)),
        ),
        key_columns=2,
        altered="count_0",
        rows=100_000_000,
        tenants=500,
        source=Side("polars", "lz4", 1_000_000),
        archive=Side("duckdb", "zstd", 1_000_000),
        damage=Damage(shards=8),
        shards=32,
    ),
    "documents": Table(
        (
            Column("team_id", "int", v.tenant),
            Column("document_id", "uuid", v.uuids),
            Column("saved_at", "timestamp", v.now),
            Column("content", "json", v.documents(4000)),
        ),
        key_columns=2,
        altered="saved_at",
        rows=3_000_000,
        tenants=600,
        source=Side("pyarrow", "lz4", 50_000),
        archive=Side("duckdb", "zstd", 50_000),
        damage=Damage(shards=8),
        shards=24,
        batch_rows=100_000,
    ),
    "embeddings": Table(
        (
            Column("index_id", "int", v.tenant),
            Column("passage_id", "int", v.sequence),
            Column("indexed_at", "timestamp", v.now),
            Column("vector", "list<float>", v.vectors(384)),
        ),
        key_columns=2,
        altered="indexed_at",
        rows=3_000_000,
        tenants=3_000,
        source=Side("polars", "snappy", 20_000),
        archive=Side("pyarrow", "snappy", 20_000),
        damage=Damage(shards=8),
        shards=32,
        batch_rows=100_000,
    ),
    "crawl": Table(
        (
            Column("site", "string", v.tenant),
            Column("url", "string", v.uneven_id(80)),
            Column("fetched_at", "timestamp", v.now),
            Column("status", "int", v.integers(6, "int32")),
            Column("extract", "string", v.text(700, spread=1.0)),
        ),
        key_columns=2,
        altered="extract",
        rows=8_000_000,
        tenants=2_000,
        source=Side("polars", "brotli", 100_000),
        archive=Side("parquet-java-v2", "zstd", 100_000),
        damage=Damage(shards=12),
        order="shuffled",
        shards=40,
        by_map=True,
        whale_share=0.3,
        batch_rows=200_000,
    ),
    "mail": Table(
        (
            Column("mailbox_id", "int", v.tenant),
            Column("message_id", "string", v.uneven_id(40)),
            Column("received_at", "timestamp", v.now),
            optional("subject", "string", v.cyrillic(v.text(30)), 0.1),
            Column("body", "string", v.cyrillic(v.text(500, spread=1.3))),
        ),
        key_columns=2,
        altered="received_at",
        rows=12_000_000,
        tenants=3_000,
        source=Side("polars", "snappy", 100_000),
        archive=Side("pyarrow", "gzip", 100_000),
        damage=Damage(shards=12),
        shards=40,
        whale_share=0.2,
        batch_rows=200_000,
    ),
    "traces": Table(
        (
            Column("service_id", "int", v.tenant),
            Column("span_id", "string", v.uneven_id(12)),
            Column("started_at", "timestamp", v.now),
            optional("parent_id", "int", v.sequence, 0.2),
            Column("operation", "string", v.pooled(v.text(30), 900)),
            *(optional(f"label_{n}", "string", v.pooled(v.text(16), 10 ** (1 + n % 4)), n / 14) for n in range(12)),
            *(Column(f"micros_{n}", "int", v.integers(10 ** (3 + n))) for n in range(4)),
        ),
        key_columns=2,
        altered="micros_0",
        rows=50_000_000,
        tenants=300,
        source=Side("parquet-java-v2", "snappy", 500_000),
        archive=Side("polars", "lz4", 500_000),
        damage=Damage(shards=8),
        shards=32,
        whale_share=0.4,
        batch_rows=500_000,
    ),
    "csv": replace(
        WIDE_IN_TIME,
        columns=revisions(24, v.documents(400)),
        rows=16_000_000,
        tenants=2_000,
        source=CSV,
        archive=CSV,
        damage=Damage(shards=5),
    ),
    "csv-numbers": Table(
        (Column("tenant_id", "int", v.tenant), Column("id", "int", v.sequence), *measures(16)),
        key_columns=2,
        altered="field_0",
        rows=20_000_000,
        tenants=500,
        source=CSV,
        archive=CSV,
        damage=Damage(shards=5),
        shards=32,
    ),
    "small": replace(WIDE, rows=1000, tenants=300),
}

# These two take no part in profiling or in the JVM's training, so that they show what holds on a table that is new.
HELD_OUT = {
    "messages": Table(
        (
            Column("channel_id", "uuid", v.tenant),
            Column("sent_at", "timestamp", v.now),
            Column("sender_id", "uuid", v.pooled(v.uuids, 5000)),
            Column("body", "string", v.text(140, spread=1.2)),
            optional("edited_at", "timestamp", v.later, 0.9),
            optional("reply_to", "int", v.sequence, 0.7),
            Column("pinned", "bool", v.flags),
        ),
        key_columns=2,
        altered="body",
        rows=50_000_000,
        tenants=8_000,
        source=Side("duckdb", "snappy", 1_000_000, ("uuid",)),
        archive=Side("polars", "zstd", 250_000, ("uuid",)),
        damage=CLUSTERS,
        shards=48,
    ),
    "payments": Table(
        (
            Column("merchant", "string", v.tenant),
            Column("payment_id", "string", v.text_id),
            Column("booked_on", "date", v.today),
            Column("booked_at", "timestamp", v.now),
            Column("descriptor", "string", v.pooled(v.text(30), 20_000)),
            Column("metadata", "json", v.text(120, "blocks")),
            *measures(18),
        ),
        key_columns=2,
        altered="field_0",
        rows=30_000_000,
        tenants=4_000,
        source=Side("parquet-java", "snappy", 400_000),
        archive=Side("pyarrow", "snappy", 400_000),
        damage=Damage(shards=30),
        order="shuffled",
        shards=256,
        by_map=True,
    ),
}

WORKLOADS = TABLES | HELD_OUT
