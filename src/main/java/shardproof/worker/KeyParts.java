package shardproof.worker;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import shardproof.common.Json;
import shardproof.format.keys.ValueShape;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.FullJoin;
import shardproof.reconcile.Offender;
import shardproof.row.Column;
import shardproof.row.Encoding;
import shardproof.row.Values;
import shardproof.task.OffenderResult;
import shardproof.workstore.Block;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/**
 * Stores a join's offending keys in parts of bounded size, each of which becomes one file. A key's record is its shard, its
 * kind, its reliance, and its length and bytes.
 */
@SuppressWarnings("EnumOrdinal") // The build that writes a part also reads it.
final class KeyParts implements FullJoin.Sink {
    private static final int FIXED_BYTES = 2 * Integer.BYTES + 2;
    private static final int MOST_PART_BYTES = 32 << 20;
    private static final int MOST_VALUE_CHARACTERS = 16 << 10;
    private static final Offender.Kind[] KINDS = Offender.Kind.values();
    private static final FullJoin.Reliance[] RELIANCES = FullJoin.Reliance.values();

    private final Job job;
    private final List<Column> key;
    private final Scratch scratch;
    private final long partBytes;
    private final List<Ref> parts = new ArrayList<>();
    private final ValueShape[] shapes;
    private final long[] totals;
    private final Set<String> misplacedValues = new TreeSet<>();
    private long valueCharacters;
    private ByteBuffer part = ByteBuffer.allocate(0);

    /** Takes the records of a part. */
    interface Visitor {
        void accept(int shard, Offender.Kind kind, FullJoin.Reliance reliance, int keyOffset, int keyBytes);
    }

    KeyParts(TaskContext context, Scratch scratch) {
        this.scratch = scratch;
        job = context.job;
        key = job.keyColumns();
        partBytes = Math.min(MOST_PART_BYTES, context.budgetBytes / 16);
        shapes = Collections.nCopies(key.size(), ValueShape.PLAIN).toArray(ValueShape[]::new);
        totals = new long[job.shardCount() * KINDS.length];
    }

    static void visit(byte[] part, Visitor visitor) {
        for (ByteBuffer in = ByteBuffer.wrap(part); in.hasRemaining(); ) {
            int shard = in.getInt();
            Offender.Kind kind = KINDS[in.get()];
            FullJoin.Reliance reliance = RELIANCES[in.get()];
            int length = in.getInt();
            visitor.accept(shard, kind, reliance, in.position(), length);
            in.position(in.position() + length);
        }
    }

    @Override
    public void accept(int shard, Offender.Kind kind, FullJoin.Reliance reliance, byte[] bytes) throws IOException {
        if (part.position() >= partBytes) {
            flush();
        }
        if (part.remaining() < FIXED_BYTES + bytes.length) {
            int room = (int) Math.min(partBytes, 4L * part.position());
            part = ByteBuffer.allocate(room + FIXED_BYTES + bytes.length).put(part.flip());
        }
        part.putInt(shard)
                .put((byte) kind.ordinal())
                .put((byte) reliance.ordinal())
                .putInt(bytes.length)
                .put(bytes);
        totals[shard * KINDS.length + kind.ordinal()]++;
        for (int column = 0, at = 0; column < shapes.length; at += Encoding.length(bytes, at), column++) {
            shapes[column] = shapes[column].plus(ValueShape.of(key.get(column).type(), bytes, at));
        }
        if (reliance == FullJoin.Reliance.ARCHIVED && valueCharacters < MOST_VALUE_CHARACTERS) {
            String value = requireNonNull(Values.keyText(key, bytes).get(job.shardColumn()));
            valueCharacters += misplacedValues.add(value) ? value.length() : 0;
        }
    }

    OffenderResult.Keys finish(Map<Integer, Digest> joinedRows) throws IOException {
        if (part.position() > 0) {
            flush();
        }
        Map<Integer, Map<Offender.Kind, Long>> byShard = new TreeMap<>();
        for (int at = 0; at < totals.length; at++) {
            if (totals[at] > 0) {
                byShard.computeIfAbsent(at / KINDS.length, _ -> new EnumMap<>(Offender.Kind.class))
                        .put(KINDS[at % KINDS.length], totals[at]);
            }
        }
        return new OffenderResult.Keys(
                scratch.putWhole(Json.bytes(parts)), byShard, joinedRows, List.of(shapes), misplacedValues);
    }

    private void flush() throws IOException {
        parts.add(scratch.put(List.of(new Block(0, part.flip()))));
        part.clear();
    }
}
