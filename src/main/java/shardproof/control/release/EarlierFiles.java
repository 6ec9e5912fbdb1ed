package shardproof.control.release;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import shardproof.api.UnavailableException;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.rules.Decision;
import shardproof.store.StoredFile;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.LostObjectException;

/** Holds a source that may be gone against a later manifest. It reads the evidence area, so call it off the leader's loop. */
record EarlierFiles(EvidenceStore evidence) {
    /** Whether the manifest's source has each data file of {@code earlier}, at its version. False if a page is lost. */
    boolean areAllIn(String manifest, Decision.Source earlier) {
        try {
            List<Page> later = Node.parse(evidence.get(manifest)).pages();
            Set<StoredFile> wanted = dataFiles(earlier.pages(), later);
            wanted.removeAll(dataFiles(later, earlier.pages()));
            return wanted.isEmpty();
        } catch (LostObjectException e) {
            return false;
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
    }

    /** A span that both lists have is not read. */
    private Set<StoredFile> dataFiles(List<Page> pages, List<Page> others) throws IOException {
        var shared = new HashSet<>(others.stream().map(Page::span).toList());
        Set<StoredFile> files = new HashSet<>();
        for (Page page : pages) {
            if (!shared.contains(page.span())) {
                FileEntry.parsePage(evidence.get(page.sha256())).stream()
                        .filter(entry -> entry.sha256() != null)
                        .forEach(entry -> files.add(entry.file()));
            }
        }
        return files;
    }
}
