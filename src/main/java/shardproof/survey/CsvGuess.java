package shardproof.survey;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.Signature;
import shardproof.format.csv.CsvSniffer;
import shardproof.input.RangedContent;
import shardproof.job.CsvDialect;
import shardproof.job.SideSettings;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/** Finds out whether a side's files are CSV, and words their dialect for a draft. */
final class CsvGuess {
    static final String NULL_NOTE =
            "psql --csv and pandas write NULL and empty text alike, which only a comparison with the database reveals."
                    + " Export with COPY or \\copy, or give source.database.";

    private static final int MAX_FILES = 8;

    private CsvGuess() {}

    /** The dialect of the largest files, if most of them look like CSV. */
    static @Nullable CsvDialect of(Store store, List<SampledListing.Entry> data) {
        List<StoredFile> files = data.stream()
                .filter(entry -> !entry.storage().needsRestore())
                .map(SampledListing.Entry::file)
                .filter(file -> file.size() > 0)
                .sorted(Comparator.comparingLong(StoredFile::size).reversed())
                .limit(MAX_FILES)
                .toList();
        List<CsvDialect> found = new ArrayList<>();
        for (StoredFile file : files) {
            dialectOf(store, file).ifPresent(found::add);
        }
        if (2 * found.size() < files.size() || found.isEmpty()) {
            return null;
        }
        return found.stream()
                .filter(csv -> !csv.nullText().isEmpty())
                .findFirst()
                .orElse(found.getFirst());
    }

    /**
     * A row of only text looks like a header. It is none if the other side has none of its fields as a name, but one as a
     * value, or if another file's first line has none of them either.
     */
    static Optional<CsvDialect> withoutFalseHeader(
            @Nullable CsvDialect csv, List<Excerpt> files, List<Excerpt> otherSide) {
        if (csv == null || !csv.header()) {
            return Optional.empty();
        }
        Set<String> first = files.getFirst().columns().keySet();
        Set<String> values = TypeGuess.values(otherSide.stream().flatMap(file -> file.columns().values().stream()));
        boolean isRow = Collections.disjoint(Excerpt.names(files), Excerpt.names(otherSide))
                && (!Collections.disjoint(first, values)
                        || files.stream()
                                .anyMatch(file -> !file.columns().isEmpty()
                                        && Collections.disjoint(
                                                first, file.columns().keySet())));
        return isRow && !first.isEmpty()
                ? Optional.of(CsvSniffer.byPlaces(csv.delimiter(), csv.nullText(), first.size()))
                : Optional.empty();
    }

    static FileFormat formatOf(@Nullable CsvDialect csv, StoredFile file) {
        return FileFormat.of(SideSettings.NONE.withCsv(csv), file.path(), Set.of());
    }

    /** For files without a header: the other side's names for their fields, if it has as many columns. */
    static Map<String, String> namesFrom(List<Excerpt> otherSide, @Nullable CsvDialect csv) {
        List<String> names = Excerpt.names(otherSide);
        Map<String, String> byField = new HashMap<>();
        if (csv != null && csv.fields().size() == names.size()) {
            IntStream.range(0, names.size())
                    .forEach(at -> byField.put(csv.fields().get(at), names.get(at)));
        }
        return byField;
    }

    static @Nullable CsvDialect renamed(@Nullable CsvDialect csv, Map<String, String> names) {
        return csv == null
                ? null
                : new CsvDialect(
                        csv.delimiter(),
                        csv.header(),
                        csv.nullText(),
                        csv.fields().stream()
                                .map(field -> names.getOrDefault(field, field))
                                .toList());
    }

    /** A text for NULL makes two values one, so it is only proposed. */
    static void write(StringBuilder text, @Nullable CsvDialect csv, boolean withFields) {
        if (csv == null) {
            return;
        }
        JobDraft.line(text, "  format: csv", "");
        JobDraft.line(text, "  csv:", "");
        JobDraft.line(
                text,
                "    delimiter: " + (csv.delimiter().equals("\t") ? "\"\\t\"" : JobDraft.name(csv.delimiter())),
                "");
        JobDraft.line(text, "    header: " + csv.header(), "");
        if (!csv.header() && withFields) {
            JobDraft.line(
                    text, "    fields: " + JobDraft.list(csv.fields()), "a guess; the columns in the files' order");
        }
        if (!csv.nullText().isEmpty()) {
            JobDraft.line(
                    text, "    # nullText: '" + csv.nullText() + "'", "proposed: the unquoted field that is NULL");
        }
    }

    /** A file that cannot be read shows nothing here, and is reported when it is sampled. */
    private static Optional<CsvDialect> dialectOf(Store store, StoredFile file) {
        FileContent content = new RangedContent(store, file);
        try {
            return !file.path().endsWith(".parquet")
                            && Signature.of(content).filter(Signature::mayBeCsv).isPresent()
                    ? CsvSniffer.dialectOf(content, FileFormat.Compression.of(file.path()))
                    : Optional.empty();
        } catch (FileFault | UncheckedIOException e) {
            return Optional.empty();
        }
    }
}
