package shardproof.rules.custody;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.job.Assumption;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;
import shardproof.rules.DatabaseRule;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;

/**
 * Guards owed rows against a repair. Operators remove what is called {@code extra} and overwrite what is {@code altered},
 * so a list says to keep those rows unless every open obligation is safe from that. This turns a MISMATCH into a refusal,
 * or adds advice to it. It never makes a shard pass.
 *
 * @param near the open obligations whose scope may share a row with the shard's
 * @param doubts why rows may have been deleted that no obligation records
 * @param tables see {@link #isAnotherTable}
 */
public record AdviceRule(Job job, List<Near> near, Doubts doubts, Set<String> tables) {
    /** The kinds of keys that may have a row in the archive. */
    public static final Set<Offender.Kind> IN_THE_ARCHIVE =
            Set.copyOf(EnumSet.complementOf(EnumSet.of(Offender.Kind.MISSING)));

    /** The kinds of keys whose repair copies a source row. */
    private static final Set<Offender.Kind> COPIED =
            Sets.immutableEnumSet(Offender.Kind.MISSING, Offender.Kind.ALTERED);

    public static final String ERASED =
            "rows of this archive have been erased on purpose, so check that a missing or altered key is none of them before you copy its row";

    public static final String KEEP_IN_A_COPY =
            "if this archive is a rewritten copy of that job's, an extra row may be one of them, so keep it";

    public static final String RESTORE_THE_SOURCE =
            "Move any new or changed file out of the source, or export the whole shard again into a new folder,"
                    + " and delete no more source files, not even from an earlier list, until a release prints them again";

    /** For a source that no status file names. */
    public AdviceRule(Job job, List<Near> near, Doubts doubts) {
        this(job, near, doubts, Set.of());
    }

    /** What shows that an obligation's rows would outlast the repair. */
    public enum Safety {
        /** It is this job's, and is proved in the source. */
        IN_SOURCE,
        /** It is proved at a home that shares nothing with this archive. */
        APART,
        /** Another job has it, and this source has a copy of each of its files, which this job may read otherwise. */
        COPIED,
        /** Nothing does: its home overlaps this source, from which the repair removes rows too. */
        AT_SOURCE,
        /** Nothing does, and its home shares a folder or a file's bytes with this archive. */
        SHARED,
        /** Nothing does: its rows are not found at its home. */
        UNPROVED,
        /** Nothing does: some home has been looked at by only one worker, which may be reaching an older copy. */
        UNSEEN,
        /** Nothing does: its home could not be listed or read. */
        UNREACHED
    }

    public record Near(Obligation obligation, Safety safety) {
        boolean isUnsafe() {
            return safety != Safety.IN_SOURCE && safety != Safety.APART;
        }

        boolean isRelease() {
            return obligation.kind() == Obligation.Kind.RELEASE;
        }
    }

    /**
     * What no obligation records.
     *
     * @param restored whether the ledger has been restored or recovered
     * @param vanished why source rows that were once VERIFIED may be gone, if they may
     */
    public record Doubts(boolean restored, @Nullable String vanished) {
        public static final Doubts NONE = new Doubts(false, null);
    }

    /** Whether a repair by this list removes or overwrites archive rows. Totals that are not exact rule out nothing. */
    public static boolean endangersRows(Decision.Offences offences) {
        return !offences.exact() || listsArchiveRows(offences);
    }

    /** Whether a repair by this list may remove rows of the source. */
    public static boolean listsSourceRows(Decision.Offences offences) {
        return offences.has(Offender.Kind.DUPLICATE) || offences.has(Offender.Kind.MISPLACED);
    }

    /** A key that is {@code duplicate} or {@code misplaced} may be extra or altered too, and is listed only once. */
    public static boolean listsArchiveRows(Decision.Offences offences) {
        return IN_THE_ARCHIVE.stream().anyMatch(offences::has);
    }

    /**
     * Whether a source is known to be of another table than the owed rows. Columns cannot show that, since a rewrite may
     * rename, add or drop any of them. Only the database's names for both can.
     *
     * @param tables the database tables of which the source is one; empty unless that is known of all its files
     */
    public static boolean isAnotherTable(Set<String> tables, Obligation owed) {
        Set<String> own = owed.tables();
        return !tables.isEmpty() && own != null && !own.isEmpty() && TableIdentity.differ(tables, owed);
    }

    /** The ruling on a shard that the join has found MISMATCH. */
    public Judge.Ruling review(Decision.Offences offences) {
        boolean extra = offences.hasExtraRows();
        Near released = first(each -> each.isRelease()
                && (each.safety() == Safety.SHARED
                        || (EnumSet.of(Safety.UNPROVED, Safety.UNSEEN, Safety.UNREACHED)
                                        .contains(each.safety())
                                && isAlike(job, each.obligation().terms()))));
        if (released != null && extra) {
            return new Judge.Ruling(Verdict.REFUSED, Code.RELEASED_ROWS_AT_RISK, refusal(released));
        }
        List<String> advice = new ArrayList<>();
        Near unsafe = endangersRows(offences) ? first(Near::isUnsafe) : null;
        String why = endangersRows(offences) ? whyKeep(unsafe) : null;
        if (why != null) {
            advice.add(why
                    + ": an extra row, an altered row or a duplicate in the archive may be the only copy, so keep it");
        }
        Near elsewhere = first(each -> each.safety() == Safety.APART && !isAnotherTable(tables, each.obligation()));
        if (extra && why == null && elsewhere != null) {
            advice.add(owesRows(elsewhere.obligation().job()) + ": " + KEEP_IN_A_COPY);
        }
        if (extra && doubts.vanished() != null) {
            advice.add(doubts.vanished()
                    + ": an extra row may be the only copy of one that was once VERIFIED, so keep it");
        }
        Set<Offender.Kind> kept =
                why != null ? IN_THE_ARCHIVE : advice.isEmpty() ? Set.of() : offences.kindsOfExtraRows();
        advice.addAll(underRange(offences));
        return new Judge.Ruling(
                Verdict.MISMATCH,
                null,
                advice.isEmpty() ? null : String.join(". Also, ", advice),
                kept,
                unsafe == null ? null : unsafe.obligation().id(),
                null);
    }

    /** A source may still have rows that were erased in the archive, and copying them there would undo the erasure. */
    public static Judge.Ruling afterErasure(Judge.Ruling ruling, Decision.Offences offences) {
        boolean concerned = !offences.exact() || COPIED.stream().anyMatch(offences::has);
        return ruling.verdict() == Verdict.MISMATCH && concerned
                ? new Judge.Ruling(
                        Verdict.MISMATCH,
                        ruling.code(),
                        ruling.also(ERASED).reason(),
                        Sets.union(ruling.kept(), COPIED).immutableCopy(),
                        ruling.keptFor(),
                        null)
                : ruling;
    }

    /** Whether it has had an erasure that was not withdrawn. Only those are moved to the evidence. */
    public static boolean hasErased(Custody custody) {
        Set<String> withdrawn = custody.acts().stream()
                .filter(act -> act.type() == Act.Type.WITHDRAW)
                .flatMap(act -> act.obligations().stream())
                .collect(Collectors.toSet());
        return !custody.actVolumes().isEmpty()
                || custody.acts().stream()
                        .anyMatch(act -> act.type() == Act.Type.ERASE && !withdrawn.contains(act.id()));
    }

    /** Whether a list stands that says to keep rows for an obligation which is no longer open. */
    public static boolean namesEnded(ShardState state, List<Custody> custodies) {
        String id = state.verdict() == Verdict.MISMATCH
                ? requireNonNull(state.decision()).keptFor()
                : null;
        return id != null
                && custodies.stream()
                        .flatMap(custody -> Stream.ofNullable(custody.find(id)))
                        .noneMatch(Obligation::isOpen);
    }

    /** What to do with a source that is no longer as it was released. A table's rows cannot be moved aside as files can. */
    public static String restoreTheSource(Job.Source source) {
        if (source.database() == null) {
            return RESTORE_THE_SOURCE;
        }
        return (source.readsDatabase() ? "In the table, " : RESTORE_THE_SOURCE + "; in the table, ")
                + DatabaseRule.FINISH_THE_DELETION;
    }

    /** The reason for {@link #KEEP_IN_A_COPY}. */
    public static String owesRows(String job) {
        return "the job " + job + " has let the source of some rows go";
    }

    /** Whether the job has these terms' columns and key, by its own names or by those in its archive's files. */
    public static boolean isAlike(Job job, Terms terms) {
        SideSettings own = job.archiveSettings();
        SideSettings home = terms.archiveSettings();
        return areAlike(Column.names(job.columns()), own, Column.names(terms.columns()), home)
                && areAlike(job.key(), own, terms.key(), home);
    }

    /** Whether rows that another job has VERIFIED, which may have been deleted on that alone, could be in this job's archive. */
    public static boolean isRelated(Job job, Job other) {
        return hasColumnsOf(job, other)
                || hasColumnsOf(other, job)
                || Locations.overlap(Locations.topFolder(job.archivePath()), Locations.topFolder(other.archivePath()));
    }

    private static boolean hasColumnsOf(Job job, Job other) {
        List<String> own = Column.names(job.columns());
        List<String> others = Column.names(other.columns());
        return own.containsAll(others)
                || inFiles(own, job.archiveSettings()).containsAll(inFiles(others, other.archiveSettings()));
    }

    private static boolean areAlike(
            List<String> columns, SideSettings side, List<String> others, SideSettings otherSide) {
        return Set.copyOf(columns).equals(Set.copyOf(others))
                || inFiles(columns, side).equals(inFiles(others, otherSide));
    }

    private static Set<String> inFiles(List<String> columns, SideSettings side) {
        return columns.stream()
                .flatMap(column -> side.namesInFiles(column).stream())
                .collect(Collectors.toSet());
    }

    private @Nullable String whyKeep(@Nullable Near unsafe) {
        if (unsafe != null) {
            return "the rows of " + ObligationText.describe(unsafe.obligation()) + " are not proved anywhere else"
                    + (unsafe.safety() == Safety.UNSEEN ? ", since only one worker has looked for them" : "")
                    + (unsafe.safety() == Safety.UNREACHED ? ", since their archive could not be read" : "")
                    + (unsafe.isRelease() || unsafe.safety() == Safety.UNREACHED
                            ? ""
                            : " (if nothing was deleted on it, `withdraw` ends it)");
        }
        if (job.sources().stream().anyMatch(Job.Source::readsDatabase)) {
            return "a database may be a replica that lags, or may have had rows deleted";
        }
        return doubts.restored() ? "the ledger has been restored or recovered, and may lack a release" : null;
    }

    private List<String> underRange(Decision.Offences offences) {
        List<String> advice = new ArrayList<>();
        boolean missing = offences.has(Offender.Kind.MISSING);
        if (job.range() != null && (missing || offences.has(Offender.Kind.EXTRA))) {
            advice.add("a missing or extra key may have a copy outside the range on the other side;"
                    + " look for one before you add or remove a row");
        }
        // Two ranges share no row, but a key that was given out again lies in both.
        if (job.range() != null && missing) {
            advice.add("an archive row outside the range may be the only copy of one that another job has released,"
                    + " so keep it");
        }
        return advice;
    }

    private String refusal(Near released) {
        Obligation owed = released.obligation();
        String cure;
        if (released.safety() == Safety.UNSEEN) {
            cure = "Those rows may be safe at " + owed.home().folder()
                    + ", but only one worker has looked for them, so verify again with a second worker, or with "
                    + Assumption.ONE_STORE + " in the archive's `assume` of the job " + owed.job()
                    + " if no replica or cache answers for its store";
        } else if (released.safety() == Safety.UNREACHED) {
            cure = "Those rows may be safe at " + owed.home().folder()
                    + ", which could not be read, so verify again once it can be, or verify the job " + owed.job()
                    + " where its archive now lies";
        } else if (owed.job().equals(job.name())) {
            cure = owed.shard() < job.shardCount()
                    ? restoreTheSource(job.sources().get(owed.shard()))
                    : RESTORE_THE_SOURCE;
        } else if (released.safety() == Safety.SHARED) {
            cure = "Give this job a range that leaves those rows out, or a source that has them";
        } else {
            cure =
                    "If this is another table, verify the job %s where its archive now lies, or `retire` its shards if those rows are no longer needed"
                            .formatted(owed.job());
        }
        return "the archive has keys that its source now lacks%s, and may hold the only copy of the rows of %s, so keep every row in it. %s"
                .formatted(
                        doubts.vanished() == null ? "" : " (" + doubts.vanished() + ")",
                        ObligationText.describe(owed),
                        cure);
    }

    private @Nullable Near first(Predicate<Near> test) {
        return near.stream().filter(test).findFirst().orElse(null);
    }
}
