package shardproof.reconcile;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An offending key.
 *
 * @param key each key column's value as text
 * @param sourceFiles the files that hold the key, up to {@link #MAX_FILES} a side
 * @param archiveCopy for a misplaced source row, what the archive holds under its key, in whichever shard
 * @param columns for an altered key, the columns that differ
 * @param allFiles for a key that a side may hold more than once, whether no file is left out. An earlier version's list does not say.
 * @param misplacedIn for a misplaced key, where it lies in the wrong folder. An earlier version's list does not say.
 * @param sourceRows like {@code archiveRows}, how many rows have the key; null unless keys may repeat
 */
public record Offender(
        Kind kind,
        Map<String, String> key,
        List<String> sourceFiles,
        List<String> archiveFiles,
        @Nullable Copy archiveCopy,
        @Nullable List<String> columns,
        @Nullable Boolean allFiles,
        @Nullable Sides misplacedIn,
        @Nullable Long sourceRows,
        @Nullable Long archiveRows) {
    public static final int MAX_FILES = 8;

    public Offender(Kind kind, Map<String, String> key, List<String> sourceFiles, List<String> archiveFiles) {
        this(kind, key, sourceFiles, archiveFiles, null, null, null, null, null, null);
    }

    /** How many rows each side has under one key. */
    public record Counts(long source, long archive) {}

    /** Whether the archive has a row that the source lacks. A key that may repeat can have those beside missing ones. */
    public boolean hasExtraRows() {
        return kind == Kind.EXTRA || (kind == Kind.ALTERED && sourceRows != null);
    }

    /** Whether the hashes of the key's two rows differ although all their columns agree, which points to a wrong hash. */
    public boolean differsInNoColumn() {
        return kind == Kind.ALTERED && sourceRows == null && columns != null && columns.isEmpty();
    }

    /** Whether this may be a misplaced source row that the archive is not known to hold alike. */
    public boolean mayBeOnlyCopy() {
        return kind == Kind.MISPLACED
                && misplacedIn != Sides.ARCHIVE
                && !sourceFiles.isEmpty()
                && archiveCopy != Copy.EQUAL;
    }

    /** Whether the lists of files are known to be whole, so that their copies speak for all. */
    public boolean namesEveryFile() {
        return allFiles != null ? allFiles : !kind.mayRepeat();
    }

    /** The order in which a shard's offenders are listed: by kind, and then by the text of the key. */
    public static List<Offender> sorted(List<Offender> offenders) {
        record Sortable(Offender offender, String key) implements Comparable<Sortable> {
            @Override
            public int compareTo(Sortable other) {
                int byKind = offender.kind.compareTo(other.offender.kind);
                return byKind != 0 ? byKind : key.compareTo(other.key);
            }
        }
        return offenders.stream()
                .map(each -> new Sortable(each, each.key.toString()))
                .sorted()
                .map(Sortable::offender)
                .toList();
    }

    /** A key has the first of these that applies. */
    public enum Kind {
        MISPLACED,
        DUPLICATE,
        MISSING,
        EXTRA,
        ALTERED;

        /** Whether a side may hold such a key more than once. */
        public boolean mayRepeat() {
            return this == MISPLACED || this == DUPLICATE;
        }

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One side, or both. */
    public enum Sides {
        SOURCE,
        ARCHIVE,
        BOTH;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** How the archive's rows of a key compare with a misplaced source row. */
    public enum Copy {
        /** Every copy on both sides has the same content. */
        EQUAL,
        DIFFERENT,
        /** The source row is the only copy. */
        ABSENT;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
