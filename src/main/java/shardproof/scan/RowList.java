package shardproof.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/** Knows rows by keyed hashes of some of their columns, which are called entries. One thread uses it. */
public final class RowList {
    private final Form form;
    private final Mac hash;
    private Predicate<Entry> entries = _ -> false;
    private Predicate<Entry> accepted = _ -> false;
    private @Nullable Set<Integer> tenants;

    /** The rows of a file often come tenant by tenant. */
    private ByteBuffer lastTenant = ByteBuffer.allocate(0);

    private int lastMark;

    /** The first 128 bits of an HMAC-SHA256. */
    public record Entry(long high, long low) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return high != other.high ? Long.compareUnsigned(high, other.high) : Long.compareUnsigned(low, other.low);
        }
    }

    /**
     * What {@link ListedRows} has to know of the entries, besides the columns that identify a row and those that are redacted.
     *
     * @param tenant the shard column
     * @param bounds the columns of ranges, each of which gives a row a further entry
     * @param wholeRows whether a row has an entry for all its former values together
     * @param keysRepeat whether several rows may have one identity
     */
    public record Form(String tenant, List<String> bounds, boolean wholeRows, boolean keysRepeat) {}

    /** It has no entry yet. */
    public RowList(byte[] key, Form form) {
        this.form = form;
        hash = new Secrets(key).hmac("erased");
    }

    /** {@code marks} are those of all tenants with a listed row; null if they are not known. */
    public void set(Predicate<Entry> listed, Predicate<Entry> takenOff, @Nullable Set<Integer> marks) {
        entries = listed;
        accepted = takenOff;
        tenants = marks;
    }

    /** A short hash of a tenant's encoding, which spares the look at other tenants' rows. */
    public int markOf(ByteBuffer tenant) {
        if (!tenant.equals(lastTenant)) {
            lastTenant = ByteBuffer.allocate(tenant.remaining())
                    .put(tenant.duplicate())
                    .flip();
            lastMark = (int) entryOf(tenant).low();
        }
        return lastMark;
    }

    Form form() {
        return form;
    }

    boolean mayHave(ByteBuffer tenant) {
        return tenants == null || tenants.contains(markOf(tenant));
    }

    boolean has(Entry entry) {
        return entries.test(entry) && !accepted.test(entry);
    }

    boolean hasAccepted(Entry entry) {
        return accepted.test(entry);
    }

    Entry entryOf(ByteBuffer values) {
        return entryOf(values, 0);
    }

    /** So many zeros follow the values as {@code place} says, which tells equal values of different redacted columns apart. */
    Entry entryOf(ByteBuffer values, int place) {
        return entryOf(values, new byte[place]);
    }

    /** The label tells it from all entries of other kinds. */
    Entry entryOf(ByteBuffer values, String label) {
        return entryOf(values, (" " + label).getBytes(UTF_8));
    }

    private Entry entryOf(ByteBuffer values, byte[] suffix) {
        hash.update(values.duplicate());
        hash.update(suffix);
        ByteBuffer digest = ByteBuffer.wrap(hash.doFinal());
        return new Entry(digest.getLong(), digest.getLong());
    }
}
