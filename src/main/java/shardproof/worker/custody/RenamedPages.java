package shardproof.worker.custody;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import shardproof.job.FileRole;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Span;
import shardproof.store.StoredFile;
import shardproof.store.local.LocalIds;
import shardproof.store.local.LocalVersion;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;

/** Knows the files of a lost page by its span or its folder. Renaming a folder changes only the start of their paths, and none of their versions. */
record RenamedPages(TaskContext context, Manifests manifests) {
    /** A file, and its number in the listing. */
    private record Listed(StoredFile file, int number) {}

    private interface Suspicion {
        boolean test(FileEntry entry, int number) throws IOException;
    }

    CustodyResult.Recognized run(CustodyTask.Renamed task) throws IOException {
        List<Changes.Part> now = task.now().stream().map(manifests::part).toList();
        BitSet renamed = find(task.spans(), task.verifiedAt(), now);
        return name(now, (_, number) -> renamed.get(number));
    }

    CustodyResult.Recognized run(CustodyTask.Unexplained task) throws IOException {
        List<Changes.Part> now = task.now().stream().map(manifests::part).toList();
        BitSet archived = find(task.spans(), task.verifiedAt(), now);
        archived.or(new SameFiles(context, manifests).unchangedFilesOf(task.nodes(), now));
        return name(now, (entry, number) -> !archived.get(number) && isUnchangedSince(task.verifiedAt(), entry));
    }

    CustodyResult.Recognized run(CustodyTask.InFolders task) throws IOException {
        List<Changes.Part> now = task.now().stream().map(manifests::part).toList();
        var folders = new KnownFolders(Set.copyOf(task.folderIds()));
        return name(now, (entry, _) -> isUnchangedSince(task.verifiedAt(), entry) && folders.hold(entry.path()));
    }

    /** Files come folder by folder, so it remembers only the last answer. */
    private static final class KnownFolders {
        private final Set<String> ids;
        private String lastFolder = "";
        private boolean held;

        KnownFolders(Set<String> ids) {
            this.ids = ids;
        }

        boolean hold(String path) throws IOException {
            String folder = path.substring(0, path.lastIndexOf('/') + 1);
            if (!folder.equals(lastFolder)) {
                held = false;
                for (int end = folder.length() - 1; end > 0 && !held; end = folder.lastIndexOf('/', end - 1)) {
                    held = LocalIds.ofFolderAnywhere(folder.substring(0, end + 1))
                            .filter(ids::contains)
                            .isPresent();
                }
                lastFolder = folder;
            }
            return held;
        }
    }

    /** The numbers of the files that make up whole spans, even if files that are later than {@code time} lie among them. */
    private BitSet find(List<Span> spans, Instant time, List<Changes.Part> now) throws IOException {
        ListMultimap<String, Span> byLastName = Multimaps.index(spans, span -> nameOf(span.last()));
        int longest = spans.stream().mapToInt(Span::files).max().orElse(0);
        List<Listed> all = new ArrayList<>();
        List<Listed> older = new ArrayList<>();
        BitSet found = new BitSet();
        new SameFiles(context, manifests).forEach(now, (entry, number) -> {
            for (List<Listed> recent : isUnchangedSince(time, entry) ? List.of(all, older) : List.of(all)) {
                if (recent.size() > 2 * longest) {
                    recent.subList(0, recent.size() - longest).clear();
                }
                recent.add(new Listed(entry.file(), number));
                for (Span span : byLastName.get(nameOf(entry.path()))) {
                    endOf(recent, span).forEach(each -> found.set(each.number()));
                }
            }
        });
        return found;
    }

    /** The first few such data files, apart from hard links. */
    private CustodyResult.Recognized name(List<Changes.Part> now, Suspicion isSuspect) throws IOException {
        List<String> found = new ArrayList<>();
        new SameFiles(context, manifests).forEach(now, (entry, number) -> {
            if (found.size() < Changes.MAX_NAMES
                    && isSuspect.test(entry, number)
                    && !(context.layout.classify(entry.file()) instanceof FileRole.PassedOver)
                    && FileIdentities.hasOneName(entry)
                    && !FileIdentities.changedSince(entry)) {
                found.add(entry.path());
            }
        });
        return new CustodyResult.Recognized(found, false);
    }

    private static boolean isUnchangedSince(Instant time, FileEntry entry) {
        return LocalVersion.of(entry.file())
                .filter(version ->
                        !Instant.EPOCH.plusNanos(version.changedNanos()).isAfter(time))
                .isPresent();
    }

    /** The last files, if they are those of the span below another folder. */
    private static List<Listed> endOf(List<Listed> listed, Span span) {
        String then = span.first()
                .substring(0, Strings.commonPrefix(span.first(), span.last()).lastIndexOf('/'));
        String tail = span.last().substring(then.length());
        String last = listed.getLast().file().path();
        if (listed.size() < span.files() || !last.endsWith(tail)) {
            return List.of();
        }
        String folder = last.substring(0, last.length() - tail.length());
        List<Listed> files = listed.subList(listed.size() - span.files(), listed.size());
        boolean same =
                files.getFirst().file().path().equals(folder + span.first().substring(then.length()))
                        && span.equals(Span.of(files.stream()
                                .map(Listed::file)
                                .filter(file -> file.path().startsWith(folder))
                                .map(file -> moved(file, folder.length(), then))
                                .toList()));
        return same ? files : List.of();
    }

    private static StoredFile moved(StoredFile file, int folderLength, String to) {
        return new StoredFile(to + file.path().substring(folderLength), file.size(), file.version(), file.regular());
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
