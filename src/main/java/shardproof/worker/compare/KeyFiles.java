package shardproof.worker.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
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
import java.util.stream.IntStream;
import shardproof.common.Json;
import shardproof.format.keys.KeyFile;
import shardproof.format.keys.ValueShape;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Join;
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

    /** What a waiting key takes on the heap beside its bytes, and as much again for each of its places. */
    private static final int WAITING_BYTES = 64;

    private static final int MOST_FILE_BYTES = 32 << 20;
    private static final int MOST_VALUE_CHARACTERS = 16 << 10;
    private static final Offender.Counts UNCOUNTED = new Offender.Counts(0, 0);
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

    private final List<Join.Input> inputs;
    private final List<String> otherColumns;

    /** The keys whose files are yet to be looked up, which costs a request for each input that they name. */
    private final List<Waiting> waiting = new ArrayList<>();

    private long waitingBytes;

    /** The key that is being added. */
    private final Encoder current = new Encoder();

    /** About the size of the next file, before compression. */
    private long heldBytes;

    private long valueCharacters;
    private long keptKeys;

    /** Whether the task's shapes have covered every key so far. */
    private boolean fits = true;

    KeyFiles(TaskContext context, Scratch scratch, OffenderTask.Labels labels, List<Join.Input> inputs) {
        this.inputs = inputs;
        this.scratch = scratch;

        job = context.job;
        key = job.keyColumns();
        format = new KeyFile(key, labels.shapes(), job.keysRepeat());
        otherColumns = columnsBesideKey(job).stream()
                .map(column -> job.columns().get(column).name())
                .toList();
        rule = new KeepRule(labels.keptKinds(), labels.misplacedValues());
        fileBytes = Math.min(MOST_FILE_BYTES, context.budgetBytes / 8);
        shapes = labels.shapes().toArray(ValueShape[]::new);
        totals = new long[job.shardCount() * KINDS.length];
    }

    private record Waiting(int shard, Join.Offence offence, FullJoin.Reliance reliance) {}

    /** The positions of the job's columns in which two rows of one key can differ. */
    static List<Integer> columnsBesideKey(Job job) {
        return IntStream.range(0, job.columns().size())
                .filter(column -> !job.key().contains(job.columns().get(column).name()))
                .boxed()
                .toList();
    }

    @Override
    public void accept(int shard, Join.Offence offence, FullJoin.Reliance reliance) throws IOException {
        waiting.add(new Waiting(shard, offence, reliance));
        waitingBytes +=
                offence.key().length + WAITING_BYTES * (2L + offence.places().size());
        if (waitingBytes >= fileBytes) {
            addWaiting();
        }
    }

    private void addWaiting() throws IOException {
        var paths = OffenceFiles.lookUp(
                Lists.transform(waiting, Waiting::offence),
                inputs,
                scratch,
                input -> inputs.get(input).open(scratch));
        for (Waiting each : waiting) {
            add(each.shard(), each.offence(), each.reliance(), paths.of(each.offence()));
        }
        waiting.clear();
        waitingBytes = 0;
    }

    private void add(int shard, Join.Offence offence, FullJoin.Reliance reliance, OffenceFiles.Named paths)
            throws IOException {
        Offender.Kind kind = offence.kind();
        current.clear();
        PackedKey.unpack(key, offence.key(), 0, current);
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
            Offender.Counts counts = requireNonNullElse(offence.counts(), UNCOUNTED);
            format.add(
                    current.array(),
                    new KeyFile.Finding(
                            shard,
                            LABELS[kind.ordinal()],
                            keep,
                            paths.source(),
                            paths.archive(),
                            paths.all(),
                            Lists.transform(offence.columns(), otherColumns::get),
                            counts.source(),
                            counts.archive()));
            heldBytes += current.size() + ADDED_BYTES * (1L + offence.places().size());
        }
        if (heldBytes >= fileBytes) {
            flush();
        }
    }

    OffenderResult.Keys finish(Map<Integer, Digest> joinedRows) throws IOException {
        addWaiting();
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
