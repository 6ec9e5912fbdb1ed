package shardproof.generate;

import java.nio.file.Path;
import shardproof.common.BadInputException;
import shardproof.job.Locations;
import shardproof.store.Stores;

/**
 * One call of the generator.
 *
 * @param out a folder or an {@code s3://} URL; it is made absolute, and to end in a slash
 */
public record GeneratorOptions(String out, GeneratedTable table, FileLayout layout, Damage damage, Part part) {
    public GeneratorOptions {
        out = Locations.folder(out, Path.of(""));
    }

    /** Wide rows, sharded by workspace, with every kind of damage in a few shards. */
    public static GeneratorOptions of(String out, long rows, int workspaces, int shards, long seed) {
        GeneratedTable table = new GeneratedTable(
                rows,
                workspaces,
                shards,
                seed,
                GeneratedTable.DEFAULT_WHALE_SHARE,
                false,
                GeneratedTable.ShardBy.WORKSPACE);
        return new GeneratorOptions(out, table, FileLayout.DEFAULT, Damage.fewOf(shards), Part.WHOLE);
    }

    public GeneratorOptions with(FileLayout other) {
        return new GeneratorOptions(out, table, other, damage, part);
    }

    public GeneratorOptions with(Damage other) {
        return new GeneratorOptions(out, table, layout, other, part);
    }

    public GeneratorOptions with(Part other) {
        return new GeneratorOptions(out, table, layout, damage, other);
    }

    public boolean isRemote() {
        return Stores.isRemote(out);
    }

    /** Every {@code count}th file, from file {@code index}. The parts of one set are disjoint and cover it. */
    public record Part(int index, int count) {
        public static final Part WHOLE = new Part(0, 1);

        public Part {
            if (index < 0 || index >= count) {
                throw new BadInputException(
                        "parts are numbered from 0 to N-1, so there is no %d/%d".formatted(index, count));
            }
        }
    }
}
