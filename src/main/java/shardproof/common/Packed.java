package shardproof.common;

import com.fasterxml.jackson.annotation.JsonValue;
import com.github.luben.zstd.Zstd;

/** A value of the ledger as JSON in one Zstandard frame, off the heap. A snapshot holds the frame in Base64. */
public final class Packed {
    private static final int FASTEST_LEVEL = 1;

    private final Spilled frame;
    private final int jsonBytes;

    public Packed(byte[] frame, Spilled.Area area) {
        this.frame = area.put(frame);
        jsonBytes = Math.toIntExact(Zstd.getFrameContentSize(frame));
    }

    public static byte[] frameOf(Object value) {
        return Zstd.compress(Json.bytes(value), FASTEST_LEVEL);
    }

    @JsonValue
    public byte[] frame() {
        return frame.bytes();
    }

    public int jsonBytes() {
        return jsonBytes;
    }

    public <T> T parse(Class<T> type) {
        return Json.parse(Zstd.decompress(frame(), jsonBytes), type);
    }
}
