"""Has Spark write Iceberg and Delta tables, and then its own reading of each as plain Parquet.

Usage: spark_tables.py FOLDER. A table NAME lies in FOLDER/tables/NAME, and Spark's answer in FOLDER/answers/NAME.
Delta Kernel's answer lies in FOLDER/kernel/NAME. The tables that lie there already are only read.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pyspark.sql import SparkSession  # type: ignore[import-not-found]

EVERY_TYPE = """SELECT id, id % 3 = 0 AS flag, CAST(id % 7 - 3 AS INT) AS small,
  CAST(id / 3 - 9 AS FLOAT) AS single, IF(id = 5, DOUBLE('NaN'), sqrt(id) - 4) AS root,
  CAST(id / 8 - 20 AS DECIMAL(9, 3)) AS price, CAST(id * 1234567890123 AS DECIMAL(38, 10)) AS large,
  DATE '1969-12-30' + CAST(id % 4 AS INT) AS day, timestamp_micros((id - 9) * 987654321987) AS moment,
  CAST(timestamp_micros(id * 1234567891) AS TIMESTAMP_NTZ) AS clock,
  IF(id % 5 = 0, NULL, repeat('é😀', id % 40) || id) AS text, unhex(md5(STRING(id))) AS blob,
  IF(id % 4 = 0, NULL, ELT(CAST(id % 4 AS INT), 'a/b', 'c d%', 'é=:')) AS kind,
  IF(id % 6 = 0, NULL, array(id, NULL)) AS list, map('k' || id, id) AS pairs,
  IF(id % 9 = 0, NULL, named_struct('x', IF(id % 2 = 0, NULL, id), 'y', named_struct('z', 'z' || id))) AS nest
  FROM range(0, 200, 1, 1)"""


def rows(start: int, end: int) -> str:
    return f"SELECT id, CAST(id % 3 AS INT) AS part, 'row ' || id AS body FROM range({start}, {end}, 1, 1)"


def create(properties: str, query: str, partitions: str = "") -> str:
    return f"CREATE TABLE {{t}} USING {{f}} {partitions} TBLPROPERTIES ({properties}) AS {query}"


def evolution(properties: str) -> list[str]:
    """Swaps two columns, drops one and adds it again, and does the same inside a struct and inside a list."""
    nested = "named_struct('p', id, 'q', 'q' || id, 'r', id * 2)"
    query = f"""SELECT id, 'a' || id AS a, 'b' || id AS b, id * 3 AS again, IF(id = 2, NULL, {nested}) AS nest,
      array({nested}, NULL) AS list FROM range(0, 20, 1, 1)"""
    return [
        create(properties, query),
        "ALTER TABLE {t} RENAME COLUMN a TO c",
        "ALTER TABLE {t} RENAME COLUMN b TO a",
        "ALTER TABLE {t} RENAME COLUMN c TO b",
        "ALTER TABLE {t} RENAME COLUMN nest.q TO s",
        "ALTER TABLE {t} DROP COLUMNS (again, nest.p, list.element.r)",
        "ALTER TABLE {t} ADD COLUMNS (again BIGINT, nest.p BIGINT, list.element.t STRING)",
        """INSERT INTO {t} VALUES (50, 'b', 'a', named_struct('s', 's', 'r', 1, 'p', 2),
          array(named_struct('p', 1, 'q', 'q', 't', 't')), 7)""",
    ]


def widening(properties: str) -> list[str]:
    query = """SELECT CAST(id AS INT) AS id, CAST(id / 10 AS FLOAT) AS ratio, CAST(id AS DECIMAL(5, 2)) AS price
      FROM range(1, 8, 1, 1)"""
    return [
        create(properties, query),
        "ALTER TABLE {t} ALTER COLUMN id TYPE BIGINT",
        "ALTER TABLE {t} ALTER COLUMN ratio TYPE DOUBLE",
        "ALTER TABLE {t} ALTER COLUMN price TYPE DECIMAL(20, 2)",
        "INSERT INTO {t} VALUES (5000000000, 0.1, 123456789012.25)",
    ]


def deletes(properties: str) -> list[str]:
    return [
        create(properties, rows(0, 9000), "PARTITIONED BY (part)"),
        "INSERT INTO {t} " + rows(9000, 9100),
        "DELETE FROM {t} WHERE id % 7 = 0 OR id BETWEEN 2000 AND 8500",
        "UPDATE {t} SET body = 'changed' WHERE id % 11 = 0",
    ]


V1, V2, V3 = (f"'format-version' = '{version}'" for version in (1, 2, 3))
ON_READ = """, 'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read',
  'write.parquet.row-group-size-bytes' = '4096'"""
VECTORS = "'delta.enableDeletionVectors' = 'true'"
CHECKPOINT = "checkpoint"

TABLES = {
    "iceberg_v1": [create(V1, rows(0, 30), "PARTITIONED BY (part)"), "DELETE FROM {t} WHERE id < 4"],
    "iceberg_types": [create(V2 + ", 'write.metadata.compression-codec' = 'gzip'", EVERY_TYPE)],
    "iceberg_identities": [
        create(V2, EVERY_TYPE + " WHERE id < 12", "PARTITIONED BY (flag, kind, price, day, moment)")
    ],
    "iceberg_transforms": [
        create(
            V2,
            EVERY_TYPE + " WHERE id < 12",
            """PARTITIONED BY (bucket(3, id), truncate(2, text), hours(moment), months(day), years(clock),
              truncate(10, price), bucket(2, large), bucket(2, blob), truncate(2, small), nest.x)""",
        )
    ],
    "iceberg_new_partitions": [
        create(V2, rows(0, 10), "PARTITIONED BY (part)"),
        "ALTER TABLE {t} DROP PARTITION FIELD part",
        "ALTER TABLE {t} ADD PARTITION FIELD bucket(2, body)",
        "INSERT INTO {t} " + rows(10, 20),
    ],
    "iceberg_evolution": evolution(V2),
    "iceberg_promotions": widening(V2),
    "iceberg_positions": deletes(V2 + ON_READ),
    "iceberg_shared_positions": deletes(V2 + ON_READ + ", 'write.delete.granularity' = 'partition'"),
    "iceberg_vectors": deletes(V3 + ON_READ),
    "iceberg_upgraded": [
        *deletes(V2 + ON_READ),
        "ALTER TABLE {t} SET TBLPROPERTIES (" + V3 + ")",
        "DELETE FROM {t} WHERE id IN (1, 4, 9010)",
    ],
    "iceberg_imported": [
        "CREATE TABLE {t} (id BIGINT, body STRING, part INT) USING iceberg PARTITIONED BY (part)",
        "INSERT OVERWRITE DIRECTORY '{p}/plain/part=1' USING parquet SELECT id, 'row ' || id AS body FROM range(0, 9, 1, 1)",
        "CALL ice.system.add_files('{t}', '`parquet`.`{p}/plain`')",
        "ALTER TABLE {t} RENAME COLUMN body TO text",
    ],
    "iceberg_branch": [
        create(V2, rows(0, 10)),
        "ALTER TABLE {t} CREATE BRANCH other",
        "INSERT INTO {t}.branch_other " + rows(10, 20),
    ],
    "iceberg_upkeep": [
        *deletes(V2 + ON_READ),
        "CALL ice.system.rewrite_data_files('{t}', where => 'part = 1', options => map('rewrite-all', 'true'))",
        "CALL ice.system.rewrite_manifests('{t}')",
        "CALL ice.system.expire_snapshots('{t}', TIMESTAMP '2999-01-01')",
    ],
    "delta_upkeep": [
        *deletes(VECTORS)[:3],
        "OPTIMIZE {t}",
        "RESTORE {t} TO VERSION AS OF 2",
    ],
    "delta_types": [create("'delta.checkpoint.writeStatsAsJson' = 'true'", EVERY_TYPE)],
    "delta_partitions": [
        create(
            VECTORS, EVERY_TYPE + " WHERE id < 12", "PARTITIONED BY (flag, kind, price, day, moment, clock, single)"
        ),
        CHECKPOINT,
    ],
    "delta_names": evolution("'delta.columnMapping.mode' = 'name'"),
    "delta_ids": [
        create("'delta.columnMapping.mode' = 'id'", EVERY_TYPE, "PARTITIONED BY (flag)"),
        "ALTER TABLE {t} RENAME COLUMN text TO other",
    ],
    "delta_widening": widening("'delta.enableTypeWidening' = 'true'"),
    "delta_vectors": [*deletes(VECTORS)[:3], CHECKPOINT, deletes(VECTORS)[3]],
    "delta_v2_checkpoint": [
        create("'delta.checkpointPolicy' = 'v2'", rows(0, 30), "PARTITIONED BY (part)"),
        CHECKPOINT,
        "DELETE FROM {t} WHERE part = 1",
    ],
}


def session(folder: Path) -> SparkSession:
    settings = {
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraClassPath": f"{sys.prefix}/jars/*",
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:ReservedCodeCacheSize=256m",
        "spark.driver.memory": "2g",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.local.dir": f"{folder}/temporary",
        "spark.sql.warehouse.dir": f"{folder}/warehouse",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions,"
        "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.ice.type": "hadoop",
        "spark.sql.catalog.ice.warehouse": f"file:{folder}",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.adaptive.enabled": "false",
        "spark.sql.codegen.wholeStage": "false",
        "spark.databricks.delta.snapshotPartitions": "1",
        # Every checkpoint of more files than this has several parts, or several sidecars.
        "spark.databricks.delta.checkpoint.partSize": "5",
    }
    spark = SparkSession.builder.master("local[4]").config(map=settings).getOrCreate()
    spark.sparkContext.setLogLevel("ERROR")
    return spark


def write_kernels_answer(spark: SparkSession, path: str, answer: str) -> None:
    kernel = spark._jvm.io.delta.kernel
    engine = kernel.defaults.engine.DefaultEngine.create(spark._jsc.hadoopConfiguration())
    parquet = engine.getParquetHandler()
    scan = kernel.Table.forPath(engine, path).getLatestSnapshot(engine).getScanBuilder().build()
    state = scan.getScanState(engine)
    schema = kernel.internal.data.ScanStateRow.getPhysicalDataReadSchema(state)
    files = kernel.internal.util.Utils.intoRows(scan.getScanFiles(engine))
    while files.hasNext():
        file = files.next()
        status = kernel.internal.InternalScanFileUtils.getAddFileStatus(file)
        one = kernel.internal.util.Utils.singletonCloseableIterator
        batches = parquet.readParquetFiles(one(status), schema, spark._jvm.java.util.Optional.empty())
        while batches.hasNext():
            live = kernel.Scan.transformPhysicalData(engine, state, file, one(batches.next().getData()))
            parquet.writeParquetFiles(answer, live, []).toInMemoryList()


def write(spark: SparkSession, folder: Path, name: str) -> None:
    kind = name.partition("_")[0]
    path = f"{folder}/tables/{name}"
    table = f"ice.tables.{name}" if kind == "iceberg" else f"delta.`{path}`"
    for statement in TABLES.get(name, []):
        if statement == CHECKPOINT:
            spark._jvm.org.apache.spark.sql.delta.DeltaLog.forTable(spark._jsparkSession, path).checkpoint()
        else:
            spark.sql(statement.format(t=table, f=kind, p=path))
    spark.sql(f"SELECT * FROM {table}").coalesce(1).write.parquet(f"{folder}/answers/{name}")
    if kind == "delta":
        write_kernels_answer(spark, path, f"{folder}/kernel/{name}")


def main() -> None:
    folder = Path(sys.argv[1])
    spark = session(folder)
    written = [path.name for path in folder.glob("tables/*")]
    with ThreadPoolExecutor(4) as pool:
        # Delta's tables take longest.
        list(pool.map(lambda name: write(spark, folder, name), sorted([*TABLES, *written])))
    spark.stop()


if __name__ == "__main__":
    main()
