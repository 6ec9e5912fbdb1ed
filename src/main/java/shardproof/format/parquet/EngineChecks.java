package shardproof.format.parquet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.job.QueryEngine;

/** Holds the archive files of one schema to what single engines read. One thread uses it. */
sealed class EngineChecks permits TableReadBack {
    private static final int NANOS_PER_SECOND = 1_000_000_000;

    /** The widest decimal of most engines. */
    private static final int MOST_DIGITS = 38;

    final List<QueryEngine> readers;
    final Schema schema;

    /** Those of every file with this schema. */
    final Set<Flaw> schemaWarnings = new HashSet<>();

    private final ListMultimap<Integer, Watched> trapsByLeaf = ArrayListMultimap.create();

    private record Watched(Flaw flaw, ValueTrap.Test test) {}

    EngineChecks(List<QueryEngine> readers, Schema schema) {
        this.readers = readers;
        this.schema = schema;
    }

    /** For the files of plain folders. A filter on an uncompared column skips whole rows, but its own values do not count. */
    static EngineChecks ofFolder(List<QueryEngine> readers, Schema schema, Writer writer, List<Field> compared) {
        var checks = new EngineChecks(readers, schema);
        for (Field column : schema.columns()) {
            boolean isCompared = compared.stream().anyMatch(column::isAt);
            for (int index = column.firstLeaf(); index < column.endLeaf(); index++) {
                StoredColumn leaf = schema.leaves().get(index);
                checks.watch(index, ValueTrap.ofFolderFilters(leaf, writer));
                if (isCompared) {
                    checks.watch(index, ValueTrap.ofFullReads(leaf, writer));
                    checks.warn(leaf.name(), misreadingOf(leaf));
                }
            }
        }
        checks.warn("", writer.pandas().reading().unknownType() ? Misreading.TYPE_THAT_PANDAS_LACKS : null);
        return checks;
    }

    private static @Nullable Misreading misreadingOf(StoredColumn leaf) {
        return switch (leaf.meaning()) {
            case TIME, UUID, INTERVAL -> Misreading.TYPE_THAT_SPARK_LACKS;
            case TIMESTAMP -> leaf.parameter() == NANOS_PER_SECOND ? Misreading.TYPE_THAT_SPARK_LACKS : null;
            case FLOAT -> leaf.parameter() == Short.SIZE ? Misreading.TYPE_THAT_SPARK_LACKS : null;
            case DECIMAL -> leaf.annotation().precision() > MOST_DIGITS ? Misreading.WIDE_DECIMAL : null;
            default -> null;
        };
    }

    private void warn(String column, @Nullable Misreading misreading) {
        if (misreading != null && misreading.misleads(readers)) {
            schemaWarnings.add(new Flaw(column, misreading));
        }
    }

    final void watch(int leaf, List<ValueTrap> traps) {
        String column = schema.leaves().get(leaf).name();
        traps.stream()
                .filter(trap -> trap.misreading().misleads(readers))
                .forEach(trap -> trapsByLeaf.put(leaf, new Watched(new Flaw(column, trap.misreading()), trap.test())));
    }

    /** Only a table has engines that must know every codec and encoding in it. */
    @Nullable
    FileFault pageFault(String column, CompressionCodec codec, Encoding encoding) {
        return null;
    }

    /** Takes the definition levels of some entries of a nested leaf. */
    @Nullable
    FileFault levelFault(int leaf, Levels definitions, int entries) {
        return null;
    }

    /** Whether some values of a leaf fall into a trap of which the file has no warning yet, given their chunk's statistics. */
    final boolean catchesAny(
            int leaf, @Nullable Claims statistics, StoredValues values, int count, Set<Flaw> warnings) {
        return !caught(leaf, statistics, values, count, warnings).isEmpty();
    }

    /** The fault of the first trap that refuses these values. The other traps that they fall into add to the warnings. */
    final @Nullable FileFault valueFault(
            int leaf, @Nullable Claims statistics, StoredValues values, int count, Set<Flaw> warnings) {
        for (Flaw flaw : caught(leaf, statistics, values, count, warnings)) {
            FileFault fault = flaw.weigh(readers, this instanceof TableReadBack, warnings);
            if (fault != null) {
                return fault;
            }
        }
        return null;
    }

    private List<Flaw> caught(int leaf, @Nullable Claims statistics, StoredValues values, int count, Set<Flaw> known) {
        if (!trapsByLeaf.containsKey(leaf)) {
            return List.of();
        }
        List<Flaw> caught = new ArrayList<>(0);
        for (Watched each : trapsByLeaf.get(leaf)) {
            if (!known.contains(each.flaw) && !each.test.passes(statistics, values, count)) {
                caught.add(each.flaw);
            }
        }
        return caught;
    }
}
