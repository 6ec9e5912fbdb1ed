package shardproof.job;

import static shardproof.job.FileRole.ARCHIVE;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.row.Column;

/** Reads the folders {@code name=value} of one side's paths, from which query engines take a column. */
final class FolderValues {
    private static final byte[] NO_VALUE = new byte[0];

    private final Job job;
    private final PathPattern pattern;
    private final Set<String> uncompared;
    private final Set<String> optional;
    private final Map<String, String> nulls;
    private final Map<String, Column> byName = new HashMap<>();

    /** Engines match names in any letter case. */
    private final Map<String, Column> byLowerCaseName = new HashMap<>();

    /** The folders that the pattern binds, each by the number of slashes before it. */
    private final Set<Integer> bound;

    FolderValues(Job job, SideSettings side, PathPattern pattern) {
        this.job = job;
        this.pattern = pattern;
        uncompared = Set.copyOf(side.uncompared());
        optional = Set.copyOf(job.optional());
        nulls = side.nulls();
        job.columns().forEach(column -> add(column.name(), column));
        job.columns().forEach(column -> side.namesInFiles(column.name()).forEach(name -> add(name, column)));
        bound = pattern.boundFolders(spelt -> column(NamedFolder.decoded(spelt)));
    }

    /** The role of an archive file, given what the pattern says of its path. */
    FileRole.Data ofArchive(String path, PathMatch match, boolean emptySegment) {
        Map<String, byte[]> unbound = new HashMap<>();
        Refusal fault = match.inexact() == null ? TableFormat.ofDataFile(path) : inexact(match.inexact());
        String hidden = pattern.hiddenValue(path);
        if (fault == null && hidden != null) {
            fault = new Refusal(
                    Code.PATH_HIDDEN,
                    "the folder '%s' is hidden: query engines skip it, and clean-up jobs delete it. Spell its first character as %%%X"
                            .formatted(hidden, (int) hidden.charAt(0)));
        }
        boolean unfinished = Layout.isUnfinishedCopy(path)
                || path.indexOf(Layout.COPYING + "/", pattern.root().length()) >= 0;
        if (fault == null && unfinished) {
            fault = new Refusal(
                    Code.PATH_HIDDEN,
                    "a name in its path ends in " + Layout.COPYING
                            + ", which marks an unfinished copy, so Spark skips it."
                            + " Rename it, or name it under skip if it is no part of the table");
        }
        for (NamedFolder folder : NamedFolder.in(path)) {
            Column column = column(folder.name());
            if (column != null && !bound.contains(folder.depth())) {
                put(unbound, column, FolderText.asEnginesRead(column.type(), text(folder, column)));
            }
            if (column != null && fault == null && folder.text().equalsIgnoreCase("null")) {
                fault = new Refusal(
                        Code.READ_BACK,
                        ("DuckDB reads the folder '%s=%s' as NULL, and other engines as text. Spell its first letter"
                                        + " as %%%X for the text, or name it %s for NULL")
                                .formatted(
                                        folder.name(),
                                        folder.text(),
                                        (int) folder.text().charAt(0),
                                        FolderText.NULL_FOLDER));
            }
        }
        return new FileRole.Data(ARCHIVE, match.shard(), match.values(), unbound, emptySegment, fault);
    }

    /**
     * The role of a source file. The deletion takes its folders' values with it, so each must be compared or be left
     * out by the job: under {@code uncompared}, or by a pattern that spells the folder out, as {@code shard={shard}}
     * does. The certificate records that pattern.
     */
    FileRole.Data ofSource(String path, int shard) {
        Map<String, byte[]> supplied = new HashMap<>();
        Map<String, byte[]> expected = new HashMap<>();
        Refusal fault = TableFormat.ofDataFile(path);
        for (NamedFolder folder : NamedFolder.in(path)) {
            if (isLeftOut(folder)) {
                continue;
            }
            Column column = column(folder.name());
            boolean speltOut = pattern.spellsOut(folder.depth());
            if (column != null) {
                if (!speltOut || !optional.contains(column.name())) {
                    put(supplied, column, FolderText.exactly(column.type(), text(folder, column)));
                }
                if (!speltOut) {
                    put(expected, column, FolderText.meanings(column.type(), text(folder, column)));
                }
            } else if (!speltOut && fault == null) {
                fault = new Refusal(
                        Code.COLUMNS_DIFFER,
                        ("a folder in the file's path holds a column '%s' that the job does not list (add to `columns`,"
                                        + " or to the source's `uncompared` if nobody needs the values)")
                                .formatted(folder.name()));
            }
        }
        Column origin = ShardScheme.originOf(job, shard);
        if (origin != null) {
            supplied.putIfAbsent(origin.name(), origin.encodedDefault());
        }
        return new FileRole.Data(shard, shard, supplied, expected, false, fault);
    }

    private String text(NamedFolder folder, Column column) {
        return NamedFolder.decoded(folder.text()).equals(nulls.get(column.name()))
                ? FolderText.NULL_FOLDER
                : folder.text();
    }

    private boolean isLeftOut(NamedFolder folder) {
        return uncompared.contains(folder.name()) || uncompared.contains(folder.name() + "=");
    }

    private static Refusal inexact(String column) {
        return new Refusal(
                Code.VALUE_INVALID,
                "column '%s': its folder names a value that the column's type cannot hold exactly".formatted(column));
    }

    private static void put(Map<String, byte[]> values, Column column, byte @Nullable [] value) {
        values.merge(
                column.name(),
                value == null ? NO_VALUE : value,
                (first, second) -> Arrays.equals(first, second) ? first : NO_VALUE);
    }

    private void add(String name, Column column) {
        byName.put(name, column);
        byLowerCaseName.put(name.toLowerCase(Locale.ROOT), column);
    }

    private @Nullable Column column(String name) {
        Column exact = byName.get(name);
        return exact != null ? exact : byLowerCaseName.get(name.toLowerCase(Locale.ROOT));
    }
}
