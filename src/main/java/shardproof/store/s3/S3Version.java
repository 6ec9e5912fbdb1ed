package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.net.PercentEscaper;
import java.io.IOException;
import java.net.URLDecoder;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import shardproof.store.StoredFile;

/** An object's version is its ETag, which pins reads, and its time, which shows that equal bytes were written again. */
public final class S3Version {
    private static final PercentEscaper PRINTABLE = new PercentEscaper("-.:", false);
    private static final CharMatcher QUOTE = CharMatcher.is('"');

    private S3Version() {}

    static String of(String eTag, String lastModified) {
        return PRINTABLE.escape(unquote(eTag)) + "@" + PRINTABLE.escape(lastModified);
    }

    /** Without its quotes. */
    public static String eTagOf(String version) {
        return URLDecoder.decode(version.substring(0, Math.max(0, version.indexOf('@'))), UTF_8);
    }

    /** When the object was written, as the store spells it. */
    public static String lastModifiedOf(String version) {
        return URLDecoder.decode(version.substring(version.indexOf('@') + 1), UTF_8);
    }

    /** When the object was written. */
    public static Instant timeOf(StoredFile file) throws IOException {
        String time = lastModifiedOf(file.version());
        try {
            return Instant.parse(time);
        } catch (DateTimeParseException e) {
            throw new IOException(file.path() + ": the store lists it as written at '" + time + "'", e);
        }
    }

    static String unquote(String eTag) {
        return QUOTE.trimFrom(eTag);
    }
}
