package shardproof.job;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.store.Place;

/**
 * Says that an archive is a table, whose metadata decides which files and rows it has.
 *
 * @param catalog the table's own URL in an Iceberg REST catalog
 * @param signAs the AWS service for which the archive's keys sign each request to the catalog
 * @param timeZone that of every Spark session which reads the table, as the operator states
 */
public record TableSettings(
        Format format,
        @Nullable String catalog,
        @Nullable String signAs,
        @Nullable String timeZone) {
    public enum Format {
        ICEBERG,
        DELTA;

        public List<QueryEngine> engines() {
            return List.of(QueryEngine.SPARK, this == ICEBERG ? QueryEngine.PYICEBERG : QueryEngine.DELTA_RS);
        }

        static Format parse(String text) {
            return Enums.getIfPresent(Format.class, Ascii.toUpperCase(text))
                    .toJavaUtil()
                    .orElseThrow(() -> new BadInputException("unknown format '" + text
                            + "': give iceberg, delta or csv, or none for plain Parquet folders"));
        }

        @JsonValue
        @Override
        public String toString() {
            return Ascii.toLowerCase(name());
        }
    }

    public TableSettings {
        JobRules.require(format != null, "a table needs a format");
        JobRules.require(catalog == null || format == Format.ICEBERG, "only an Iceberg table takes a catalog");
        JobRules.require(
                catalog == null || isSafe(catalog),
                "a catalog's URL starts with https://, or on loopback with http://, and holds no password");
        JobRules.require(signAs == null || catalog != null, "signAs needs a catalog");
        JobRules.require(
                signAs == null || signAs.matches("[a-z0-9-]{1,64}"), "signAs names an AWS service, such as glue");
        JobRules.require(timeZone == null || format == Format.DELTA, "only a Delta table takes a timeZone");
        JobRules.require(
                timeZone == null || isZone(timeZone),
                "timeZone takes a name such as UTC or Europe/Berlin, or an offset such as +01:00");
    }

    public TableSettings(Format format, @Nullable String catalog, @Nullable String signAs) {
        this(format, catalog, signAs, null);
    }

    public static TableSettings of(Format format) {
        return new TableSettings(format, null, null);
    }

    /** Whether two archives in one folder have the same files. Null stands for plain folders. */
    public static boolean findSameFiles(@Nullable TableSettings one, @Nullable TableSettings other) {
        return (one == null || other == null)
                ? Objects.equals(one, other)
                : new TableSettings(one.format, one.catalog, one.signAs)
                        .equals(new TableSettings(other.format, other.catalog, other.signAs));
    }

    /** A job's catalog, if its URL leads elsewhere on each machine. It is then pinned like a folder. */
    public static Optional<String> catalogOnLoopback(Job job) {
        return Optional.ofNullable(job.archiveSettings().table())
                .map(TableSettings::catalog)
                .filter(url -> Place.isLoopback(URI.create(url).getHost()));
    }

    /** Throws a {@code BadInputException} for the settings that only folders have. */
    static void checkArchive(String path, List<String> skip) {
        JobRules.require(
                path.equals(Locations.literal(Locations.topFolder(path))),
                "a table's path is its folder, without placeholders, since its metadata names its files");
        JobRules.require(skip.isEmpty(), "a table takes no skip, since its metadata names its files");
    }

    private static boolean isZone(String name) {
        try {
            var _ = ZoneId.of(name);
            return true;
        } catch (DateTimeException e) {
            return false;
        }
    }

    private static boolean isSafe(String url) {
        try {
            URI parsed = new URI(url);
            return parsed.getHost() != null
                    && parsed.getUserInfo() == null
                    && ("https".equals(parsed.getScheme())
                            || ("http".equals(parsed.getScheme()) && Place.isLoopback(parsed.getHost())));
        } catch (URISyntaxException e) {
            return false;
        }
    }
}
