package shardproof.manifest;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import shardproof.common.Parallel;
import shardproof.common.Sha256;
import shardproof.store.PathRange;

/** Walks a shard's manifest from its root, a few pages at a time, and checks each node against the hash that names it. */
public final class Manifest {
    /** How a root is written in verdicts. */
    public static final String PREFIX = "sha256:";

    /** As many as a control node serves to one credential. */
    public static final int READS_AT_ONCE = 8;

    private static final int PAGES_IN_MEMORY = 4 * READS_AT_ONCE;

    private final Nodes nodes;
    private final Node root;

    /** Where nodes are kept. It need not be trusted, and several threads read it at once. */
    public interface Nodes {
        byte[] read(String sha256) throws IOException;

        /** Reads an object, and holds it to its name. */
        default byte[] readChecked(String sha256) throws IOException {
            byte[] content = read(sha256);
            if (!Sha256.hex(content).equals(sha256)) {
                throw new IOException("manifest node " + sha256 + ": its content has another SHA-256");
            }
            return content;
        }
    }

    /** Opens the manifest whose root is {@code root}, with or without {@link #PREFIX}. */
    public Manifest(String root, Nodes nodes) throws IOException {
        this.nodes = nodes;
        this.root = Node.parse(nodes.readChecked(root.startsWith(PREFIX) ? root.substring(PREFIX.length()) : root));
    }

    /** Whether an object of the evidence is a node or a page of a manifest, which names files and no values of rows. */
    public static boolean isPart(byte[] object) {
        return Stream.of(Node.FORMAT, FileEntry.FORMAT, FileEntry.FORMAT_WITH_RANGE)
                .anyMatch(format -> Lines.hasFormat(format, object));
    }

    /** The SHA-256 of the archive's node. */
    public String archive() {
        return Objects.requireNonNull(root.facts().get(Node.ARCHIVE), "not the root of a manifest");
    }

    public void forEachSourceFile(Consumer<FileEntry> action) throws IOException {
        forEachFile(root, action);
    }

    public void forEachArchiveFile(Consumer<FileEntry> action) throws IOException {
        forEachFile(Node.parse(nodes.readChecked(archive())), action);
    }

    /** Visits the files of either side that have one of these paths, and reads no page that lies clear of them all. */
    public void forEachFileAmong(Set<String> paths, Consumer<FileEntry> action) throws IOException {
        List<String> pages = Stream.of(root, Node.parse(nodes.readChecked(archive())))
                .flatMap(node -> node.pages().stream())
                .filter(page -> paths.stream()
                        .anyMatch(path -> !PathRange.precedes(path, page.span().first())
                                && !PathRange.precedes(page.span().last(), path)))
                .map(Page::sha256)
                .toList();
        forEachFile(pages, nodes, entry -> {
            if (paths.contains(entry.path())) {
                action.accept(entry);
            }
        });
    }

    private void forEachFile(Node node, Consumer<FileEntry> action) throws IOException {
        forEachFile(Lists.transform(node.pages(), Page::sha256), nodes, action);
    }

    /** Visits the files of these pages in order, on the calling thread. */
    public static void forEachFile(List<String> pages, Nodes nodes, Consumer<FileEntry> action) throws IOException {
        for (List<String> batch : Lists.partition(pages, PAGES_IN_MEMORY)) {
            Parallel.map(batch, READS_AT_ONCE, page -> FileEntry.parsePage(nodes.readChecked(page)))
                    .forEach(files -> files.forEach(action));
        }
    }
}
