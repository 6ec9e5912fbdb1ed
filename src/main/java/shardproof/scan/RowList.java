package shardproof.scan;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.Predicate;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/** Knows rows by keyed hashes of some of their columns, which are called entries. One thread uses it. */
public final class RowList {
    private final String tenantColumn;
    private final Mac hash;
    private Predicate<Entry> entries = _ -> false;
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

    /** It has no entry yet. */
    public RowList(byte[] key, String tenantColumn) {
        this.tenantColumn = tenantColumn;
        hash = new Secrets(key).hmac("erased");
    }

    /** {@code marks} are those of all tenants with a listed row; null if they are not known. */
    public void set(Predicate<Entry> listed, @Nullable Set<Integer> marks) {
        entries = listed;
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

    String tenantColumn() {
        return tenantColumn;
    }

    boolean mayHave(ByteBuffer tenant) {
        return tenants == null || tenants.contains(markOf(tenant));
    }

    boolean has(Entry entry) {
        return entries.test(entry);
    }

    Entry entryOf(ByteBuffer values) {
        return entryOf(values, 0);
    }

    /** So many zeros follow the values as {@code place} says, which tells equal values of different redacted columns apart. */
    Entry entryOf(ByteBuffer values, int place) {
        hash.update(values.duplicate());
        hash.update(new byte[place]);
        ByteBuffer digest = ByteBuffer.wrap(hash.doFinal());
        return new Entry(digest.getLong(), digest.getLong());
    }
}
