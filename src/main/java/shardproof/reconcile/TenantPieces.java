package shardproof.reconcile;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Rows by tenant and file. They are kept as a tally, in which each tenant has a mark of the file appended. */
public final class TenantPieces {
    /** Bounds the search for one tenant, and with it the chance that some sum fits by accident. */
    private static final int MOST_SUMS = 1 << 16;

    private final ListMultimap<ByteBuffer, Digest> byTenant = ArrayListMultimap.create();

    public TenantPieces(Tally marked) {
        for (byte[] piece : marked.differingFrom(new Tally())) {
            byTenant.put(ByteBuffer.wrap(piece, 0, piece.length - Long.BYTES), marked.of(piece));
        }
    }

    /** Two files with one mark would merely count as one piece. */
    public static byte[] markOf(String path) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(path).asBytes();
    }

    /** Whether each tenant has in {@code owed} its rows of {@code rest}, and some of its pieces. */
    public boolean makeUp(Tally owed, Tally rest) {
        return owed.differingFrom(rest).stream()
                .allMatch(tenant -> someGive(
                        byTenant.get(ByteBuffer.wrap(tenant)), owed.of(tenant).minus(rest.of(tenant))));
    }

    /** It looks for the wanted pieces or for the others, whichever have fewer rows. */
    private static boolean someGive(List<Digest> pieces, Digest wanted) {
        Digest others = pieces.stream().reduce(Digest.EMPTY, Digest::plus).minus(wanted);
        Digest sought = others.count() < wanted.count() ? others : wanted;
        Set<Digest> sums = new HashSet<>(Set.of(Digest.EMPTY));
        for (Digest piece : pieces) {
            if (sums.size() <= MOST_SUMS && !sums.contains(sought)) {
                sums.addAll(sums.stream()
                        .map(piece::plus)
                        .filter(sum -> sum.count() < sought.count() || sum.equals(sought))
                        .toList());
            }
        }
        return sums.contains(sought);
    }
}
