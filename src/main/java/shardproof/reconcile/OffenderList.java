package shardproof.reconcile;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import shardproof.common.Json;
import shardproof.common.Spilled;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;

/** A verdict's offending keys, compressed and kept off the heap. Only {@link #read} costs memory. */
public final class OffenderList {
    public static final OffenderList EMPTY = of(List.of());

    /** The most that a list takes as JSON. A key can have megabytes, so a count alone bounds nothing. */
    public static final int MAX_BYTES = 32 << 20;

    private final int size;
    private final HashCode checksum;
    private final int compressedBytes;
    private final Spilled compressed;

    /** The stored form. {@code deflated} is a JSON array of offenders. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Stored(int size, byte[] deflated) {}

    private OffenderList(Stored stored) {
        size = stored.size();
        checksum = Hashing.sha256().hashBytes(stored.deflated());
        compressedBytes = stored.deflated().length;
        compressed = Spilled.of(stored.deflated());
    }

    public static OffenderList of(List<Offender> offenders) {
        ByteArrayOutputStream deflated = new ByteArrayOutputStream();
        Json.MAPPER.writeValue(new DeflaterOutputStream(deflated), offenders);
        return new OffenderList(new Stored(offenders.size(), deflated.toByteArray()));
    }

    /** The first offenders that {@link #MAX_BYTES} has room for, sorted. Only those are taken from the stream. */
    public static OffenderList first(Stream<Offender> offenders) {
        List<Offender> taken = new ArrayList<>();
        var bytes = new AtomicLong(1);
        offenders
                .takeWhile(offender -> bytes.addAndGet(Json.bytes(offender).length + 1L) <= MAX_BYTES)
                .forEachOrdered(taken::add);
        return of(Offender.sorted(taken));
    }

    /** Ledger formats 1 and 2 hold the plain array. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static OffenderList fromJson(JsonNode json) {
        return json.isArray()
                ? of(List.of(Json.MAPPER.treeToValue(json, Offender[].class)))
                : new OffenderList(Json.MAPPER.treeToValue(json, Stored.class));
    }

    @JsonValue
    Object toJson() {
        return new Stored(size, compressed.bytes());
    }

    public int size() {
        return size;
    }

    public int compressedBytes() {
        return compressedBytes;
    }

    public List<Offender> read() {
        return read(size);
    }

    public List<Offender> read(int most) {
        return read(most, Long.MAX_VALUE);
    }

    /** The first few, within {@code mostBytes} of JSON, at the cost of only those. */
    public List<Offender> read(int most, long mostBytes) {
        try (MappingIterator<Offender> all = Json.MAPPER
                .readerFor(Offender.class)
                .readValues(new InflaterInputStream(new ByteArrayInputStream(compressed.bytes())))) {
            return Streams.stream(all)
                    .limit(most)
                    .takeWhile(_ -> all.currentLocation().getByteOffset() <= mostBytes)
                    .toList();
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OffenderList that && checksum.equals(that.checksum);
    }

    @Override
    public int hashCode() {
        return checksum.hashCode();
    }

    @Override
    public String toString() {
        return size + " offenders";
    }
}
