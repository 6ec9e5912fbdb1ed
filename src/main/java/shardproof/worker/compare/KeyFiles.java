package shardproof.worker.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Stores a join's offending keys as Parquet files of bounded size, with the advice on each. */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave this class.
final class KeyFiles implements FullJoin.Sink {
    /** The leader holds one such block for each request of the client that fetches a file. */
    private static final int BLOCK_BYTES = 1 << 20;

    private static final int ADDED_BYTES = 16;
    private static final int MOST_FILE_BYTES = 32 << 20;
    private static final int MOST_VALUE_CHARACTERS = 16 << 10;
    private static final Offender.Kind[] KINDS = Offender.Kind.values();
    private static final byte[][] LABELS =
            Arrays.stream(KINDS).map(kind -> kind.label().getBytes(UTF_8)).toArray(byte[][]::new);

    private final Job job;
    private final List<Column> key;
    private final Scratch scratch;

    private final KeepRule rule;
    private final long fileBytes;
    private final List<Ref> files = new ArrayList<>();
    private final ValueShape[] shapes;
    private final Set<String> misplacedValues = new TreeSet<>();
    private final Supplier<String> shardValue = this::shardValue;

    /** By shard and kind. */
    private final long[] totals;

    private final KeyFile format;

    /** The key that is being added. */
    private final Encoder current = new Encoder();

    /** About the size of the next file, before compression. */
    private long heldBytes;

    private long valueCharacters;
    private long keptKeys;

    /** Whether the task's shapes have covered every key so far. */
    private boolean fits = true;

    KeyFiles(TaskContext context, Scratch scratch, OffenderTask.Labels labels) {
        this.scratch = scratch;

        job = context.job;
        key = job.keyColumns();
        format = new KeyFile(key, labels.shapes());
        rule = new KeepRule(labels.keptKinds(), labels.misplacedValues());
        fileBytes = Math.min(MOST_FILE_BYTES, context.budgetBytes / 8);
        shapes = labels.shapes().toArray(ValueShape[]::new);
        totals = new long[job.shardCount() * KINDS.length];
    }

    @Override
    public void accept(int shard, Offender.Kind kind, FullJoin.Reliance reliance, byte[] packed) throws IOException {
        current.clear();
        PackedKey.unpack(key, packed, 0, current);
        widenShapes();
        if (reliance == FullJoin.Reliance.ARCHIVED && valueCharacters < MOST_VALUE_CHARACTERS) {
            String value = shardValue();
            valueCharacters += misplacedValues.add(value) ? value.length() : 0;
        }
        int place = shard * KINDS.length + kind.ordinal();
        boolean keep = rule.keeps(shard, kind, reliance, shardValue);
        totals[place]++;
        keptKeys += keep ? 1 : 0;
        if (fits) {
            format.add(current.array(), shard, LABELS[kind.ordinal()], keep);
            heldBytes += current.size() + ADDED_BYTES;
        }
        if (heldBytes >= fileBytes) {
            flush();
        }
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
        byte[] bytes = current.array();
        for (int column = 0, at = 0; column < shapes.length; at += Encoding.length(bytes, at), column++) {
            ValueShape shape = ValueShape.of(key.get(column).type(), bytes, at);
            if (!shape.equals(shapes[column])) {
                ValueShape both = shapes[column].plus(shape);
                fits &= both.equals(shapes[column]);
                shapes[column] = both;
            }
        }
    }

    private String shardValue() {
        return requireNonNull(Values.keyText(key, current.toByteArray()).get(job.shardColumn()));
    }

    private void flush() throws IOException {
        if (heldBytes > 0) {
            byte[] file = format.finish();
            List<Block> blocks = new ArrayList<>();
            for (int at = 0; at < file.length; at += BLOCK_BYTES) {
                blocks.add(
                        new Block(blocks.size(), ByteBuffer.wrap(file, at, Math.min(BLOCK_BYTES, file.length - at))));
            }
            files.add(scratch.put(blocks));
        }
        heldBytes = 0;
    }
}
