package shardproof.store.s3;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.common.Parallel;
import shardproof.store.Mappings;
import shardproof.store.s3.HttpTransport.Response;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;

/**
 * The checksum that the store keeps of an object. A composite one is the checksum of its parts' checksums.
 *
 * @param value in Base64
 * @param parts 0 unless it is composite
 */
record ObjectChecksum(ChecksumAlgorithm algorithm, String value, int parts) {
    /** Asks for the checksum. S3 sends it with a whole object or a HEAD, but not with a range. */
    static final Map<String, String> WANTED = Map.of("x-amz-checksum-mode", "ENABLED");

    static final String GOOGLES_HEADER = "x-goog-hash";

    private static final Pattern GOOGLES_CRC = Pattern.compile("\\bcrc32c=([A-Za-z0-9+/]{6}==)");

    /** The cheapest first. */
    private static final List<ChecksumAlgorithm> ALGORITHMS = List.of(
            DefaultChecksumAlgorithm.CRC32C,
            DefaultChecksumAlgorithm.CRC32,
            DefaultChecksumAlgorithm.CRC64NVME,
            DefaultChecksumAlgorithm.XXHASH128,
            DefaultChecksumAlgorithm.XXHASH3,
            DefaultChecksumAlgorithm.XXHASH64,
            DefaultChecksumAlgorithm.SHA256,
            DefaultChecksumAlgorithm.SHA1,
            DefaultChecksumAlgorithm.SHA512,
            DefaultChecksumAlgorithm.MD5);

    private static final Pattern PART_COUNT = Pattern.compile("-(\\d{1,5})$");
    private static final Pattern MD5_IN_HEX = Pattern.compile("[0-9a-fA-F]{32}");

    /** Up to this size, an MD5 takes less CPU time than one more request. */
    private static final int CHEAP_MD5_BYTES = 128 << 10;

    private static final Set<String> READ_WITHOUT_FEE = Set.of("STANDARD", "REDUCED_REDUNDANCY", "INTELLIGENT_TIERING");

    /** How much of a {@link Content} is asked for at once. */
    private static final int SLICE_BYTES = 256 << 10;

    /** An object's bytes. A slice is valid until the next. */
    interface Content {
        MemorySegment slice(long offset, long length);
    }

    /** Asks the store for a part's size. Parts count from 1. */
    interface PartSizes {
        long of(int part) throws IOException;
    }

    static Optional<ObjectChecksum> of(Response response) {
        for (ChecksumAlgorithm algorithm : ALGORITHMS) {
            String text = response.header(headerOf(algorithm)).orElse("");
            if (!text.isEmpty()) {
                // Some stores give the number of parts only in the ETag.
                boolean composite = response.header("x-amz-checksum-type").equals(Optional.of("COMPOSITE"));
                String eTag = S3Version.unquote(response.header("etag").orElse(""));
                int parts = partCount(text) > 0 || !composite ? partCount(text) : partCount(eTag);
                return Optional.of(
                        new ObjectChecksum(algorithm, PART_COUNT.matcher(text).replaceFirst(""), parts));
            }
        }
        return ofGoogle(response);
    }

    /** Google keeps the CRC32C of every whole object. That of one which it decompresses on the way is of other bytes. */
    private static Optional<ObjectChecksum> ofGoogle(Response response) {
        Matcher crc = GOOGLES_CRC.matcher(response.header(GOOGLES_HEADER).orElse(""));
        String encoding = response.header("x-goog-stored-content-encoding").orElse("identity");
        return crc.find() && encoding.equals("identity")
                ? Optional.of(new ObjectChecksum(DefaultChecksumAlgorithm.CRC32C, crc.group(1), 0))
                : Optional.empty();
    }

    /**
     * The ETag as an MD5, where computing that costs less than a second download (journal/confirming-by-etag.md). Not
     * every ETag of this form is one, so bytes that differ from it are only unconfirmed.
     */
    static Optional<ObjectChecksum> ofETag(Response response, long objectBytes) {
        String eTag = S3Version.unquote(response.header("etag").orElse(""));
        String hex = PART_COUNT.matcher(eTag).replaceFirst("");
        boolean pays = (objectBytes <= CHEAP_MD5_BYTES && partCount(eTag) == 0)
                || !READ_WITHOUT_FEE.contains(
                        response.header("x-amz-storage-class").orElse("STANDARD"));
        boolean underKms =
                response.header("x-amz-server-side-encryption").orElse("").startsWith("aws:kms");
        if (!pays || underKms || !MD5_IN_HEX.matcher(hex).matches()) {
            return Optional.empty();
        }
        String value = Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hex));
        return Optional.of(new ObjectChecksum(DefaultChecksumAlgorithm.MD5, value, partCount(eTag)));
    }

    /** The header with which the store checks an upload, and which it then keeps. */
    static Map<String, String> forUpload(MemorySegment content) {
        ChecksumAlgorithm algorithm = DefaultChecksumAlgorithm.CRC32C;
        Content slices = (offset, bytes) -> {
            Mappings.passed(content, offset, bytes);
            return content.asSlice(offset, bytes);
        };
        return Map.of(
                headerOf(algorithm),
                Base64.getEncoder().encodeToString(computeHere(algorithm, slices, 0, content.byteSize())));
    }

    /** The whole object's SHA-256 in hexadecimal, if this is that sum. */
    Optional<String> sha256() {
        return algorithm.equals(DefaultChecksumAlgorithm.SHA256) && parts == 0
                ? Optional.of(HexFormat.of().formatHex(Base64.getDecoder().decode(value)))
                : Optional.empty();
    }

    boolean isOneCrc() {
        return parts == 0 && isCrc(algorithm);
    }

    SdkChecksum start() {
        return SdkChecksum.forAlgorithm(algorithm);
    }

    boolean is(byte[] computed) {
        return Base64.getEncoder().encodeToString(computed).equals(value);
    }

    /** False for a copy on MinIO, which has one part but keeps the composite checksum of the original's several. */
    boolean fits(long objectBytes, PartSizes sizes) throws IOException {
        return parts < 2 || sizes.of(1) < objectBytes;
    }

    boolean matches(MemorySegment content, PartSizes sizes) throws IOException {
        return matches(content::asSlice, content.byteSize(), sizes);
    }

    /** Nearly every writer makes all parts but the last of one size, so the others' are asked for only if that fails. */
    boolean matches(Content content, long size, PartSizes sizes) throws IOException {
        if (parts == 0) {
            return is(compute(algorithm, content, 0, size));
        }
        long firstBytes = parts == 1 ? size : sizes.of(1);
        return matchesInParts(content, size, _ -> firstBytes) || (parts > 2 && matchesInParts(content, size, sizes));
    }

    private boolean matchesInParts(Content content, long size, PartSizes sizes) throws IOException {
        SdkChecksum whole = start();
        long offset = 0;
        for (int part = 1; part <= parts; part++) {
            long left = size - offset;
            long bytes = part == parts ? left : Math.min(left, sizes.of(part));
            whole.update(compute(algorithm, content, offset, bytes));
            offset += bytes;
        }
        return is(whole.getChecksumBytes());
    }

    private static byte[] compute(ChecksumAlgorithm algorithm, Content content, long offset, long bytes)
            throws IOException {
        return bytes > SLICE_BYTES && !isCrc(algorithm)
                ? Parallel.offCarrier(content, _ -> computeHere(algorithm, content, offset, bytes))
                : computeHere(algorithm, content, offset, bytes);
    }

    private static boolean isCrc(ChecksumAlgorithm algorithm) {
        return algorithm.algorithmId().startsWith("CRC");
    }

    private static byte[] computeHere(ChecksumAlgorithm algorithm, Content content, long offset, long bytes) {
        SdkChecksum checksum = SdkChecksum.forAlgorithm(algorithm);
        for (long done = 0; done < bytes; done += SLICE_BYTES) {
            Segments.forEachPiece(
                    content.slice(offset + done, Math.min(SLICE_BYTES, bytes - done)),
                    (piece, length) -> checksum.update(piece, 0, length));
        }
        return checksum.getChecksumBytes();
    }

    private static String headerOf(ChecksumAlgorithm algorithm) {
        return "x-amz-checksum-" + Ascii.toLowerCase(algorithm.algorithmId());
    }

    private static int partCount(String text) {
        Matcher count = PART_COUNT.matcher(text);
        return count.find() ? Integer.parseInt(count.group(1)) : 0;
    }
}
