package shardproof.rules.custody;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.job.SourceTraits;
import shardproof.job.Unit;
import shardproof.row.Column;
import shardproof.rules.Placing;

/**
 * Whether a source may go although some rows are owed. Any source may be an earlier archive that was moved or rewritten,
 * and then it holds the only copy of each column that its job does not compare, or of all if its job keeps them
 * for a shorter time than they are owed. Nothing about a source rules that out, since a rewrite may rename a table or its
 * columns, or move a column into the names of files. So each obligation that the job does not keep whole has to be proved elsewhere.
 *
 * @param side the settings under which the source was read
 */
public record LastCopyRule(Job job, SideSettings side, SourceTraits traits) {
    /**
     * An open obligation, and where its rows were last found.
     *
     * @param homes its own, and those of its heirs
     */
    public record Owed(Obligation obligation, List<Home> homes, Lifetime lifetime) {}

    /** For a source of which nothing but its settings is known yet. */
    public static LastCopyRule of(Job job, SideSettings side) {
        return new LastCopyRule(job, side, SourceTraits.unknown(job));
    }

    public LastCopyRule with(SourceTraits found) {
        return new LastCopyRule(job, side, found);
    }

    /** Whether the obligation is safe without a proof. To know less of the source never makes it so. A blank can have no proof, so it is enough that its columns are compared. */
    public boolean excuses(Owed owed) {
        return owed.obligation().isBlank()
                ? comparesColumns(owed)
                : lostColumns(owed).isEmpty();
    }

    /** Whether the job compares each owed column as it was compared then, in those files that have it. */
    public boolean comparesColumns(Owed owed) {
        return with(SourceTraits.NONE).lostColumns(owed).isEmpty();
    }

    /** Whether the job's own archive may give the owed digest. That digest shows a wrong unit too, so none is ruled out here. */
    public boolean mayHoldCopy(Owed owed) {
        return !owed.obligation().isBlank()
                && with(SourceTraits.NONE).lostColumns(owed, true).isEmpty();
    }

    /** Whether the job undertakes to keep its archive for as long as the rows are owed. */
    public boolean keepsLongEnough(Owed owed) {
        return Lifetime.of(job).covers(owed.lifetime());
    }

    /** The owed columns that could end with this source. */
    public List<String> lostColumns(Owed owed) {
        return lostColumns(owed, false);
    }

    private List<String> lostColumns(Owed owed, boolean inAnyUnit) {
        return Column.names(owed.obligation().terms().columns().stream()
                .filter(column -> !Collections.disjoint(side.uncompared(), names(column, owed))
                        || !keepsLongEnough(owed)
                        || readers(column, owed)
                                .noneMatch(own -> keeps(own, column, owed)
                                        && (inAnyUnit || hasHomesUnit(own, column, owed))
                                        && !merges(own, owed)))
                .toList());
    }

    /**
     * For an obligation that is neither excused nor proved to last.
     *
     * @param fleeting why its rows may not last at its home, if they were found there
     */
    public Refusal refusal(Owed owed, @Nullable String fleeting) {
        Obligation obligation = owed.obligation();
        if (obligation.isBlank()) {
            return new Refusal(
                    Code.RELEASED_ROWS_AT_RISK,
                    ("this ledger may have lost a release of shard %d of the job %s (obligation %s), and the source may hold the last lasting copy of its column %s."
                                    + " Restore that job's latest bundle or verify it, or `withdraw` its unreleased shards if nothing of them was deleted;"
                                    + " --waive REASON gives up what this job does not keep")
                            .formatted(
                                    obligation.shard(),
                                    obligation.job(),
                                    obligation.id(),
                                    lostColumns(owed).getFirst()));
        }
        if (fleeting != null || !keepsLongEnough(owed)) {
            return new Refusal(
                    Code.RELEASED_ROWS_AT_RISK,
                    ("the source may hold the last lasting copy of the rows of %s, which are owed %s: %s. %s, or `retire`"
                                    + " rows that are no longer needed, or not for so long (--kept-until); --waive REASON gives up what this job does not keep")
                            .formatted(
                                    ObligationText.describe(obligation),
                                    owed.lifetime(),
                                    fleeting != null ? fleeting : "this job keeps its archive only " + Lifetime.of(job),
                                    keepsLongEnough(owed)
                                            ? "Verify the job " + obligation.job() + " on an archive that lasts"
                                            : "Make this job's archive.keptUntil no earlier than that"));
        }
        return new Refusal(
                Code.RELEASED_ROWS_AT_RISK,
                ("the source may hold the last copy of the column %s of %s, whose rows are not proved apart from it, under unreleased names, at %s."
                                + " Compare that column, or verify the job %s where its archive now lies, or end that job's obligations by"
                                + " `--shards` or `--id`: `retire` rows that are no longer needed, and `withdraw` a trial;"
                                + " --waive REASON gives up what this job does not compare")
                        .formatted(
                                lostColumns(owed).getFirst(),
                                ObligationText.describe(obligation),
                                obligation.home().folder(),
                                obligation.job()));
    }

    /** The job's column that is compared with an owed one, if there is one. */
    private Optional<Column> reader(Column column, Owed owed) {
        return readers(column, owed).findFirst();
    }

    /**
     * The job's archive, read under the names of an obligation whose home is this source. Its other columns go uncompared,
     * and folders that stand for them, or for another shard rule, may have any name.
     */
    public Home newHome(Owed owed, Home archive) {
        Map<String, String> owedNames = new HashMap<>();
        for (Column column : owed.obligation().terms().columns()) {
            reader(column, owed).ifPresent(own -> owedNames.put(own.name(), column.name()));
        }
        boolean placedAlike = Placing.of(job).equals(owed.obligation().terms().placing());
        return new Home(
                Locations.renamed(archive.path(), owedNames, placedAlike),
                archive.settings().renamed(owedNames),
                archive.place(),
                null);
    }

    private boolean keeps(Column own, Column column, Owed owed) {
        return own.typeText().equals(column.typeText())
                && (!traits.lacking().contains(own.name()) || isOwnOrigin(own, owed))
                && !side.nulls().containsKey(own.name())
                && hasHomesDialect(own, column, owed);
    }

    /** CSV gives other values under another dialect, and other floats with their unit than without it. */
    private boolean hasHomesDialect(Column own, Column column, Owed owed) {
        return side.csv() == null
                || owed.homes().stream()
                        .map(Home::settings)
                        .filter(home -> home.csv() != null)
                        .allMatch(home -> side.csv().equals(home.csv())
                                && side.units().get(own.name()) == home.units().get(column.name()));
    }

    /**
     * A source may lack the shard column only under the rule origin. The job's own rows got theirs by that same rule, so one
     * shard's damage need not stop the others.
     */
    private boolean isOwnOrigin(Column own, Owed owed) {
        return own.name().equals(job.shardColumn())
                && owed.obligation().job().equals(job.name())
                && Placing.of(job).equals(owed.obligation().terms().placing())
                && owed.homes().stream().allMatch(home -> home.path().equals(job.archivePath()));
    }

    /** Whether one column of the job reads several owed ones, so that nothing tells their values apart. */
    private boolean merges(Column own, Owed owed) {
        return side.namesInFiles(own.name()).size() > 1
                && owed.obligation().terms().columns().stream()
                                .filter(column -> reads(own, names(column, owed)))
                                .count()
                        > 1;
    }

    /** Plain integers that are read in another unit than the home's are other values. Without a unit they are not read. */
    private boolean hasHomesUnit(Column own, Column column, Owed owed) {
        Unit unit = side.units().get(own.name());
        return unit == null || units(column, owed).allMatch(unit::equals);
    }

    private static Stream<Unit> units(Column column, Owed owed) {
        return owed.homes().stream()
                .flatMap(home -> Stream.ofNullable(home.settings().units().get(column.name())));
    }

    private Stream<Column> readers(Column column, Owed owed) {
        Set<String> names = names(column, owed);
        return job.columns().stream().filter(own -> reads(own, names));
    }

    private boolean reads(Column own, Set<String> names) {
        return !Collections.disjoint(side.namesInFiles(own.name()), names);
    }

    /** Whether a home's files have another column under this name, be it owed or not. */
    private static boolean isTaken(String name, Column column, Owed owed) {
        List<Column> columns = owed.obligation().terms().columns();
        return owed.homes().stream()
                .map(Home::settings)
                .anyMatch(home -> home.uncompared().contains(name)
                        || columns.stream()
                                .anyMatch(other -> !other.name().equals(column.name())
                                        && home.namesInFiles(other.name()).contains(name)));
    }

    /** The names that an owed column has in a home's files. Its own and those of its folders count too, unless they are taken. */
    private static Set<String> names(Column column, Owed owed) {
        Set<String> names = new HashSet<>(Set.of(column.name()));
        owed.homes().forEach(home -> names.addAll(Locations.folderNamesOf(column.name(), home.path())));
        Set<String> inFiles = new HashSet<>();
        owed.homes().forEach(home -> inFiles.addAll(home.settings().namesInFiles(column.name())));
        names.removeIf(name -> inFiles.contains(name) || isTaken(name, column, owed));
        names.addAll(inFiles);
        return names;
    }
}
