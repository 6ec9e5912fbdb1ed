package shardproof.worker;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import shardproof.manifest.Changes;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Span;
import shardproof.store.StoredFile;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;

/** Knows the files of a lost page by its span. Renaming a folder changes only the start of their paths, and none of their versions. */
record RenamedPages(Manifests manifests) {
    CustodyResult.Recognized run(CustodyTask.Renamed task) throws IOException {
        ListMultimap<String, Span> byLastName = Multimaps.index(task.spans(), span -> nameOf(span.last()));
        int longest = task.spans().stream().mapToInt(Span::files).max().orElse(0);
        List<StoredFile> recent = new ArrayList<>();
        List<String> found = new ArrayList<>();
        List<Changes.Part> now = task.now().stream().map(manifests::part).toList();
        manifests.readAhead(now, part -> part.span(), part -> part.source().read(), (_, entries) -> {
            recent.subList(0, Math.max(0, recent.size() - longest)).clear();
            for (FileEntry entry : entries) {
                recent.add(entry.file());
                if (found.size() < Changes.MAX_NAMES
                        && byLastName.get(nameOf(entry.path())).stream().anyMatch(span -> endsWith(recent, span))) {
                    found.add(entry.path());
                }
            }
        });
        return new CustodyResult.Recognized(found, false);
    }

    private static boolean endsWith(List<StoredFile> listed, Span span) {
        String then = span.first()
                .substring(0, Strings.commonPrefix(span.first(), span.last()).lastIndexOf('/'));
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
                        .map(file -> new StoredFile(
                                then + file.path().substring(folder.length()),
                                file.size(),
                                file.version(),
                                file.regular()))
                        .toList()));
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
