package shardproof.rules.custody;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.FileReading;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.RangeBounds;
import shardproof.reconcile.Digest;
import shardproof.reconcile.SourceKeys;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;
import shardproof.rules.Decision;
import shardproof.rules.Terms;

/**
 * When owed rows count as found without being read under their own terms, and when a verdict has compared them. Any way
 * of picking rows is sound, because the digest decides.
 */
public final class ProofRule {
    /** Each record whose files are tried costs a pass over its manifest, and a busy archive gains a successor digest a day. */
    private static final int LATEST_HEIRS = 3;

    private ProofRule() {}

    /**
     * Whether rows that a job has summed up under {@code terms} are the record's rows. Under another order of slots,
     * an equal digest would show values that have changed their columns.
     */
    public static boolean gives(Provable record, Terms terms, String hashKey, Digest rows) {
        return rows.equals(record.digest())
                && record.hashKey().equals(hashKey)
                && record.terms().slots().equals(terms.slots())
                && terms.columns().containsAll(record.terms().columns());
    }

    /** The record, and those of its successor digests to which no verdict has added rows. */
    public static List<Provable> ownLine(Custody custody, Provable first) {
        Traverser<Provable> heirs = Traverser.forGraph(each -> custody.heirsOf(each).stream()
                .filter(heir -> heir.remainder() != null || heir.hasRowsOf(each))
                .toList());
        return ImmutableList.copyOf(heirs.breadthFirst(first));
    }

    /** The records that have the very rows of this one, and those for which any of them stands in directly. */
    static Stream<Provable> withParents(Custody custody, Provable record) {
        return custody.lineage(custody.of(record.shard())).stream()
                .filter(record::hasRowsOf)
                .flatMap(same -> Stream.concat(Stream.of(same), OutdatingRule.parentsOf(custody, same)));
    }

    /** Those of a lineage whose last files are worth a look, the likeliest first. */
    public static List<Provable> withFilesToTry(List<Provable> lineage) {
        return Stream.concat(Lists.reverse(lineage).stream().limit(LATEST_HEIRS), Stream.of(lineage.getFirst()))
                .distinct()
                .toList();
    }

    /** The open releases of the very files and rows that pass the gate again. Their successor digests stand in for the new obligation too. */
    public static List<Obligation> releasesRepeatedBy(Obligation added, Custody custody) {
        Decision.Basis basis = added.basis();
        return custody.open(added.shard()).stream()
                .filter(earlier -> earlier.kind() == Obligation.Kind.RELEASE && earlier.hasRowsOf(added))
                .filter(earlier -> basis != null
                        && earlier.basis() != null
                        && basis.source()
                                .files()
                                .equals(earlier.basis().source().files()))
                .toList();
    }

    /** Whether a verdict came with or after its shard's last open release. An act can leave the archive equal to an earlier one. */
    public static boolean followsLastRelease(Custody custody, Provable verdict) {
        List<Obligation> open = custody.open(verdict.shard());
        Obligation last = Streams.findLast(open.stream().filter(owed -> owed.kind() == Obligation.Kind.RELEASE))
                .orElse(null);
        // An earlier version could certify the files of an earlier record again, after the last release.
        boolean superseded = last != null
                && !haveSameFiles(last, verdict)
                && open.subList(0, open.indexOf(last)).stream().anyMatch(earlier -> haveSameFiles(earlier, verdict));
        return last == null
                || (!superseded
                        && custody
                                .lineage(open.stream()
                                        .filter(owed -> owed.hasRowsOf(last) || open.indexOf(owed) > open.indexOf(last))
                                        .toList())
                                .stream()
                                .anyMatch(later -> Objects.equals(later.basis(), verdict.basis())));
    }

    private static boolean haveSameFiles(Provable one, Provable other) {
        Decision.Basis first = one.basis();
        Decision.Basis second = other.basis();
        return first != null
                && second != null
                && first.source().files().equals(second.source().files());
    }

    /** The verdicts of a lineage whose keys are worth a look, the likeliest first. */
    public static List<Decision.Basis> withKeysToTry(List<Provable> lineage) {
        List<Provable> keyed = lineage.stream()
                .filter(record -> record.basis() != null && record.basis().keys() != null)
                .toList();
        return keyed.isEmpty()
                ? List.of()
                : withFilesToTry(keyed).stream()
                        .map(record -> Objects.requireNonNull(record.basis()))
                        .distinct()
                        .toList();
    }

    /** The key indexes that scratch keeps though their source files are gone: those of owed rows that no release holds yet. */
    public static Stream<SourceKeys> keptKeys(Custody custody) {
        Set<Digest> released = custody.open().stream()
                .filter(owed -> owed.kind() == Obligation.Kind.RELEASE)
                .flatMap(owed -> Stream.ofNullable(owed.digest()))
                .collect(Collectors.toSet());
        return custody.open().stream()
                .flatMap(owed -> withKeysToTry(custody.lineage(owed)).stream()
                        .takeWhile(basis -> !released.contains(basis.rows())))
                .map(basis -> Objects.requireNonNull(basis.keys()))
                .distinct();
    }

    /** Whether the job compares each of the record's columns, over all of its range. */
    public static boolean compares(Job job, Provable record) {
        return job.columns().containsAll(record.terms().columns())
                && includes(job.range(), job.columns(), record.terms().range());
    }

    /** Whether the job takes from the files at the record's home the values that the last proof took from them. */
    public static boolean readsAsHome(Job job, Provable record) {
        return readAlike(record.home(), Home.of(job, null, null));
    }

    /** The same for the files of the record's source. */
    public static boolean readsAsSource(Job job, Provable record) {
        Obligation.Cover cover = coverOf(record);
        Job.Source now = job.sources().get(record.shard());
        return cover != null
                && new FileReading(cover.export().path(), cover.export().settings())
                        .equals(new FileReading(now.path(), now.settings()));
    }

    /**
     * The home of a record whose rows are among those that {@code found} lists. Its own node has fewer other rows, and so
     * stays while the same files are read in the same way.
     */
    public static Home homeAmong(Home found, Provable record) {
        String own = record.home().node();
        return own != null && readAlike(record.home(), found) ? found.withNode(own) : found;
    }

    /**
     * Whether the record's digest exceeds that of its source files by just {@code rest}, which is empty unless a top-up is
     * concerned. Only then do its unchanged source files show that a verdict with the same rest holds all its rows.
     */
    public static boolean hasRest(Provable record, Digest rest) {
        Decision.Basis basis = record.basis();
        return rest.equals(
                basis == null ? Digest.EMPTY : basis.rows().minus(basis.source().rows()));
    }

    /** The files of the record's source; null if they are not known. */
    public static Obligation.@Nullable Cover coverOf(Provable record) {
        Decision.Basis basis = record.basis();
        return switch (record) {
            case Obligation obligation -> obligation.cover();
            case Heir _ ->
                basis == null
                        ? null
                        : new Obligation.Cover(
                                basis.manifest(),
                                basis.source().export(),
                                basis.source().pages());
        };
    }

    /** The top folder of the record's source; null if it is not known. */
    public static @Nullable String sourceFolder(Provable record) {
        Obligation.Cover cover = coverOf(record);
        return cover == null || cover.export().path() == null
                ? null
                : Locations.topFolder(cover.export().path());
    }

    /** Whether a range over these columns has all rows of another. */
    public static boolean includes(Job.@Nullable Range now, List<Column> columns, Job.@Nullable Range then) {
        if (now == null) {
            return true;
        }
        if (then == null || !now.column().equals(then.column())) {
            return false;
        }
        ColumnType type =
                columns.get(Column.names(columns).indexOf(now.column())).type();
        return (now.from() == null || isAtMost(type, now.from(), then.from()))
                && (now.before() == null || isAtMost(type, then.before(), now.before()));
    }

    private static boolean readAlike(Home one, Home other) {
        return new FileReading(one.path(), one.settings()).equals(new FileReading(other.path(), other.settings()));
    }

    /** False for an open bound. */
    private static boolean isAtMost(ColumnType type, @Nullable String low, @Nullable String high) {
        try {
            return low != null
                    && high != null
                    && new RangeBounds(0, Values.parse(type, low), null).contains(Values.parse(type, high), 0);
        } catch (InvalidValueException e) {
            // The column had another type.
            return false;
        }
    }
}
