package shardproof.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;

/** Holds the read-back checks to footers that Python's libraries write and read. */
@Tag("slow")
@Tag("tools")
class PythonFootersTest {
    /** Prints each file's name, whether pandas keeps its values, and what it holds. */
    private static final String WRITE = """
            import decimal, itertools, json, os, sys, warnings
            import pandas as pd, pyarrow as pa, pyarrow.parquet as pq
            warnings.simplefilter("ignore")
            names = itertools.count()

            def plain(value):
                if hasattr(value, "__len__"):
                    return repr(value)
                if isinstance(value, pd.Timestamp):
                    return value if value.tz else value.tz_localize("UTC")
                return None if pd.isna(value) else (isinstance(value, bool), isinstance(value, decimal.Decimal), value)

            def read(path):
                return [plain(value) for value in pd.read_parquet(path).reset_index()["v"].tolist()]

            def case(what, table, **options):
                path = f"{sys.argv[1]}/{next(names)}"
                pq.write_table(table.replace_schema_metadata(None), path, **options)
                stored = read(path)
                pq.write_table(table, path, **options)
                try:
                    print(path, read(path) == stored, what)
                except Exception:
                    print(path, False, what)

            def noted(values, **entry):
                column = {"name": "v", "field_name": "v", "pandas_type": "object", "metadata": None} | entry
                return pa.table({"v": values}, metadata={"pandas": json.dumps({"index_columns": [], "columns": [column]})})

            stored = [pa.array([value], kind) for kind, values in {
                "bool": [True], "int32": [-1, 127], "int64": [-128, -129, 255, 2**24, 2**24 + 1, 2**53 + 1],
                "uint32": [2**32 - 1], "uint64": [1, 2**63], "float32": [1.5], "float16": [2.0],
                "double": [1.0, -1.0, 0.1, 0.5, 128.0, 1e300, float("nan")], "date32": [1], "time32[ms]": [1000, 1500],
                "duration[ms]": [1000, 1500], "timestamp[ms]": [1000, -1500, 10**14], "binary": [b"\\xff"],
                pa.timestamp("ms", "UTC"): [1000, 10**14], pa.timestamp("ms", "Asia/Tokyo"): [10**14],
                pa.decimal128(3, 2): [decimal.Decimal("1.25")], pa.list_(pa.int64()): [[1]],
            }.items() for value in values]
            kinds = "int8 object datetime64[s] category dbdate Int8 UInt8 Int64 UInt64 Float32 Float64 boolean str period[D]".split()
            kinds += ["datetime64[s, UTC]", "datetime64[ns, Asia/Tokyo]", "datetime64[ns, Nowhere]"]
            kinds += [kind + "[pyarrow]" for kind in (
                "bool int8 uint32 halffloat float double string binary null date32[day] time32[s] time64[ns] duration[s]"
                " timestamp[s] timestamp[ns]").split() + ["list<item: int64>", "decimal128(3, 2)"]]
            for values in stored:
                for kind in kinds:
                    case(f"{values.type} {values[0]} as {kind}", noted(values, numpy_type=kind))
                case(f"{values.type} {values[0]} in Tokyo", noted(
                    values, numpy_type="datetime64[ns]", pandas_type="datetimetz", metadata={"timezone": "Asia/Tokyo"}))
            for kind in "str", "Int64", "int8[pyarrow]":
                case(f"text as {kind}", noted(["01"], numpy_type=kind))
            for millis in 1000, 1500:
                case(f"INT96 {millis}", noted(pa.array([millis], "timestamp[ms]"), numpy_type="timestamp[s][pyarrow]"),
                     use_deprecated_int96_timestamps=True)

            for values in stored + [pa.array(["a"]).dictionary_encode(), pa.array([None])]:
                for mapper in None, pd.ArrowDtype:
                    frame = pa.table({"v": values}).to_pandas(types_mapper=mapper)
                    frame.attrs["mean"] = float("nan")
                    case(f"pandas' own {frame.v.dtype}", pa.Table.from_pandas(frame))
            case("an index", pa.Table.from_pandas(pd.DataFrame({"v": ["a"], "w": [1]}).set_index("v")))
            for labels in ["a"], [0], pd.MultiIndex.from_tuples([("a", "b")]):
                case(f"added to {list(labels)}", pa.Table.from_pandas(pd.DataFrame([[1]], columns=labels)).append_column("v", [[2]]))
            for note in "{", "{}", '{"columns": [], "index_columns": ["v"]}':
                case(note, pa.table({"v": [1]}, metadata={"pandas": note}))
            # Arrow's threads can abort an ordinary exit.
            sys.stdout.flush()
            os._exit(0)
            """;

    @Test
    void aFilePassesSilentlyExactlyIfPandasReadsTheSameValuesWithItsNoteAsWithout(@TempDir Path folder)
            throws Exception {
        List<String> cases = python("spark", WRITE, folder).lines().toList();
        List<String> disagreements = new ArrayList<>();
        for (String line : cases) {
            String[] words = line.split(" ", 3);
            Tables.Read read = Tables.readAsArchive(Tables.load(Path.of(words[0])));
            boolean passes = read.deferred() == null
                    && !read.warnings().contains(new Flaw("", Misreading.TYPE_THAT_PANDAS_LACKS));
            if (passes != Boolean.parseBoolean(words[1])) {
                disagreements.add(words[2] + (passes ? " passes" : " is refused"));
            }
        }
        assertThat(cases).hasSizeGreaterThan(1000);
        assertThat(disagreements).isEmpty();
    }

    @Test
    void deltalakeMayMarkAPageOfListsAsNull(@TempDir Path folder) throws Exception {
        String written = python("deltalake", """
                import glob, sys, deltalake, pyarrow as pa
                deltalake.write_deltalake(sys.argv[1], pa.table({"v": [[1, None], [None, 2], [3, None]]}))
                print(*glob.glob(sys.argv[1] + "/*.parquet"))
                """, folder);
        byte[] file = Files.readAllBytes(Path.of(written.strip()));
        long index = Footers.read(file).row_groups.getFirst().columns.getFirst().column_index_offset;
        assertThat(Util.readColumnIndex(Footers.from(file, index)).null_pages).containsExactly(true);

        byte[] outsideATable = Footers.edit(file, (footer, _) -> footer.setCreated_by("parquet-rs"));
        assertThat(Tables.readAsArchive(TestFile.segment(outsideATable)).deferred())
                .isNull();
    }

    private static String python(String tool, String script, Path folder) throws Exception {
        Result.of(Result.process(Path.of("."), "scripts/install-tools", tool)).expect(0);
        return Result.of(Result.process(Path.of("."), ".tools/" + tool + "/bin/python", "-c", script, folder))
                .expect(0)
                .out();
    }
}
