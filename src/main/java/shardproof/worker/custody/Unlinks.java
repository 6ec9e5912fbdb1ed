package shardproof.worker.custody;

import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.rules.UnlinkRule;
import shardproof.task.CustodyResult;
import shardproof.task.CustodyTask;
import shardproof.task.Task;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.runtime.TaskContext;

/** Finds whether the deletion of released files can explain every change of an archive. See {@link UnlinkRule}. */
record Unlinks(TaskContext context, Manifests manifests) {
    private static final CustodyResult.Recognized NO = new CustodyResult.Recognized(List.of(), false);

    /** Files that have only lost a name keep their order, so the two lists are walked side by side. */
    CustodyResult.Recognized run(CustodyTask.Unlinked task) throws IOException {
        List<Page> verified = Node.parse(context.evidence.get(task.node())).pages();
        Set<Span> before = verified.stream().map(Page::span).collect(Collectors.toSet());
        Set<Span> now = task.now().stream().map(files -> files.chunk().span()).collect(Collectors.toSet());
        Iterator<Page> pages =
                verified.stream().filter(page -> !now.contains(page.span())).iterator();
        Iterator<FileEntry> page = Collections.emptyIterator();
        Set<List<Long>> changed = new HashSet<>();
        for (Task.Files files : task.now()) {
            if (before.contains(files.chunk().span())) {
                continue;
            }
            for (FileEntry listed : manifests.part(files).source().read()) {
                if (!page.hasNext() && pages.hasNext()) {
                    page = manifests.page(pages.next().sha256()).iterator();
                }
                FileEntry earlier = page.hasNext() ? page.next() : null;
                if (earlier == null || !UnlinkRule.mayHaveLostName(earlier, listed.file())) {
                    return NO;
                }
                if (!earlier.file().equals(listed.file())) {
                    changed.add(UnlinkRule.identity(listed.file()).orElseThrow());
                }
            }
        }
        if (page.hasNext() || pages.hasNext()) {
            return NO;
        }
        for (Page released : task.released()) {
            if (!changed.isEmpty()) {
                manifests
                        .page(released.sha256())
                        .forEach(entry -> UnlinkRule.identity(entry.file()).ifPresent(changed::remove));
            }
        }
        return new CustodyResult.Recognized(List.of(), changed.isEmpty());
    }
}
