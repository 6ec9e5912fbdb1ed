package shardproof.certificate;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import shardproof.common.Json;

/**
 * Signed acts that have left the ledger for the evidence.
 *
 * @param earlier the names of the volumes before it, so that the ledger need name only the last
 * @param acts their envelopes, oldest first
 */
public record ActVolume(List<String> earlier, List<String> acts) {
    /** Finds a volume by the SHA-256 of its content, which it has checked. */
    public interface Finder {
        Optional<byte[]> find(String name) throws IOException;
    }

    /**
     * The acts of a chain of volumes, oldest first.
     *
     * @param whole false if a volume is lost, and with it those before it
     */
    public record Chain(List<ActRecord> acts, boolean whole) {}

    /** Reads these volumes and all before them. Their names vouch for them, so no signature is tested. */
    public static Chain read(List<String> last, Finder finder) throws IOException {
        SequencedMap<String, ActRecord> newestFirst = new LinkedHashMap<>();
        Set<String> seen = new HashSet<>(last);
        boolean whole = true;
        for (Deque<String> names = new ArrayDeque<>(last); !names.isEmpty(); ) {
            Optional<byte[]> content = finder.find(names.pop());
            whole &= content.isPresent();
            if (content.isPresent()) {
                ActVolume volume = Json.parse(content.get(), ActVolume.class);
                volume.earlier.stream().filter(seen::add).forEach(names::add);
                for (String envelope : volume.acts.reversed()) {
                    ActRecord act = actIn(envelope);
                    newestFirst.putIfAbsent(act.id(), act);
                }
            }
        }
        return new Chain(List.copyOf(newestFirst.sequencedValues().reversed()), whole);
    }

    private static ActRecord actIn(String envelope) throws IOException {
        try {
            return ActRecord.parse(Envelope.claimed(envelope));
        } catch (BadEvidenceException e) {
            throw new IOException("a volume of acts cannot be read: " + e.getMessage(), e);
        }
    }
}
