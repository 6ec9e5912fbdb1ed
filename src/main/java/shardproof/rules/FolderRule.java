package shardproof.rules;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.job.FileShape;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.NamedFolder;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * Whether a source may be an earlier archive that was partitioned anew. The reader shows only that no <i>file</i> has a
 * column which the job lacks, and such an archive has it in its folders' names. Each refusal holds only unless that
 * archive is whole.
 */
public final class FolderRule {
    private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.INT, ColumnType.DECIMAL, ColumnType.FLOAT);

    private final ChainRule chain;
    private final Job job;
    private final Clearance earlier;
    private final EarlierColumns columns;
    private final String path;

    /** For a source with the pattern {@code path}. */
    public FolderRule(ChainRule chain, String path) {
        this.chain = chain;
        this.path = path;
        job = chain.job();
        earlier = chain.earlier();
        columns = chain.columns();
    }

    public Clearance earlier() {
        return earlier;
    }

    /** Those of the shards whose files' shapes have to be known. */
    public List<Integer> concerned(List<Integer> shards) {
        if (chain.settled() || !columns.sharesAny() || unrequired().findAny().isEmpty()) {
            return List.of();
        }
        if (isInPlace()) {
            return yieldsToKnownFile() ? sharingRows(shards) : shards;
        }
        return earlier.kind().grounds() == Clearance.Grounds.VERDICT || chain.isRedone(path)
                ? List.of()
                : sharingRows(shards);
    }

    /** The job's optional columns of which it matters whether the files hold them. */
    public List<String> optionalColumns() {
        return unrequired()
                .flatMap(column -> columns.comparing(column).stream())
                .map(Column::name)
                .toList();
    }

    /** Whether the pattern leads into the earlier archive's folder. Then a lost manifest leaves the doubt too. */
    public boolean isInPlace() {
        return ChainRule.hasArchive(earlier, Locations.topFolder(path));
    }

    /**
     * Whether it helps a source that it still has a file in which the earlier rows were last seen. Old files lack an optional
     * column as a matter of course, and a migration's own deletions keep its source from being whole.
     */
    public boolean yieldsToKnownFile() {
        return isInPlace() && unrequired().noneMatch(this::isCertain);
    }

    /** Those of the shapes that no {@code known} file accounts for. To move a column into folders adds a level of them. */
    public static List<FileShape> deeperThan(List<FileShape> known, List<FileShape> shapes) {
        return shapes.stream()
                .filter(shape -> known.stream().allMatch(old -> shape.unreadFolders() > old.unreadFolders()))
                .toList();
    }

    /** Why a {@link #concerned} shard may not go whose files have these shapes; null if it may. */
    public @Nullable Refusal refusal(List<FileShape> shapes) {
        return Stream.concat(
                        unrequired()
                                .filter(column -> isInPlace() && isCertain(column))
                                .map(this::refusal),
                        shapes.stream().flatMap(shape -> Stream.ofNullable(refusal(shape))))
                .findFirst()
                .orElse(null);
    }

    /**
     * An archive that was erased or has expired is never whole again. So a source is stopped only by a folder that could
     * hold the column, and the operator may say that none does.
     */
    private @Nullable Refusal refusal(FileShape shape) {
        List<Column> absent = unrequired()
                .filter(column -> shape.lacking().containsAll(Column.names(columns.comparing(column))))
                .toList();
        int folders = countCouldHold(absent, shape);
        if (absent.isEmpty() || !(columns.fitsArchive() || couldBeWidened(absent, folders))) {
            return null;
        }
        Column named = absent.stream().filter(this::isSpeltOut).findFirst().orElse(null);
        if (named != null) {
            return refusal(named);
        }
        if (folders == 0 || Marks.isIn(job, Marks.folders(job))) {
            return null;
        }
        Refusal refusal =
                refusal(absent.stream().filter(this::isCertain).findFirst().orElse(absent.getFirst()));
        return new Refusal(
                refusal.code(),
                refusal.reason() + ". Or, if no folder of " + shape.path()
                        + " is a value of an archive's column, spell out"
                        + " each such folder in the source's paths, without {*}, or "
                        + Marks.advice(Marks.folders(job)));
    }

    /** How many of a file's folders could hold one of these columns. A batch's number could be only that of a number. */
    private static int countCouldHold(List<Column> absent, FileShape shape) {
        boolean batch = shape.numbered() && absent.stream().noneMatch(column -> NUMBERS.contains(column.type()));
        return shape.unreadFolders() - (batch ? 1 : 0);
    }

    private Refusal refusal(Column column) {
        return chain.refusal(ChainRule.Finding.VANISHED, column.name());
    }

    /**
     * Whether a file with columns that the archive lacked could still have its rows: it has most of the archive's columns,
     * and a folder for each of the others.
     */
    private boolean couldBeWidened(List<Column> absent, int folders) {
        long missing = absent.stream()
                .filter(column -> isCertain(column) && !isSpeltOut(column) && !columns.isLeftOut(column))
                .count();
        return columns.areFew(missing, folders);
    }

    /** Hive and Athena write a folder's name in lower case. */
    private boolean isSpeltOut(Column column) {
        return NamedFolder.in(path).stream()
                .anyMatch(folder -> columns.namesInArchive(column).stream().anyMatch(folder.name()::equalsIgnoreCase));
    }

    /** The earlier columns that a file may lack here. A job that goes on with its own archive may keep one optional. */
    private Stream<Column> unrequired() {
        boolean goesOn = job.name().equals(earlier.job().name())
                && ChainRule.hasArchive(earlier, Locations.topFolder(job.archivePath()));
        return columns.all().stream()
                .filter(columns::isNeverRequired)
                .filter(column -> !goesOn
                        || isCertain(column)
                        || columns.comparing(column).isEmpty());
    }

    private boolean isCertain(Column column) {
        return EarlierColumns.isCertain(earlier, column);
    }

    /** Another range has none of the earlier rows, and nor has another shard under the same rule. */
    private List<Integer> sharingRows(List<Integer> shards) {
        if (chain.isOtherRange()) {
            return List.of();
        }
        Set<Integer> cleared =
                earlier.sources().stream().map(Clearance.Source::shard).collect(Collectors.toSet());
        return earlier.kind().exact()
                        && Placing.of(job).equals(earlier.kind().terms().placing())
                ? shards.stream().filter(cleared::contains).toList()
                : shards;
    }
}
