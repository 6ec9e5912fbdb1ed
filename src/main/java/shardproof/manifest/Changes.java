package shardproof.manifest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the files by which two lists of files differ, holding one page of each at a time. A name is {@code path was
 * added}, {@code changed} or {@code removed}.
 */
public final class Changes {
    /** No list of names is longer. A search that finds fewer has missed none. */
    public static final int MAX_NAMES = 10;

    /** A page, or a list of files not yet read. Equal {@code identity} means equal entries. */
    public record Part(String identity, Span span, Source source) {}

    public interface Source {
        List<FileEntry> read() throws IOException;
    }

    private final List<Part> before;
    private final List<Part> now;
    private final Predicate<FileEntry> matters;
    private final List<String> arrivals = new ArrayList<>();
    private final List<String> removals = new ArrayList<>();
    private final List<String> overwrites = new ArrayList<>();
    private long compared;
    private boolean anyChanged;

    /** Looks only at entries that {@code matters} accepts. */
    public Changes(List<Part> before, List<Part> now, Predicate<FileEntry> matters) {
        this.before = before;
        this.now = now;
        this.matters = matters;
    }

    /** Finds files that are new, or differ in version or content. */
    public void findArrivals() throws IOException {
        pair(now, before, () -> arrivals.size() == MAX_NAMES, (ours, theirs) -> {
            compared += matters.test(ours) ? 1 : 0;
            if (theirs == null ? matters.test(ours) : differ(ours, theirs)) {
                note(arrivals, ours, theirs == null ? "added" : "changed");
                anyChanged |= theirs != null;
            }
        });
    }

    /** Whether {@link #findArrivals} has found every arrival, and each under a new path, so that nothing is overwritten. */
    public boolean onlyAdded() {
        return !anyChanged && arrivals.size() < MAX_NAMES;
    }

    /** Finds files that are gone, and files whose rows have given way to other content, until {@code enough}. */
    public void findLosses(BooleanSupplier enough) throws IOException {
        // A table can delete a file's rows, and leave its bytes.
        findLosses(enough, entry -> entry.sha256() + entry.file().detailsSha256());
    }

    /** The same for files that have only been listed, of which any new version may have other content. */
    public void findListedLosses(BooleanSupplier enough) throws IOException {
        findLosses(enough, FileEntry::file);
    }

    private void findLosses(BooleanSupplier enough, Function<FileEntry, @Nullable Object> content) throws IOException {
        pair(before, now, enough, (ours, theirs) -> {
            if (theirs == null && matters.test(ours)) {
                note(removals, ours, "removed");
            } else if (theirs != null
                    && matters.test(ours)
                    && !Objects.equals(content.apply(ours), content.apply(theirs))) {
                note(overwrites, ours, "changed");
            }
        });
    }

    /** The first few removals and overwrites, as one phrase. */
    public static String losses(List<String> removals, List<String> overwrites) {
        return Stream.concat(removals.stream(), overwrites.stream())
                .limit(MAX_NAMES)
                .collect(Collectors.joining("; "));
    }

    public List<String> arrivals() {
        return List.copyOf(arrivals);
    }

    public List<String> removals() {
        return List.copyOf(removals);
    }

    public List<String> overwrites() {
        return List.copyOf(overwrites);
    }

    /** How many files that matter {@link #findArrivals} has met. */
    public long compared() {
        return compared;
    }

    /** Gives each entry of {@code subjects} with the entry of the same path among {@code others}, if there is one. */
    private static void pair(
            List<Part> subjects,
            List<Part> others,
            BooleanSupplier enough,
            BiConsumer<FileEntry, @Nullable FileEntry> action)
            throws IOException {
        Set<String> shared = others.stream().map(Part::identity).collect(Collectors.toSet());
        for (Part subject : subjects) {
            if (enough.getAsBoolean() || shared.contains(subject.identity())) {
                continue;
            }
            Map<String, FileEntry> unmatched = new LinkedHashMap<>();
            subject.source().read().forEach(entry -> unmatched.put(entry.path(), entry));
            for (Part other : others) {
                if (!other.span().mayOverlap(subject.span())) {
                    continue;
                }
                for (FileEntry theirs : other.source().read()) {
                    FileEntry ours = unmatched.remove(theirs.path());
                    if (ours != null) {
                        action.accept(ours, theirs);
                    }
                }
            }
            unmatched.values().forEach(entry -> action.accept(entry, null));
        }
    }

    private static void note(List<String> names, FileEntry entry, String what) {
        if (names.size() < MAX_NAMES) {
            names.add(entry.path() + " was " + what);
        }
    }

    private boolean differ(FileEntry left, FileEntry right) {
        boolean otherContent = left.sha256() != null
                && right.sha256() != null
                && !left.sha256().equals(right.sha256());
        return (otherContent || !left.file().equals(right.file())) && (matters.test(left) || matters.test(right));
    }
}
