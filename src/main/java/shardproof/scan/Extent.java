package shardproof.scan;

import static com.google.common.base.Preconditions.checkState;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.Objects;
import shardproof.job.RangeBounds;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/**
 * What some rows hold in the range's column.
 *
 * @param rows how many were seen
 * @param nulls those of them with NULL there
 * @param least the least other value's encoding, in hexadecimal; empty if there is none
 * @param checksum of the other parts as they were found. Nothing else vouches for an extent by which a file is skipped.
 */
public record Extent(long rows, long nulls, String least, String greatest, int checksum) {
    public Extent(long rows, long nulls, String least, String greatest) {
        this(rows, nulls, least, greatest, Objects.hash(rows, nulls, least, greatest));
    }

    public Extent plus(Extent other) {
        Extent both = with(other).confirmedBy(other.with(this));
        checkState(isIntact() && other.isIntact(), "an extent has changed in memory");
        return both;
    }

    /** Whether it still is what was found. */
    public boolean isIntact() {
        return equals(new Extent(rows, nulls, least, greatest));
    }

    Extent confirmedBy(Extent again) {
        checkState(equals(again), "two computations gave a file different extents");
        return this;
    }

    private Extent with(Extent other) {
        return new Extent(
                rows + other.rows,
                nulls + other.nulls,
                outermost(least, other.least, -1),
                outermost(greatest, other.greatest, 1));
    }

    /** Whether the rows lie wholly before or wholly after the range, apart from NULLs, which lie in none. */
    public boolean misses(RangeBounds range) {
        return nulls == rows
                || (range.from() != null && RangeBounds.compare(bytes(greatest), 0, range.from()) < 0)
                || (range.before() != null && RangeBounds.compare(bytes(least), 0, range.before()) >= 0);
    }

    /** For timestamps, the same with room for every offset that a time zone can have. */
    Extent inAnyZone() {
        long most = ZoneOffset.MAX.getTotalSeconds();
        return new Extent(rows, nulls, shifted(least, -most), shifted(greatest, most));
    }

    private static String shifted(String value, long seconds) {
        byte[] time = bytes(value);
        if (time.length != HEADER_BYTES + Encoding.TIMESTAMP_BYTES) {
            return value;
        }
        Encoder out = new Encoder();
        out.putTimestamp(
                Encoding.longAt(time, HEADER_BYTES) + seconds, Encoding.intAt(time, HEADER_BYTES + Long.BYTES));
        return HexFormat.of().formatHex(out.toByteArray());
    }

    private static String outermost(String one, String other, int direction) {
        if (one.isEmpty() || other.isEmpty()) {
            return one + other;
        }
        return Integer.signum(RangeBounds.compare(bytes(one), 0, bytes(other))) == direction ? one : other;
    }

    private static byte[] bytes(String value) {
        return HexFormat.of().parseHex(value);
    }
}
