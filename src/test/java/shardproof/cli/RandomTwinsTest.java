package shardproof.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A careless operator of a job with {@code unique: false}, whose table has only three different rows. No release or audit may pass
 * unless each row that was ever released has a copy of its own. {@code -Dtwins.seeds=500} plays more sequences.
 */
@Tag("slow")
class RandomTwinsTest {
    private static final List<String> ROWS = List.of("1,a", "1,b", "2,a");
    private static final int STEPS = 20;

    @TempDir
    private Path root;

    private final Map<String, List<String>> exports = new TreeMap<>();
    private final Map<String, List<String>> archive = new TreeMap<>();
    private final Set<String> released = new TreeSet<>();
    private final Multiset<String> owed = HashMultiset.create();
    private final List<String> story = new ArrayList<>();
    private SqlSite site;
    private Random dice;
    private @Nullable Path bundle;
    private boolean bundleIsCurrent;
    private int names;
    private int lastCopied;

    /** The seed 19 offers twins of a top-up that a restore has lost. */
    static IntStream seeds() {
        int first = Integer.getInteger("twins.first", 19);
        return IntStream.range(first, first + Integer.getInteger("twins.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReleasedRowHasACopyOfItsOwn(int seed) throws IOException {
        site = new SqlSite(root);
        dice = new Random(seed * 0x9E3779B97F4A7C15L);
        Files.writeString(root.resolve("secret"), "a passphrase that is long enough");
        export(anyRows(), true);
        assertThat(release()).isTrue();
        saveBundle();
        for (int step = 0; step < STEPS; step++) {
            switch (dice.nextInt(16)) {
                case 0, 1, 2, 3 -> offer(anyRows(), true);
                case 4, 5, 6, 7 -> offer(twins(), false);
                case 8 -> offer(twins(), true);
                case 9 -> rewriteArchive(dice.nextInt(3) == 0);
                case 10 -> erase();
                case 11 -> accept();
                case 12, 13 -> audit();
                case 14 -> saveBundle();
                default -> restore();
            }
        }
    }

    private List<String> anyRows() {
        return dice.ints(1 + dice.nextInt(2), 0, ROWS.size())
                .mapToObj(ROWS::get)
                .toList();
    }

    /** Equals of the archive's latest rows, which the digests could take for their copies. */
    private List<String> twins() {
        List<String> all = archived();
        int count = dice.nextInt(3) == 0 ? all.size() : Math.min(lastCopied, all.size());
        return all.subList(all.size() - count, all.size());
    }

    private void offer(List<String> rows, boolean copied) throws IOException {
        export(rows, copied);
        if (!release() && dice.nextInt(5) > 0) {
            dropWaitingExports();
        }
    }

    private void export(List<String> rows, boolean copied) throws IOException {
        String name = nextName();
        story.add("export " + name + rows + (copied ? " with copies" : ""));
        write(exports, "src", name, rows);
        if (copied) {
            write(archive, "arc", name, rows);
            lastCopied = rows.size();
        }
    }

    private String nextName() {
        return "%03d.csv".formatted(names++);
    }

    private boolean release() throws IOException {
        // Once released files are gone, the count is that of the late rows.
        boolean passed = release(exports.keySet()) || release(waiting());
        if (passed) {
            bundleIsCurrent = false;
            String printed = Files.readString(root.resolve("evidence/shard-0.files0"));
            for (String path : Splitter.on('\0').omitEmptyStrings().split(printed)) {
                String name = Path.of(path).getFileName().toString();
                if (released.add(name)) {
                    owed.addAll(exports.get(name));
                    requireOwedRows();
                }
            }
            for (int tries = dice.nextInt(6); tries > 0; tries--) {
                deleteReleased();
            }
        }
        return passed;
    }

    private boolean release(Set<String> counted) throws IOException {
        int rows = counted.stream().mapToInt(name -> exports.get(name).size()).sum();
        site.describe(
                "body: string", "path: 'src/', format: csv, rows: " + rows, "path: arc/, format: csv", "unique: false");
        return passes("verify", site.job(), "--release", "--shards", 0, "--out", root.resolve("evidence"));
    }

    private Set<String> waiting() {
        Set<String> waiting = new TreeSet<>(exports.keySet());
        waiting.removeAll(released);
        return waiting;
    }

    private void deleteReleased() throws IOException {
        for (String name : released) {
            if (exports.containsKey(name) && dice.nextInt(3) > 0) {
                story.add("delete " + name);
                remove(exports, "src", name);
            }
        }
    }

    private void dropWaitingExports() throws IOException {
        for (String name : waiting()) {
            story.add("drop " + name);
            remove(exports, "src", name);
            remove(archive, "arc", name);
        }
    }

    private void rewriteArchive(boolean losing) throws IOException {
        List<String> rows = archived();
        if (losing && !rows.isEmpty()) {
            rows.remove(dice.nextInt(rows.size()));
        }
        replaceArchive(rows);
    }

    private void erase() throws IOException {
        if (passes("erase", site.job(), "--before", "id=2", "--reason", "asked")) {
            bundleIsCurrent = false;
            owed.removeIf(row -> row.startsWith("1,"));
            List<String> rows = archived();
            rows.removeIf(row -> row.startsWith("1,") && dice.nextInt(4) > 0);
            replaceArchive(rows);
        }
    }

    private void accept() {
        if (passes("erase", site.job(), "--gone", "--shards", 0, "--reason", "lost")) {
            bundleIsCurrent = false;
            Multisets.retainOccurrences(owed, HashMultiset.create(archived()));
        }
    }

    private void audit() {
        if (passes("audit", site.job())) {
            requireOwedRows();
        }
    }

    private void saveBundle() {
        Path next = root.resolve(names++ + ".zip");
        if (passes("bundle", site.job(), "--out", next, "--passphrase-file", root.resolve("secret"))) {
            bundle = next;
            bundleIsCurrent = true;
        }
    }

    /** A ledger can know nothing of a lost top-up whose rows are lost too, so the archive must be whole. */
    private void restore() throws IOException {
        if (bundle != null && holdsOwedRows()) {
            Files.move(root.resolve("state"), root.resolve("lost" + names++));
            // The account's checkpoints would notice an older bundle.
            MoreFiles.deleteRecursively(Result.checkpoints(root).folder(), RecursiveDeleteOption.ALLOW_INSECURE);
            assertThat(passes("restore", "--bundle", bundle, "--passphrase-file", root.resolve("secret")))
                    .isTrue();
            if (bundleIsCurrent) {
                passes("withdraw", site.job(), "--shards", 0, "--reason", "no release is lacking");
            }
            offer(twins(), false);
        }
    }

    private boolean passes(Object... arguments) {
        Result result = site.run(arguments);
        story.add(arguments[0] + (List.of(arguments).contains("--gone") ? " --gone: " : ": ") + result.exitCode());
        assertThat(result.exitCode()).as("%s%n%s", story, result.err()).isBetween(0, 3);
        return result.exitCode() == 0;
    }

    private void requireOwedRows() {
        assertThat(holdsOwedRows())
                .as("%s holds %s after %s", archive, owed, story)
                .isTrue();
    }

    private boolean holdsOwedRows() {
        return Multisets.containsOccurrences(HashMultiset.create(archived()), owed);
    }

    private List<String> archived() {
        return new ArrayList<>(archive.values().stream().flatMap(List::stream).toList());
    }

    private void replaceArchive(List<String> rows) throws IOException {
        story.add("rewrite " + rows);
        for (String name : List.copyOf(archive.keySet())) {
            remove(archive, "arc", name);
        }
        write(archive, "arc", nextName(), rows);
    }

    private void write(Map<String, List<String>> side, String folder, String name, List<String> rows)
            throws IOException {
        side.put(name, rows);
        Files.writeString(
                Files.createDirectories(root.resolve(folder)).resolve(name),
                rows.stream().map(row -> row + "\n").collect(joining("", "id,body\n", "")));
    }

    private void remove(Map<String, List<String>> side, String folder, String name) throws IOException {
        side.remove(name);
        Files.deleteIfExists(root.resolve(folder).resolve(name));
    }
}
