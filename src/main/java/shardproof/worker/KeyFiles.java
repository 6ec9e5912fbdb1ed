package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import shardproof.common.Json;
import shardproof.format.keys.KeyFile;
import shardproof.format.keys.ValueShape;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Offender;
import shardproof.row.Column;
import shardproof.row.Encoder;
import shardproof.row.Encoding;
import shardproof.row.PackedKey;
import shardproof.row.Values;
import shardproof.rules.KeepRule;
import shardproof.task.OffenderResult;
import shardproof.task.OffenderTask;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Stores a join's offending keys as Parquet files of bounded size, with the advice on each. */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave this class.
final class KeyFiles implements FullJoin.Sink {
    /** The leader holds one such block for each request of the client that fetches a file. */
    private static final int BLOCK_BYTES = 1 << 20;

    private static final int MOST_FILE_BYTES = 32 << 20;
    private static final int MOST_VALUE_CHARACTERS = 16 << 10;
    private static final Offender.Kind[] KINDS = Offender.Kind.values();
    private static final String[] LABELS =
            Arrays.stream(KINDS).map(Offender.Kind::label).toArray(String[]::new);

    private final Job job;
    private final List<Column> key;
    private final Scratch scratch;
    private final OffenderTask.Labels labels;
    private final KeepRule rule;
    private final long fileBytes;
    private final List<Ref> files = new ArrayList<>();
    private final ValueShape[] shapes;
    private final Set<String> misplacedValues = new TreeSet<>();
    private final Supplier<String> shardValue = this::shardValue;

    /** By shard and kind. */
    private final long[] totals;

    /** The next file's keys. */
    private final Encoder keys = new Encoder();

    /** For each of those, its offset, and its place in {@link #totals}, which is inverted if it is to be kept. */
    private int[] entries = new int[64];

    private int size;
    private long valueCharacters;
    private long keptKeys;

    KeyFiles(TaskContext context, Scratch scratch, OffenderTask.Labels labels) {
        this.scratch = scratch;
        this.labels = labels;
        job = context.job;
        key = job.keyColumns();
        rule = new KeepRule(labels.keptKinds(), labels.misplacedValues());
        fileBytes = Math.min(MOST_FILE_BYTES, context.budgetBytes / 16);
        shapes = labels.shapes().toArray(ValueShape[]::new);
        totals = new long[job.shardCount() * KINDS.length];
    }

    @Override
    public void accept(int shard, Offender.Kind kind, FullJoin.Reliance reliance, byte[] packed) throws IOException {
        if (keys.size() >= fileBytes) {
            flush();
        }
        if (size == entries.length) {
            entries = Arrays.copyOf(entries, 2 * size);
        }
        entries[size] = keys.size();
        PackedKey.unpack(key, packed, 0, keys);
        widenShapes();
        if (reliance == FullJoin.Reliance.ARCHIVED && valueCharacters < MOST_VALUE_CHARACTERS) {
            String value = shardValue();
            valueCharacters += misplacedValues.add(value) ? value.length() : 0;
        }
        int place = shard * KINDS.length + kind.ordinal();
        boolean keep = rule.keeps(shard, kind, reliance, shardValue);
        totals[place]++;
        keptKeys += keep ? 1 : 0;
        entries[size + 1] = keep ? ~place : place;
        size += 2;
    }

    OffenderResult.Keys finish(Map<Integer, Digest> joinedRows) throws IOException {
        flush();
        Map<Integer, Map<Offender.Kind, Long>> byShard = new TreeMap<>();
        for (int at = 0; at < totals.length; at++) {
            if (totals[at] > 0) {
                byShard.computeIfAbsent(at / KINDS.length, _ -> new EnumMap<>(Offender.Kind.class))
                        .put(KINDS[at % KINDS.length], totals[at]);
            }
        }
        return new OffenderResult.Keys(
                scratch.putWhole(Json.bytes(files)), keptKeys, byShard, joinedRows, List.of(shapes), misplacedValues);
    }

    private void widenShapes() {
        byte[] bytes = keys.array();
        for (int column = 0, at = entries[size]; column < shapes.length; at += Encoding.length(bytes, at), column++) {
            ValueShape shape = ValueShape.of(key.get(column).type(), bytes, at);
            if (!shape.equals(shapes[column])) {
                shapes[column] = shapes[column].plus(shape);
            }
        }
    }

    /** Of the key that is being added. */
    private String shardValue() {
        return requireNonNull(Values.keyText(key, Arrays.copyOfRange(keys.array(), entries[size], keys.size()))
                .get(job.shardColumn()));
    }

    private void flush() throws IOException {
        if (size > 0 && labels.shapes().equals(List.of(shapes))) {
            byte[] file = new KeyFile(key, labels.shapes()).encode(this::write);
            List<Block> blocks = new ArrayList<>();
            for (int at = 0; at < file.length; at += BLOCK_BYTES) {
                blocks.add(
                        new Block(blocks.size(), ByteBuffer.wrap(file, at, Math.min(BLOCK_BYTES, file.length - at))));
            }
            files.add(scratch.put(blocks));
        }
        keys.clear();
        size = 0;
    }

    private void write(KeyFile.RowSink rows) {
        for (int at = 0; at < size; at += 2) {
            boolean keep = entries[at + 1] < 0;
            int place = keep ? ~entries[at + 1] : entries[at + 1];
            rows.add(keys.array(), entries[at], place / KINDS.length, LABELS[place % KINDS.length], keep);
        }
    }
}
