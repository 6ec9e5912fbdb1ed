package shardproof.format.parquet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.List;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.job.QueryEngine;

/** Holds the archive files of one schema to what single engines read. One thread uses it. */
sealed class EngineChecks permits TableReadBack {
    final List<QueryEngine> readers;
    final Schema schema;
    private final ListMultimap<Integer, ValueTrap> trapsByLeaf = ArrayListMultimap.create();

    EngineChecks(List<QueryEngine> readers, Schema schema) {
        this.readers = readers;
        this.schema = schema;
    }

    final void watch(int leaf, List<ValueTrap> traps) {
        traps.stream().filter(trap -> trap.misreading().misleads(readers)).forEach(trap -> trapsByLeaf.put(leaf, trap));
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

    /** The first trap that some values of a leaf fall into, given their chunk's statistics. */
    final @Nullable FileFault valueFault(int leaf, @Nullable Claims statistics, StoredValues values, int count) {
        if (!trapsByLeaf.containsKey(leaf)) {
            return null;
        }
        for (ValueTrap trap : trapsByLeaf.get(leaf)) {
            if (!trap.test().passes(statistics, values, count)) {
                return trap.misreading()
                        .fault(readers, schema.leaves().get(leaf).name(), "");
            }
        }
        return null;
    }
}
