package shardproof.manifest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An inner node of a manifest's Merkle tree. A shard's root has the source's pages, and facts that name the job and
 * the archive's node. The archive's node, which all shards share, has only pages.
 */
public record Node(Map<String, String> facts, List<Page> pages) {
    /** The fact whose value is the SHA-256 of the archive's node. */
    public static final String ARCHIVE = "archive";

    /** The fact whose value is the SHA-256 of the shard map, or else the name of the shard rule. */
    public static final String MAP = "map";

    static final String FORMAT = "shardproof-manifest-node 1";
    private static final String PAGE = "page";

    public Node {
        facts = new TreeMap<>(facts);
        pages = pages.stream()
                .sorted(Comparator.comparing(page -> page.span().first()))
                .toList();
    }

    public byte[] bytes() {
        Lines lines = new Lines(FORMAT);
        facts.forEach((name, value) -> lines.add(name, value));
        for (Page page : pages) {
            Span span = page.span();
            lines.add(PAGE, page.sha256(), span.id(), Integer.toString(span.files()), span.first(), span.last());
        }
        return lines.bytes();
    }

    public static Node parse(byte[] bytes) {
        Map<String, String> facts = new TreeMap<>();
        List<Page> pages = new ArrayList<>();
        for (String[] fields : Lines.parse(FORMAT, bytes)) {
            if (fields[0].equals(PAGE)) {
                pages.add(new Page(fields[1], new Span(fields[2], Integer.parseInt(fields[3]), fields[4], fields[5])));
            } else {
                facts.put(fields[0], fields[1]);
            }
        }
        return new Node(facts, pages);
    }
}
