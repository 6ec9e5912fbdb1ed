package shardproof.common;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import com.google.common.math.IntMath;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/** One thread's means to advance the SHA-256 of up to 16 messages at once. It needs the Vector API. */
final class Sha256Lanes {
    static final int LANES = 16;

    private static final int BLOCK_BYTES = 64;

    /** So much of each message is copied at a time. */
    private static final int STEP_BYTES = Integer.getInteger("p.step", 1024);

    /** One more block keeps the lanes out of each other's sets in the processor's cache. */
    private static final int LANE_WORDS = (STEP_BYTES + BLOCK_BYTES) / Integer.BYTES;

    private static final int[] FIRST_STATE = fractionsOfPrimes(StrictMath::sqrt, 8).toArray();

    private final VectorSha256 kernel = new VectorSha256();
    private final int[] states = new int[FIRST_STATE.length * LANES];
    private final int[] input = new int[LANES * LANE_WORDS];

    /** Bytes, and how far they have been hashed. It can go on in any lane of any thread. */
    static final class Message {
        private final MemorySegment content;
        private final int[] state = FIRST_STATE.clone();
        private long hashedBytes;

        Message(MemorySegment content) {
            this.content = content;
        }

        /** With the padding. */
        long bytes() {
            return (content.byteSize() + Long.BYTES + BLOCK_BYTES) & -BLOCK_BYTES;
        }

        long bytesLeft() {
            return bytes() - hashedBytes;
        }

        String hex() {
            checkState(bytesLeft() == 0);
            ByteBuffer hash = ByteBuffer.allocate(Sha256.BYTES);
            hash.asIntBuffer().put(state);
            return HexFormat.of().formatHex(hash.array());
        }
    }

    /** FIPS 180-4 takes its constants from the roots of the first primes. */
    static IntStream fractionsOfPrimes(DoubleUnaryOperator root, int count) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(IntMath::isPrime)
                .limit(count)
                .map(prime -> (int) (long) (root.applyAsDouble(prime) * 0x1p32));
    }

    /** Goes on until one of the messages ends. If it fails, all are as they were. */
    void advance(List<Message> messages) {
        checkArgument(!messages.isEmpty() && messages.size() <= LANES);
        long bytes = Long.MAX_VALUE;
        for (int lane = 0; lane < messages.size(); lane++) {
            Message message = messages.get(lane);
            bytes = Math.min(bytes, message.bytesLeft());
            for (int word = 0; word < FIRST_STATE.length; word++) {
                states[word * LANES + lane] = message.state[word];
            }
        }
        for (long done = 0; done < bytes; done += STEP_BYTES) {
            step(messages, done, (int) Math.min(STEP_BYTES, bytes - done));
        }
        for (int lane = 0; lane < messages.size(); lane++) {
            Message message = messages.get(lane);
            message.hashedBytes += bytes;
            for (int word = 0; word < FIRST_STATE.length; word++) {
                message.state[word] = states[word * LANES + lane];
            }
        }
    }

    private void step(List<Message> messages, long done, int bytes) {
        for (int lane = 0; lane < messages.size(); lane++) {
            Message message = messages.get(lane);
            long from = message.hashedBytes + done;
            if (from + bytes <= message.content.byteSize()) {
                MemorySegment.copy(message.content, JAVA_INT_UNALIGNED, from, input, lane * LANE_WORDS, bytes / Integer.BYTES);
            } else {
                padded(message, from, bytes).asIntBuffer().get(input, lane * LANE_WORDS, bytes / Integer.BYTES);
            }
        }
        for (int at = 0; at < bytes; at += BLOCK_BYTES) {
            kernel.compress(states, input, at / Integer.BYTES, LANE_WORDS);
        }
    }

    /** Some bytes that reach into the padding, which is one bit, zeros, and the length in bits. */
    private static ByteBuffer padded(Message message, long from, int bytes) {
        long size = message.content.byteSize();
        ByteBuffer part = ByteBuffer.allocate(bytes);
        if (from <= size) {
            part.put(message.content.asSlice(from).asByteBuffer()).put((byte) 0x80);
        }
        if (from + bytes == message.bytes()) {
            part.putLong(bytes - Long.BYTES, size * Byte.SIZE);
        }
        return part.clear().order(ByteOrder.nativeOrder());
    }
}
