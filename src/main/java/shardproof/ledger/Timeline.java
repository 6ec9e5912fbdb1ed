package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import java.util.Base64;
import java.util.List;
import shardproof.api.Checkpoint;

/**
 * A hash chain of the entries that have added to any job's history, such as verdicts, voids and audits. A ledger that has
 * a client's link at the client's position descends from what that client saw, however much was written since.
 *
 * @param blocks all links, oldest first, in pieces so that a further link copies only the last
 */
record Timeline(List<String> blocks) {
    static final Timeline EMPTY = new Timeline(List.of());

    /** 48 bits in Base64, since a link need only differ from that of an accidental fork. */
    private static final int LINK_CHARACTERS = 8;

    private static final int BLOCK_LINKS = 1024;

    Timeline {
        blocks = ImmutableList.copyOf(blocks);
    }

    Checkpoint.Position end() {
        long links = blocks.isEmpty()
                ? 0
                : (blocks.size() - 1L) * BLOCK_LINKS + blocks.getLast().length() / LINK_CHARACTERS;
        return new Checkpoint.Position(links, lastOf(links));
    }

    boolean hasPassed(Checkpoint.Position seen) {
        return seen.links() <= end().links() && lastOf(seen.links()).equals(seen.last());
    }

    /** Hashes the entry as the log has it, so that no later wording of its events changes the link. */
    Timeline extendedBy(byte[] entry) {
        Checkpoint.Position end = end();
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putString(end.last(), UTF_8)
                .putBytes(entry)
                .hash()
                .asBytes();
        String link = Base64.getEncoder().encodeToString(hash).substring(0, LINK_CHARACTERS);
        int full = Math.toIntExact(end.links() / BLOCK_LINKS);
        return new Timeline(ImmutableList.<String>builder()
                .addAll(blocks.subList(0, full))
                .add(full == blocks.size() ? link : blocks.getLast() + link)
                .build());
    }

    private String lastOf(long links) {
        if (links <= 0) {
            return "";
        }
        int start = (int) ((links - 1) % BLOCK_LINKS) * LINK_CHARACTERS;
        return blocks.get((int) ((links - 1) / BLOCK_LINKS)).substring(start, start + LINK_CHARACTERS);
    }
}
