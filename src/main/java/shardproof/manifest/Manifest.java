package shardproof.manifest;

import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;
import shardproof.common.Sha256;

/** Walks a shard's manifest from its root, a page at a time, and checks each node against the hash that names it. */
public final class Manifest {
    /** How a root is written in verdicts. */
    public static final String PREFIX = "sha256:";

    private final Nodes nodes;
    private final Node root;

    /** Where nodes are kept. It need not be trusted. */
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

    private void forEachFile(Node node, Consumer<FileEntry> action) throws IOException {
        for (Page page : node.pages()) {
            FileEntry.parsePage(nodes.readChecked(page.sha256())).forEach(action);
        }
    }
}
