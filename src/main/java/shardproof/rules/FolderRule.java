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

/**
 * Whether a source may be an earlier archive that was partitioned anew. The reader shows only that no <i>file</i> has a
 * column which the job lacks, and such an archive has it in its folders' names. Each refusal holds only unless that
 * archive is whole.
 */
public final class FolderRule {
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
     * Whether a source passes that still has a file in which the earlier rows were last seen. Old files lack an optional
     * column as a matter of course, and a migration's own deletions keep its source from being whole.
     */
    public boolean yieldsToKnownFile() {
        return isInPlace() && unrequired().noneMatch(this::isCertain);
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
     * hold the column, which the operator can do without.
     */
    private @Nullable Refusal refusal(FileShape shape) {
        List<Column> absent = unrequired()
                .filter(column -> shape.lacking().containsAll(Column.names(columns.comparing(column))))
                .toList();
        if (absent.isEmpty() || !(columns.fitsArchive() || couldBeWidened(absent, shape))) {
            return null;
        }
        Column named = absent.stream().filter(this::isSpeltOut).findFirst().orElse(null);
        if (named != null) {
            return refusal(named);
        }
        if (shape.unreadFolders() == 0) {
            return null;
        }
        Refusal refusal =
                refusal(absent.stream().filter(this::isCertain).findFirst().orElse(absent.getFirst()));
        return new Refusal(
                refusal.code(),
                refusal.reason() + ". Or, if no folder of " + shape.path() + " is a value of that column, spell out"
                        + " each such folder in the source's paths, without {*}, or move the files up out of them");
    }

    private Refusal refusal(Column column) {
        return chain.refusal(ChainRule.Finding.VANISHED, column.name());
    }

    /**
     * Whether a file with columns that the archive lacked could still have its rows: it has most of the archive's columns,
     * and a folder for each of the others.
     */
    private boolean couldBeWidened(List<Column> absent, FileShape shape) {
        long missing = absent.stream()
                .filter(column -> isCertain(column) && !isSpeltOut(column) && !columns.isLeftOut(column))
                .count();
        return columns.areFew(missing, shape.unreadFolders());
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
        Terms terms = earlier.kind().terms();
        if (!earlier.kind().exact()) {
            return shards;
        }
        if (EarlierRows.disjoint(job, terms.range())) {
            return List.of();
        }
        Set<Integer> cleared =
                earlier.sources().stream().map(Clearance.Source::shard).collect(Collectors.toSet());
        return Placing.of(job).equals(terms.placing())
                ? shards.stream().filter(cleared::contains).toList()
                : shards;
    }
}
