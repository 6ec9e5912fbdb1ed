package shardproof.worker;

import static java.util.Comparator.comparing;

import com.google.common.base.Strings;
import com.google.common.collect.Collections2;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import shardproof.job.Layout;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.FileFingerprints;
import shardproof.manifest.Span;
import shardproof.store.StoredFile;
import shardproof.store.local.LocalVersion;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;

/** Knows the files of a lost page by its span. Renaming a folder changes only the start of their paths, and none of their versions. */
record RenamedPages(TaskContext context, Manifests manifests) {
    CustodyResult.Recognized run(CustodyTask.Renamed task) throws IOException {
        ListMultimap<String, Span> byLastName = Multimaps.index(task.spans(), span -> nameOf(span.last()));
        int longest = task.spans().stream().mapToInt(Span::files).max().orElse(0);
        List<StoredFile> recent = new ArrayList<>();
        List<String> found = new ArrayList<>();
        Map<String, FileEntry> oldestByFolder = new TreeMap<>();
        List<Changes.Part> now = task.now().stream().map(manifests::part).toList();
        manifests.readAhead(now, part -> part.span(), part -> part.source().read(), (_, entries) -> {
            recent.subList(0, Math.max(0, recent.size() - longest)).clear();
            for (FileEntry entry : entries) {
                recent.add(entry.file());
                oldestByFolder.merge(
                        Layout.folderOf(entry.path()), entry, BinaryOperator.minBy(comparing(RenamedPages::changedAt)));
                if (found.size() < Changes.MAX_NAMES
                        && byLastName.get(nameOf(entry.path())).stream().anyMatch(span -> endsWith(recent, span))) {
                    found.add(entry.path());
                }
            }
        });
        return new CustodyResult.Recognized(found.isEmpty() ? singly(task, oldestByFolder.values()) : found, false);
    }

    /** If a folder has any file left of a manifest, then its oldest one is in that manifest too. */
    private List<String> singly(CustodyTask.Renamed task, Collection<FileEntry> oldest) throws IOException {
        Set<FileEntry> suspects = new LinkedHashSet<>();
        for (CustodyTask.FingerprintsRef part : task.roster()) {
            Map<StoredFile, FileEntry> asThen = asThen(part.spans(), oldest);
            Map<StoredFile, Long> strangers =
                    new HashMap<>(Maps.asMap(asThen.keySet(), context.fileFingerprints::fingerprint));
            FileFingerprints.strike(context.evidence.get(part.sha256()), part.spans(), strangers);
            asThen.keySet().removeAll(strangers.keySet());
            suspects.addAll(asThen.values());
        }
        suspects.addAll(asThen(
                        task.unreleased(),
                        Collections2.filter(oldest, entry -> changedAt(entry).isBefore(task.verifiedAt())))
                .values());
        List<String> found = new ArrayList<>();
        for (FileEntry entry : suspects) {
            if (found.size() < Changes.MAX_NAMES
                    && FileIdentities.hasOneName(entry)
                    && !FileIdentities.changedSince(entry)) {
                found.add(entry.path());
            }
        }
        return found;
    }

    /** The files by each path that they can have had within the spans. */
    private static Map<StoredFile, FileEntry> asThen(List<Span> spans, Collection<FileEntry> entries) {
        Map<StoredFile, FileEntry> asThen = new LinkedHashMap<>();
        for (Span span : spans) {
            String then = folderOf(span);
            for (FileEntry entry : entries) {
                String path = entry.path();
                for (int slash = path.indexOf('/'); slash >= 0; slash = path.indexOf('/', slash + 1)) {
                    StoredFile former = moved(entry.file(), slash, then);
                    if (span.holds(former.path())) {
                        asThen.put(former, entry);
                    }
                }
            }
        }
        return asThen;
    }

    private static StoredFile moved(StoredFile file, int folderLength, String to) {
        return new StoredFile(to + file.path().substring(folderLength), file.size(), file.version(), file.regular());
    }

    private static String folderOf(Span span) {
        return span.first()
                .substring(0, Strings.commonPrefix(span.first(), span.last()).lastIndexOf('/'));
    }

    private static Instant changedAt(FileEntry entry) {
        return LocalVersion.of(entry.file())
                .map(version -> Instant.EPOCH.plusNanos(version.changedNanos()))
                .orElse(Instant.MAX);
    }

    private static boolean endsWith(List<StoredFile> listed, Span span) {
        String then = folderOf(span);
        String tail = span.last().substring(then.length());
        String last = listed.getLast().path();
        if (listed.size() < span.files() || !last.endsWith(tail)) {
            return false;
        }
        String folder = last.substring(0, last.length() - tail.length());
        List<StoredFile> files = listed.subList(listed.size() - span.files(), listed.size());
        return files.getFirst().path().equals(folder + span.first().substring(then.length()))
                && span.equals(Span.of(files.stream()
                        .filter(file -> file.path().startsWith(folder))
                        .map(file -> moved(file, folder.length(), then))
                        .toList()));
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
