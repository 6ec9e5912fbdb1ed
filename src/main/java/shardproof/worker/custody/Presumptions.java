package shardproof.worker.custody;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import shardproof.manifest.FileEntry;
import shardproof.store.Retention;
import shardproof.store.Retention.Outlook;

/**
 * Spares requests where no deletion rests on the answer, since one for each file can take an hour
 * (journal/one-question-for-each-file.md). The first and the last file of each key on a manifest page are witnesses for
 * those between them, which are asked only if a witness answers otherwise than the page and the store's rules suggest.
 */
final class Presumptions {
    private final List<FileEntry> toAsk = new ArrayList<>();
    private final List<Group> groups = new ArrayList<>();
    private final IdentityHashMap<FileEntry, Presumed> witnesses = new IdentityHashMap<>();

    private record Presumed(FileEntry entry, Outlook outlook, Group group) {}

    /** The files of one page that were read under one key. */
    private static final class Group {
        final List<Presumed> files = new ArrayList<>();
        boolean doubted;

        List<Presumed> between() {
            return files.size() <= 2 ? List.of() : files.subList(1, files.size() - 1);
        }
    }

    /** Nothing is presumed of a file without a recorded key, or of one that may go before {@code keptUntil}. */
    Presumptions(Retention retention, List<List<FileEntry>> pages, @Nullable LocalDate keptUntil) throws IOException {
        Instant needed = keptUntil == null
                ? Instant.MAX
                : keptUntil.atStartOfDay(ZoneOffset.UTC).toInstant();
        for (List<FileEntry> page : pages) {
            Map<String, Group> byKey = new HashMap<>();
            for (FileEntry entry : page) {
                String key = entry.encryptionKey();
                Optional<Outlook> outlook = key == null
                        ? Optional.empty()
                        : retention
                                .presume(entry.file().physical(), key)
                                .filter(each -> !end(each).isBefore(needed));
                if (key == null || outlook.isEmpty()) {
                    toAsk.add(entry);
                } else {
                    Group group = byKey.computeIfAbsent(key, _ -> new Group());
                    group.files.add(new Presumed(entry, outlook.get(), group));
                }
            }
            groups.addAll(byKey.values());
        }
        for (Group group : groups) {
            for (Presumed witness : List.of(group.files.getFirst(), group.files.getLast())) {
                if (witnesses.put(witness.entry(), witness) == null) {
                    toAsk.add(witness.entry());
                }
            }
        }
    }

    /** The witnesses, and the files of which nothing is presumed. */
    List<FileEntry> toAsk() {
        return toAsk;
    }

    /** Takes the answer about one of {@link #toAsk}. */
    void compare(FileEntry entry, Outlook answer) {
        Presumed witness = witnesses.get(entry);
        if (witness != null && !witness.outlook().equals(answer)) {
            witness.group().doubted = true;
        }
    }

    /** Once all answers are compared, the files that have yet to be asked. */
    List<FileEntry> doubted() {
        return groups.stream()
                .filter(group -> group.doubted)
                .flatMap(group -> group.between().stream())
                .map(Presumed::entry)
                .toList();
    }

    /** Visits the files that are never asked. */
    void forEachUpheld(BiConsumer<FileEntry, Outlook> visitor) {
        groups.stream()
                .filter(group -> !group.doubted)
                .flatMap(group -> group.between().stream())
                .forEach(file -> visitor.accept(file.entry(), file.outlook()));
    }

    private static Instant end(Outlook outlook) {
        Instant expires = outlook.expires();
        return expires == null ? Instant.MAX : expires;
    }
}
