package shardproof.log.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.log.ListMachine.entry;
import static shardproof.log.ListMachine.padded;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.log.ListMachine;
import shardproof.log.NotLeaderException;

class LocalLogTest {
    @TempDir
    Path folder;

    @Test
    void keepsOrderAndRepliesAcrossReopening() throws IOException {
        try (var log = LocalLog.open(folder, new ListMachine())) {
            List<CompletableFuture<byte[]>> replies =
                    numbers(5000).stream().map(n -> log.append(entry(n))).toList();
            log.barrier().join();
            assertThat(replies.stream().map(reply -> new String(reply.resultNow(), UTF_8)))
                    .isEqualTo(numbers(5000));
        }
        write("5000");
        assertThat(read()).isEqualTo(numbers(5001));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                .isEqualTo("rwx------");
    }

    @Test
    void aFolderThatHasKeptOnlyItsMarkIsNoNewOne() throws IOException {
        write("release");
        FolderMark.renew(folder);
        Files.delete(folder.resolve("head"));
        Files.delete(folder.resolve("entries-0"));

        assertThatThrownBy(this::read)
                .isInstanceOf(DamagedStateException.class)
                .hasMessageContainingAll("bundle", "keep every");
        assertThatThrownBy(() -> write("anew")).isInstanceOf(DamagedStateException.class);
    }

    @Test
    void readingCreatesNothing() throws IOException {
        LocalLog.read(folder.resolve("absent"), new ListMachine());
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void readersSeeAllThatWasAcknowledgedWhileSnapshotsBoundTheFile() throws Exception {
        var acknowledged = new AtomicInteger();
        var writer = new FutureTask<>(() -> {
            try (var log = LocalLog.open(folder, new ListMachine())) {
                for (String number : numbers(200)) {
                    log.append(padded(number, 300_000)).join();
                    acknowledged.incrementAndGet();
                }
            }
            return null;
        });
        new Thread(writer).start();
        while (!writer.isDone()) {
            int before = acknowledged.get();
            List<String> seen = read();
            assertThat(seen).hasSizeGreaterThanOrEqualTo(before).isEqualTo(numbers(seen.size()));
        }
        writer.get();
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("head", "lock", "entries-50");
        assertThat(read()).isEqualTo(numbers(200));
    }

    @Test
    void dropsATornTailOfAnyLength() throws IOException {
        write("kept");
        byte[] head = Files.readAllBytes(folder.resolve("head"));
        int keptBytes = (int) Files.size(folder.resolve("entries-0"));
        write("torn");
        byte[] whole = Files.readAllBytes(folder.resolve("entries-0"));
        for (int length = keptBytes; length < whole.length; length++) {
            for (int zeros : new int[] {0, 64}) {
                Files.write(folder.resolve("head"), head);
                Files.write(folder.resolve("entries-0"), Arrays.copyOf(Arrays.copyOf(whole, length), length + zeros));
                write("next");
                assertThat(read()).containsExactly("kept", "next");
            }
        }
    }

    @Test
    void anOldHeadHidesNoEntry() throws IOException {
        write("verdict");
        byte[] head = Files.readAllBytes(folder.resolve("head"));
        write("void");
        Files.write(folder.resolve("head"), head);
        assertThat(read()).containsExactly("verdict", "void");
    }

    @Test
    void refusesEveryChangedByteEveryTruncationAndEachMissingFile() throws IOException {
        try (var log = LocalLog.open(folder, new ListMachine())) {
            log.append(padded("a", 2 << 20)).join();
        }
        write("void");
        for (Path file : List.of(folder.resolve("head"), folder.resolve("entries-1"))) {
            byte[] good = Files.readAllBytes(file);
            for (int at = 0; at < good.length; at++) {
                byte[] changed = good.clone();
                changed[at] ^= 0x10;
                assertRefused(Files.write(file, changed));
                assertRefused(Files.write(file, Arrays.copyOf(good, at)));
            }
            Files.delete(file);
            assertRefused(file);
            Files.write(file, good);
        }
        assertThat(read()).containsExactly("a", "void");
    }

    @Test
    void aSecondWriterWaitsItsTurn() throws Exception {
        var second = new FutureTask<>(() -> {
            write("second");
            return null;
        });
        try (var log = LocalLog.open(folder, new ListMachine())) {
            new Thread(second).start();
            assertThatThrownBy(() -> second.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            log.append(entry("first")).join();
        }
        second.get();
        assertThat(read()).containsExactly("first", "second");
    }

    @Test
    void aClosedLogRefusesCalls() throws IOException {
        var log = LocalLog.open(folder, new ListMachine());
        log.close();
        assertThat(log.append(entry("late")).exceptionNow()).isInstanceOf(NotLeaderException.class);
        assertThat(log.barrier().exceptionNow()).isInstanceOf(NotLeaderException.class);
    }

    @Test
    void openingOnAFullDiskNamesTheFolder() throws IOException {
        write("kept");
        Files.createSymbolicLink(folder.resolve("head.draft"), Path.of("/dev/full"));

        assertThatThrownBy(() -> write("refused")).hasMessageStartingWith("cannot write to " + folder + ": ");
    }

    private void assertRefused(Path file) {
        assertThatThrownBy(() -> LocalLog.open(folder, new ListMachine()))
                .isInstanceOf(IOException.class)
                .hasMessageContainingAll(file.toString(), "run verify again");
    }

    private void write(String text) throws IOException {
        try (var log = LocalLog.open(folder, new ListMachine())) {
            log.append(entry(text)).join();
        }
    }

    private List<String> read() throws IOException {
        var machine = new ListMachine();
        LocalLog.read(folder, machine);
        return machine.entries();
    }

    private static List<String> numbers(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).toList();
    }
}
