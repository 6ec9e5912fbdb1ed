package shardproof.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import shardproof.store.local.MemoryAdvice;

class BuffersTest {
    private static final int MIB = 1 << 20;

    @Test
    void aFileThatTheDiskCannotTakeIsTheWorkersFaultBeforeAnythingIsRead(@TempDir Path spool) {
        assertThatThrownBy(() -> new Buffers(spool, 1024).requireRoom(Long.MAX_VALUE))
                .isInstanceOf(WorkerDiskException.class)
                .hasMessageContaining(spool.toString());
    }

    @Test
    void laterJobsReuseTheMemoryOfEarlierOnes(@TempDir Path folder) throws IOException {
        Set<Long> addresses = new HashSet<>();
        List<Buffers> jobs =
                Stream.generate(() -> new Buffers(folder, 64 * MIB)).limit(8).toList();
        for (Buffers job : jobs) {
            try (Buffers.Lender lender = job.new Lender();
                    Buffers.Buffer buffer = lender.take(20 * MIB)) {
                addresses.add(buffer.bytes().address());
            }
        }

        assertThat(addresses).hasSize(1);
    }

    @Test
    void aBufferThatOutlivesItsTaskReturnsToThePool(@TempDir Path folder) throws IOException {
        Set<Long> addresses = new HashSet<>();
        for (int task = 0; task < 40; task++) {
            Buffers.Buffer late;
            try (Buffers.Lender lender = new Buffers(folder, 64 * MIB).new Lender()) {
                late = lender.take(4 * MIB);
            }
            addresses.add(late.bytes().address());
            late.close();
        }

        // Other tests draw on the same pool.
        assertThat(addresses).hasSizeLessThan(10);
    }

    @Test
    void onlyOneOfATasksBuffersIsLargerThanItNeedsToBe(@TempDir Path folder) throws IOException {
        try (Buffers.Lender lender = new Buffers(folder, 64 * MIB).new Lender()) {
            List<MemorySegment> large = List.of(DirectMemory.SHARED.take(16 * MIB), DirectMemory.SHARED.take(16 * MIB));
            try (Buffers.Buffer first = lender.take(5 * MIB)) {
                large.forEach(DirectMemory.SHARED::giveBack);
                try (Buffers.Buffer second = lender.take(5 * MIB)) {
                    assertThat(large)
                            .map(MemorySegment::address)
                            .doesNotContain(
                                    first.bytes().address(), second.bytes().address());
                }
            }
        }
    }

    @Test
    void largerIdleMemoryServesBeforeNewMemoryIsTouched() {
        DirectMemory pool = new DirectMemory(16 * MIB);
        List<MemorySegment> idle = List.of(pool.take(MIB), pool.take(4 * MIB), pool.take(8 * MIB));
        idle.forEach(pool::giveBack);

        assertThat(pool.takeAtLeast(2 * MIB)).isSameAs(idle.get(1));
        assertThat(pool.take(2 * MIB)).isNotIn(idle);
    }

    @Test
    void aSpoolFileServesAgainButNeverTwoAtOnce(@TempDir Path folder) throws IOException {
        SpoolFiles spools = new SpoolFiles(folder);
        long address;
        try (Buffers.Buffer first = spools.take(2 * MIB)) {
            address = first.bytes().address();
        }

        try (Buffers.Buffer second = spools.take(MIB);
                Buffers.Buffer third = spools.take(MIB)) {
            assertThat(second.bytes())
                    .returns(address, MemorySegment::address)
                    .returns((long) MIB, MemorySegment::byteSize);
            assertThat(third.bytes().asOverlappingSlice(second.bytes())).isEmpty();
        }
    }

    @Test
    void idleSpoolFilesThatAreTooSmallAreDeleted(@TempDir Path folder) throws IOException {
        SpoolFiles spools = new SpoolFiles(folder);
        Buffers.Buffer small = spools.take(MIB);
        small.close();

        spools.take(2 * MIB).close();

        assertThat(small.bytes().scope().isAlive()).isFalse();
    }

    @Test
    void aFullPoolKeepsNoMore() {
        DirectMemory pool = new DirectMemory(MIB);
        List<MemorySegment> taken = List.of(pool.take(MIB), pool.take(MIB));
        taken.forEach(pool::giveBack);

        assertThat(pool.take(MIB)).isSameAs(taken.getFirst());
        assertThat(pool.take(MIB)).isNotIn(taken);
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void onlyMemoryThatIsDroppedLosesItsPages() {
        DirectMemory pool = new DirectMemory(4 * MIB);
        List<MemorySegment> taken = Stream.generate(() -> pool.take(4 * MIB).fill((byte) 1))
                .limit(3)
                .toList();
        pool.giveBack(taken.get(0));
        pool.giveBack(taken.get(1));
        assertThat(taken).map(BuffersTest::isIntact).containsExactly(true, false, true);

        var _ = pool.take(MIB);
        assertThat(taken).map(BuffersTest::isIntact).containsExactly(false, false, true);
    }

    @Test
    void discardingSparesTheBytesAround() {
        MemorySegment all = new DirectMemory(0).take(MIB).fill((byte) 1);
        for (int start = 1; start < 10_000; start += 97) {
            MemorySegment part = all.asSlice(start, start + 1L);
            MemoryAdvice.discard(part);
            part.fill((byte) 1);
        }
        assertThat(isIntact(all)).isTrue();
    }

    private static boolean isIntact(MemorySegment memory) {
        return !Bytes.contains(memory.toArray(ValueLayout.JAVA_BYTE), (byte) 0);
    }

    @Test
    void aPoolFullOfOneSizeMakesRoomForAnother() {
        DirectMemory pool = new DirectMemory(2 * MIB);
        pool.giveBack(pool.take(2 * MIB));
        MemorySegment small = pool.take(MIB);
        pool.giveBack(small);

        assertThat(pool.take(MIB)).isSameAs(small);
    }
}
