package shardproof.common;

import static shardproof.common.Sha256Lanes.LANES;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedSet;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongPredicate;
import shardproof.common.Sha256Lanes.Message;

/**
 * The files in memory that await their SHA-256. With AVX-512, 16 at once take half the time, but one task seldom holds so many of
 * like size. So any task's thread hashes the files of all (journal/sha-256-in-lanes.md).
 */
public final class Sha256Pool {
    /** The lanes save 0.3 CPU seconds a GB, so their trial waits for this many times the usual work. */
    private static final int TRIAL_DELAY = 16;

    private static final VectorChoice<Boolean> IN_LANES =
            new VectorChoice<>(false, () -> VectorSha256.suitsProcessor(), Sha256Pool::sample);

    public static final Sha256Pool SHARED = new Sha256Pool(Sha256Pool::suits);

    /** A smaller file would not earn back its turn at the lock. Others would wait too long for a larger one. */
    private static final long LEAST_BYTES = Integer.getInteger("p.least", 8 << 10);

    private static final long MOST_BYTES = Integer.getInteger("p.most", 16 << 20);

    /** However few lanes are filled, they take as long as hashing so many of them one by one. */
    private static final int COST_IN_LANES = Integer.getInteger("p.cost", 10);

    /** A thread goes back to its own task after so many bytes in each lane. */
    private static final long HELP_BYTES = 4 << 20;

    private final LongPredicate takesSize;
    private final Lock lock = new ReentrantLock();

    /** The oldest first. None of them is in a batch. */
    private final SequencedSet<Hash> waiting = new LinkedHashSet<>();

    private final Deque<Sha256Lanes> idleLanes = new ArrayDeque<>();

    /** One file's hash. Its bytes must not change until it is finished or closed, and are not read after that. */
    public final class Hash implements AutoCloseable {
        private final Message message;
        private final Member owner;
        private final Condition givenBack = lock.newCondition();
        private boolean inBatch;

        /** Whether its owner wants it back, so that no other thread may take it. */
        private boolean recalled;

        private Hash(MemorySegment content, Member owner) {
            message = new Message(content);
            this.owner = owner;
        }

        /** The SHA-256 in hexadecimal, or nothing if the caller would be faster to compute it alone. */
        public Optional<String> finish() {
            close();
            while (message.bytesLeft() > 0) {
                // Giving up would lose all that has been done.
                long ownLanes = message.bytes() / message.bytesLeft();
                if (advance(List.of(this), COST_IN_LANES - ownLanes) == 0) {
                    return Optional.empty();
                }
            }
            return Optional.of(message.hex());
        }

        @Override
        public void close() {
            lock.lock();
            try {
                recalled = true;
                waiting.remove(this);
                while (inBatch) {
                    givenBack.awaitUninterruptibly();
                }
            } finally {
                lock.unlock();
            }
        }
    }

    /** One task's way to the pool. Closing it lets go of the files that the task has abandoned. */
    public final class Member implements AutoCloseable {
        private boolean closed;

        /** Any thread may call it, and none hashes meanwhile. The result is empty if the lanes do not suit this file or machine. */
        public Optional<Hash> offer(MemorySegment content) {
            if (!takesSize.test(content.byteSize())) {
                return Optional.empty();
            }
            Hash hash = new Hash(content, this);
            lock.lock();
            try {
                if (!closed) {
                    waiting.addLast(hash);
                }
            } finally {
                lock.unlock();
            }
            return Optional.of(hash);
        }

        /** Hashes for a while, if every lane can be filled. Most files are then done before their owners ask. */
        public void help() {
            long done = 0;
            for (long bytes; done < HELP_BYTES && (bytes = advance(List.of(), LANES)) > 0; ) {
                done += bytes;
            }
        }

        @Override
        public void close() {
            lock.lock();
            try {
                closed = true;
                waiting.removeIf(hash -> hash.owner.closed);
            } finally {
                lock.unlock();
            }
        }
    }

    Sha256Pool(LongPredicate takesSize) {
        this.takesSize = takesSize;
    }

    /** Advances one batch until a file ends, and returns the bytes of each lane, or 0 if too few others wait. */
    private long advance(List<Hash> own, long leastOthers) {
        List<Hash> others = new ArrayList<>(LANES);
        Sha256Lanes lanes;
        lock.lock();
        try {
            if (waiting.size() < leastOthers) {
                return 0;
            }
            lanes = idleLanes.isEmpty() ? new Sha256Lanes() : idleLanes.pop();
            while (own.size() + others.size() < LANES && !waiting.isEmpty()) {
                others.add(waiting.removeFirst());
                others.getLast().inBatch = true;
            }
        } finally {
            lock.unlock();
        }
        try {
            List<Message> batch = new ArrayList<>(LANES);
            own.forEach(hash -> batch.add(hash.message));
            others.forEach(hash -> batch.add(hash.message));
            long before = batch.getFirst().bytesLeft();
            lanes.advance(batch);
            return before - batch.getFirst().bytesLeft();
        } finally {
            giveBack(others, lanes);
        }
    }

    private void giveBack(List<Hash> batch, Sha256Lanes lanes) {
        lock.lock();
        try {
            // Nothing is allocated in this loop, so a lack of memory leaves no owner waiting.
            for (int lane = 0; lane < batch.size(); lane++) {
                batch.get(lane).inBatch = false;
                batch.get(lane).givenBack.signalAll();
            }
            for (Hash hash : batch.reversed()) {
                if (hash.message.bytesLeft() > 0 && !hash.recalled && !hash.owner.closed) {
                    waiting.addFirst(hash);
                }
            }
            idleLanes.push(lanes);
        } finally {
            lock.unlock();
        }
    }

    private static boolean suits(long bytes) {
        if (bytes < LEAST_BYTES || bytes > MOST_BYTES) {
            return false;
        }
        IN_LANES.count(bytes / TRIAL_DELAY);
        return IN_LANES.get();
    }

    /** Messages that end at many places in a block. */
    private static Function<Boolean, Object> sample() {
        byte[] bytes = new byte[18 << 10];
        new Random(0).nextBytes(bytes);
        MemorySegment all = MemorySegment.ofBuffer(ByteBuffer.allocateDirect(bytes.length).put(0, bytes));
        List<MemorySegment> contents = new ArrayList<>();
        for (long lane = 0; lane < LANES; lane++) {
            contents.add(all.asSlice(5 * lane));
        }
        Sha256Lanes lanes = new Sha256Lanes();
        return inLanes -> {
            if (!inLanes) {
                return contents.stream().map(Sha256::hex).toList();
            }
            List<Message> messages = contents.stream().map(Message::new).toList();
            List<Message> left = new ArrayList<>(messages);
            while (!left.isEmpty()) {
                lanes.advance(left);
                left.removeIf(message -> message.bytesLeft() == 0);
            }
            return messages.stream().map(Message::hex).toList();
        };
    }
}
