package shardproof.format;

import java.util.UUID;
import shardproof.row.Encoding;

/** Iceberg's Java library orders UUIDs as pairs of signed numbers, where its specification and Parquet order their bytes. */
public final class SignedUuids {
    private SignedUuids() {}

    /** Whether that library puts the first UUID no later than the second. */
    public static boolean inOrder(byte[] first, int firstAt, byte[] second, int secondAt) {
        return at(first, firstAt).compareTo(at(second, secondAt)) <= 0;
    }

    private static UUID at(byte[] bytes, int at) {
        return new UUID(Encoding.longAt(bytes, at), Encoding.longAt(bytes, at + Long.BYTES));
    }
}
