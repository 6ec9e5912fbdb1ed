package shardproof.survey;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import shardproof.format.FileContent;
import shardproof.format.TableField;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.table.TableFile;
import shardproof.job.FileRole;
import shardproof.store.Storage;
import shardproof.store.StoredFile;
import tools.jackson.databind.JsonNode;

/** A bounded look at a table of any size. It plans a few parts, and keeps some files of each, which count for the others too. */
final class TableSample {
    private static final int MOST_PARTS = 4;
    private static final int FILES_A_PART = 250;

    private final ArchiveTable table;
    private final Map<StoredFile, Split> splits = new HashMap<>();
    private final List<SampledListing.Entry> entries = new ArrayList<>();

    private TableSample(ArchiveTable table) {
        this.table = table;
    }

    static TableSample take(ArchiveTable table, Random random) throws IOException {
        return table.read(snapshot -> {
            TableSample sample = new TableSample(table);
            List<JsonNode> parts = new ArrayList<>(snapshot.parts());
            if (!parts.isEmpty()) {
                // The first part has the latest files, and is unlike the others.
                sample.add(parts.removeFirst(), 1, random);
            }
            Collections.shuffle(parts, random);
            int taken = Math.min(parts.size(), MOST_PARTS - 1);
            for (JsonNode part : parts.subList(0, taken)) {
                sample.add(part, (double) parts.size() / taken, random);
            }
            return sample;
        });
    }

    SampledListing listing() {
        return new SampledListing(entries, entries.stream().allMatch(entry -> entry.weight() == 1));
    }

    RowSource rowsOf(Sample.Item item) {
        return table.open(splitOf(item), FileRole.Data.inTable(), () -> FileContent.of(item.content()));
    }

    List<TableField> fieldsOf(Sample.Item item) {
        return TableFile.of(splitOf(item)).binding().fields();
    }

    private Split splitOf(Sample.Item item) {
        return requireNonNull(splits.get(item.file()));
    }

    /** Takes a reservoir sample of a part that stands for {@code weight} parts. */
    private void add(JsonNode part, double weight, Random random) throws IOException {
        List<Split> kept = new ArrayList<>();
        AtomicInteger seen = new AtomicInteger();
        table.planNames(part, split -> {
            int slot = random.nextInt(seen.incrementAndGet());
            if (kept.size() < FILES_A_PART) {
                kept.add(split);
            } else if (slot < FILES_A_PART) {
                kept.set(slot, split);
            }
            return true;
        });
        List<StoredFile> files = table.folder().locate(Lists.transform(kept, Split::file));
        for (int index = 0; index < kept.size(); index++) {
            Split split = new Split(files.get(index), kept.get(index).details());
            splits.put(split.file(), split);
            entries.add(new SampledListing.Entry(split.file(), Storage.STANDARD, weight * seen.get() / kept.size()));
        }
    }
}
