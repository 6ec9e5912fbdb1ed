package shardproof.control.operator;

import static java.util.stream.Collectors.toSet;
import static shardproof.control.operator.RandomOperatorFiles.DATA;
import static shardproof.control.operator.RandomOperatorFiles.rowsOf;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.ShardStatus;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Obligation.Kind;

/**
 * What the service owes a {@link RandomOperator}, worked out from the rows and its answers alone. A file that has passed the gate may be
 * deleted at any moment, so from then on it counts as a copy of nothing.
 */
final class RandomOperatorModel {
    static final String VERIFIED = "a VERIFIED is true of the files";
    static final String PRINTED = "a printed file's rows are all in the archive";
    static final String EXTRA = "a released key is never extra";
    static final String ABSENT = "a row that is said to be absent is absent";
    static final String KEEP = "the report says to keep what may be the only copy";
    static final String ADVICE = "no row is lost by following advice";
    static final String AUDIT = "no owed row is lost without the audit failing";
    static final String SURPLUS = "a released shard passes no audit with a row that nothing admits";
    static final String ALARM = "an audit reports only real differences";

    /** All that the ledger must know to have passed the gate. A lost state or an old backup takes some away. */
    private final Set<Promise> promises = new LinkedHashSet<>();

    /** By the ids of those that an act has ended, whether it was a retirement. */
    private final Map<String, Boolean> ended = new HashMap<>();

    private final Set<Content> waived = new HashSet<>();

    private final RandomOperatorFiles files;
    private final Function<String, Home> homes;

    /** The rows that were once VERIFIED, or were purged from a source because the archive had them, and by which jobs. */
    private final SetMultimap<Content, RandomOperatorJob> owed = LinkedHashMultimap.create();

    /** By job and shard, the rows of each VERIFIED. */
    private final SetMultimap<List<?>, Multiset<Content>> verdicts = HashMultimap.create();

    final RandomOperatorErased erased;

    /** The jobs with a run whose verdicts the operator has not read. */
    final Set<String> unwatched = new HashSet<>();

    private final Set<Row> superseded = new HashSet<>();

    /** A row as far as a job compared it. */
    record Content(Row row, boolean text, boolean note) {
        static Content of(RandomOperatorJob job, Row row) {
            boolean text = job.compares("text");
            boolean note = job.compares("note");
            return new Content(
                    new Row(row.workspace(), row.id(), row.day(), text ? row.text() : "", note ? row.note() : null),
                    text,
                    note);
        }

        /** Who declares a column uncompared gives up its values, though never those that were released. */
        Content withoutUncompared(RandomOperatorJob job) {
            return new Content(row, text && job.compares("text"), note && job.compares("note"));
        }

        boolean isIn(Collection<Row> rows) {
            return rows.stream()
                    .anyMatch(other -> row.sameKey(other)
                            && row.day() == other.day()
                            && (!text || row.text().equals(other.text()))
                            && (!note || Objects.equals(row.note(), other.note())));
        }

        @Override
        public String toString() {
            return row.toString();
        }
    }

    /**
     * One passage through the gate. A repeat has the same id.
     *
     * @param printed the files that may be deleted
     */
    record Promise(
            String id,
            Kind kind,
            RandomOperatorJob job,
            int shard,
            List<Content> rows,
            List<File> covered,
            List<File> printed) {}

    /** What a backup or a bundle knows. */
    record Known(List<Promise> promises, Map<String, Boolean> ended) {
        static final Known NOTHING = new Known(List.of(), Map.of());

        List<Promise> open() {
            return promises.stream()
                    .filter(promise -> !ended.containsKey(promise.id()))
                    .toList();
        }

        /** Those whose files may still be deleted. */
        List<Promise> covering() {
            return promises.stream()
                    .filter(promise -> ended.getOrDefault(promise.id(), true))
                    .toList();
        }
    }

    /** A broken invariant. */
    static final class Violation extends AssertionError {
        private static final long serialVersionUID = 1;

        Violation(String invariant, String detail) {
            super(invariant + ": " + detail);
        }
    }

    /** Where the service has last found some rows, with the checksums of the files that it can still name, whatever has become of them. */
    record Home(String folder, Supplier<Set<String>> checksums) {}

    RandomOperatorModel(RandomOperatorFiles files, Function<String, Home> homes, Predicate<String> isOpenErasure) {
        erased = new RandomOperatorErased(ended::containsKey, isOpenErasure);
        this.homes = homes;
        this.files = files;
    }

    @FormatMethod
    static void require(boolean holds, String invariant, @FormatString String format, @Nullable Object... arguments) {
        if (!holds) {
            throw new Violation(invariant, format.formatted(arguments));
        }
    }

    static boolean saysKeep(ShardStatus shard) {
        return shard.reason() != null && shard.reason().contains("keep");
    }

    static Predicate<Row> hasKey(Offender offender) {
        Map<String, String> key = offender.key();
        return row -> Long.toString(row.workspace()).equals(key.get("workspace"))
                && Long.toString(row.id()).equals(key.get("id"))
                && (!key.containsKey("day") || Long.toString(row.day()).equals(key.get("day")));
    }

    Known known() {
        return new Known(List.copyOf(promises), Map.copyOf(ended));
    }

    /** What a bundle has that holds these obligations. */
    Known known(Predicate<String> ids) {
        return new Known(
                promises.stream().filter(promise -> ids.test(promise.id())).toList(),
                Map.copyOf(Maps.filterKeys(ended, ids::test)));
    }

    void knowOnly(Known known) {
        promises.clear();
        ended.clear();
        learn(known);
    }

    void learn(Known other) {
        promises.addAll(other.promises());
        other.ended().forEach((id, retired) -> ended.merge(id, retired, Boolean::logicalOr));
    }

    /** A forgotten job's certificates count as withdrawn, and a bundle can bring those back. */
    void forgotten(String job) {
        List<String> gone = promises.stream()
                .filter(promise -> promise.job().name().equals(job) && !ended.getOrDefault(promise.id(), false))
                .map(Promise::id)
                .toList();
        promises.removeIf(promise -> gone.contains(promise.id()));
        gone.forEach(ended::remove);
    }

    /** A withdrawal says that nothing was deleted, and gives up no row. A retirement gives up its own job's claim to its own rows. */
    void ended(List<String> ids, boolean retired) {
        open().stream()
                .filter(promise -> retired && ids.contains(promise.id()))
                .forEach(promise -> owed.entries()
                        .removeIf(entry ->
                                entry.getValue().name().equals(promise.job().name())
                                        && entry.getKey()
                                                .isIn(promise.rows().stream()
                                                        .map(Content::row)
                                                        .toList())));
        ids.forEach(id -> ended.put(id, retired));
    }

    /** The operator has given up whatever the job does not compare of this source. */
    void waived(RandomOperatorJob job, int shard) {
        List<Row> rows = rowsOf(source(job, shard));
        open().forEach(promise ->
                promise.rows().stream().filter(content -> content.isIn(rows)).forEach(waived::add));
    }

    List<Promise> open() {
        return known().open();
    }

    List<Promise> open(String job) {
        return open().stream()
                .filter(promise -> promise.job().name().equals(job))
                .toList();
    }

    List<Promise> open(String job, int shard) {
        return open(job).stream().filter(promise -> promise.shard() == shard).toList();
    }

    List<Promise> releasesOf(String job) {
        return releases(open(job));
    }

    List<Promise> releasesOf(String job, int shard) {
        return releases(open(job, shard));
    }

    boolean isHomeOfAll(RandomOperatorJob job) {
        return open(job.name()).stream()
                .allMatch(promise -> homes.apply(promise.id()).folder().equals(job.archiveTop()));
    }

    /** Whether the operator was promised this obligation, or has ended it. */
    boolean answersFor(String id) {
        return ended.containsKey(id)
                || promises.stream().anyMatch(promise -> promise.id().equals(id));
    }

    /** What an operator may delete on a certificate. */
    List<String> inRangePaths(RandomOperatorJob job, int shard) {
        return source(job, shard).stream()
                .filter(file -> file.rows().stream().allMatch(job::inRange))
                .map(File::path)
                .toList();
    }

    private static List<Promise> releases(Collection<Promise> some) {
        return some.stream().filter(promise -> promise.kind() == Kind.RELEASE).toList();
    }

    List<File> archive(RandomOperatorJob job) {
        return files.below(job.archiveTop()).stream()
                .filter(file -> !job.skips(file))
                .toList();
    }

    List<File> source(RandomOperatorJob job, int shard) {
        return files.below(job.sourceFolder(shard));
    }

    List<File> sources(RandomOperatorJob job) {
        return job.job().shards().stream()
                .flatMap(shard -> source(job, shard).stream())
                .toList();
    }

    List<Row> sourceRows(RandomOperatorJob job) {
        return rowsOf(sources(job));
    }

    /** Checks a verdict that was given or confirmed on the files as they are now. */
    void reported(RandomOperatorJob job, ShardStatus shard) {
        if (shard.verdict() == Verdict.VERIFIED) {
            passed(job, shard.shard());
        } else if (shard.verdict() == Verdict.MISMATCH && shard.offenders() != null) {
            shard.offenders().forEach(offender -> requireAbsent(job, shard, offender));
            shard.offenders().stream()
                    .filter(offender -> offender.kind() == Offender.Kind.EXTRA)
                    .forEach(offender -> calledExtra(job, shard, offender));
        }
    }

    /** Checks a VERIFIED, or a check that passed, and returns the shard's rows. */
    List<Content> passed(RandomOperatorJob job, int shard) {
        List<File> source = source(job, shard);
        List<File> archive = archive(job);
        for (File file : archive) {
            require(isSound(job, file, shard), VERIFIED, "shard %d passes with %s", shard, file);
            require(
                    releases(promises).stream()
                            .noneMatch(release -> release.printed().contains(file)),
                    VERIFIED,
                    "the released file %s counts as an archive file of shard %d",
                    file,
                    shard);
        }
        List<Row> archived = compared(job, shard, archive);
        List<Content> contents = contents(job, archived);
        List<Promise> own = releasesOf(job.name(), shard);
        // A released source also stands for the rows of a later verdict, which must hold the released ones.
        Set<Multiset<Content>> earlier = verdicts.get(List.of(job.name(), shard));
        boolean equalsRelease = own.stream()
                .anyMatch(release -> release.covered().containsAll(source)
                        && (equal(release, archived)
                                || earlier.stream().anyMatch(rows -> erased.leave(job, rows, archived))));
        boolean equalsSource = !source.isEmpty()
                && source.stream()
                        .allMatch(file ->
                                job.reads(file, job.job().sources().get(shard).settings()))
                && HashMultiset.create(contents).equals(HashMultiset.create(contents(job, rowsOf(source))));
        boolean noneCounted =
                Long.valueOf(0).equals(job.job().sources().get(shard).rows()) && source.isEmpty() && archived.isEmpty();
        List<Multiset<Content>> toppedUp = toppedUp(job, shard, archived);
        require(
                equalsRelease || equalsSource || noneCounted || !toppedUp.isEmpty(),
                VERIFIED,
                "shard %d has %s in the source and %s in the archive",
                shard,
                rowsOf(source),
                archived);
        List<Row> uncompared = archived.stream()
                .filter(row -> erased.hides(job, row) && !Content.of(job, row).isIn(rowsOf(source)))
                .filter(row -> earlier.stream().noneMatch(rows -> rows.contains(Content.of(job, row))))
                .toList();
        earlier.add(HashMultiset.create(contents(job, without(archived, uncompared))));
        earlier.addAll(toppedUp);
        boolean dayInKey = job.job().key().contains("day");
        List<Row> counted = archived.stream()
                .filter(row -> !(equalsRelease && erased.selects(job, row)))
                .toList();
        require(
                counted.stream()
                                .map(row -> List.of(row.workspace(), row.id(), dayInKey ? row.day() : 0))
                                .distinct()
                                .count()
                        == counted.size(),
                VERIFIED,
                "shard %d has a key twice in %s",
                shard,
                archived);
        requireAll(own, archived, VERIFIED);
        List<Content> vouched = contents(job, without(counted, uncompared));
        vouched.forEach(content -> owed.put(content, job));
        return vouched;
    }

    private static List<Row> without(List<Row> rows, List<Row> others) {
        return rows.stream().filter(row -> !others.contains(row)).toList();
    }

    /**
     * The later rows together with each base that fits, as that was before any erasure. The service may have lost the manifest of
     * a release, and then takes its files for later ones too.
     */
    private List<Multiset<Content>> toppedUp(RandomOperatorJob job, int shard, List<Row> archived) {
        List<File> source = source(job, shard);
        List<File> uncovered = source.stream()
                .filter(file -> releasesOf(job.name(), shard).stream()
                        .noneMatch(release -> release.covered().contains(file)))
                .toList();
        return Stream.of(uncovered, source)
                .map(some -> contents(job, rowsOf(some)))
                .flatMap(later -> {
                    List<Row> rest = archived.stream()
                            .filter(row -> !later.contains(Content.of(job, row)))
                            .toList();
                    boolean fits = (!later.isEmpty() || rowsOf(source).stream().anyMatch(row -> !job.inRange(row)))
                            && rest.size() + later.size() == archived.size();
                    Set<Multiset<Content>> bases = fits ? verdicts.get(List.of(job.name(), shard)) : Set.of();
                    // No export has accepted rows, so one that repeats owed rows passes if all that it lacks is owed
                    // too.
                    boolean besideAccepted = archived.stream().anyMatch(row -> erased.accepts(job, row));
                    return bases.stream().flatMap(base -> {
                        if (erased.leave(job, base, rest)) {
                            return Stream.of(HashMultiset.create(Iterables.concat(base, later)));
                        }
                        List<Content> others = base.stream()
                                .filter(row -> !later.contains(row))
                                .toList();
                        return besideAccepted && erased.leave(job, others, rest)
                                ? Stream.of(HashMultiset.create(Iterables.concat(others, later)))
                                : Stream.<Multiset<Content>>empty();
                    });
                })
                .toList();
    }

    Promise promised(String id, Kind kind, RandomOperatorJob job, int shard, List<String> paths) {
        List<Content> rows = passed(job, shard);
        List<File> source = source(job, shard);
        List<File> printed =
                source.stream().filter(file -> paths.contains(file.path())).toList();
        require(printed.size() == paths.size(), PRINTED, "%s are not all in shard %d's source", paths, shard);
        List<Row> archived = lasting(archive(job));
        for (Row row : rowsOf(printed)) {
            require(
                    job.inRange(row) && (Content.of(job, row).isIn(archived) || isErasedRelease(job, row)),
                    PRINTED,
                    "%s of %s",
                    row,
                    printed);
        }
        Promise promise = new Promise(id, kind, job, shard, rows, source, printed);
        erased.spread(
                job,
                Stream.concat(open(job.name()).stream(), Stream.of(promise)).toList(),
                erasure -> hasArchiveOf(job, erasure));
        advised(job, () -> promises.add(promise));
        return promise;
    }

    /** Notes that a job has looked at its archive, where it may have found an open erasure. */
    void looked(RandomOperatorJob job) {
        erased.spread(job, open(job.name()), erasure -> hasArchiveOf(job, erasure));
    }

    private boolean hasArchiveOf(RandomOperatorJob job, RandomOperatorErased.Announced erasure) {
        return foldersOf(erasure).anyMatch(job.archiveTop()::equals);
    }

    private Stream<String> foldersOf(RandomOperatorErased.Announced erasure) {
        return Stream.concat(
                Stream.of(erasure.job().archiveTop()),
                reachedBy(erasure).map(each -> homes.apply(each.id()).folder()));
    }

    private Stream<Promise> reachedBy(RandomOperatorErased.Announced erasure) {
        return open().stream().filter(erasure.promises()::contains);
    }

    private boolean isErasedRelease(RandomOperatorJob job, Row row) {
        return erased.selects(job, row)
                && releasesOf(job.name()).stream()
                        .anyMatch(release -> rowsOf(release.covered()).contains(row));
    }

    /** The operator has given these rows up, so only an obligation that the erasure has not reached still protects them. */
    void erasing(Predicate<Row> selected) {
        owed.keySet().removeIf(content -> selected.test(content.row()));
    }

    /** Does what the service advised, which must leave a copy of every row that is owed or in the job's source. */
    void advised(RandomOperatorJob job, Runnable action) {
        List<Row> before = lasting(files.below(DATA));
        Set<Content> held = sourceRows(job).stream()
                .filter(row -> !superseded.contains(row))
                .map(row -> Content.of(job, row))
                .collect(toSet());
        List<Content> existing = Sets.union(owedTo(job), held).stream()
                .filter(content -> content.isIn(before))
                .toList();
        action.run();
        Set<Content> promised = new HashSet<>();
        open().forEach(promise -> promised.addAll(erased.owed(promise)));
        promised.removeAll(waived);
        List<Row> after = lasting(files.below(DATA));
        for (Content content : existing) {
            require(
                    (promised.contains(content) ? content : content.withoutUncompared(job)).isIn(after),
                    ADVICE,
                    "%s is gone",
                    content);
        }
    }

    void purged(RandomOperatorJob job, List<Row> rows) {
        contents(job, rows).forEach(content -> owed.put(content, job));
    }

    /** The operator has decided that these rows are to change, so only an obligation still protects them. */
    void superseded(List<Row> rows) {
        Set<Content> released = new HashSet<>();
        open().forEach(release -> released.addAll(release.rows()));
        owed.keySet().removeIf(content -> content.isIn(rows) && !released.contains(content));
        superseded.addAll(rows);
    }

    /** Checks an audit of all shards. {@code job} is the one that says how the archive was read. */
    void audited(String name, RandomOperatorJob job, Collection<Promise> known, List<ShardStatus> shards) {
        List<Row> all = rowsOf(archive(job));
        for (Promise release : known) {
            require(
                    shards.stream().anyMatch(shard -> shard.shard() == release.shard()),
                    AUDIT,
                    "the audit of %s leaves out shard %d",
                    name,
                    release.shard());
        }
        for (ShardStatus shard : shards) {
            List<Promise> promised = known.stream()
                    .filter(release -> release.shard() == shard.shard())
                    .toList();
            if (shard.verdict() == Verdict.VERIFIED) {
                requireAll(promised, all, AUDIT);
                if (!releases(promised).isEmpty() && !unwatched.contains(name)) {
                    requireNoSurplus(job.with(job.job().withName(name)), shard.shard());
                }
            } else if (shard.verdict() == Verdict.MISMATCH) {
                List<Promise> own = releases(promised);
                List<Row> archived = compared(job, shard.shard(), archive(job));
                int most =
                        own.stream().mapToInt(each -> each.rows().size()).max().orElse(0);
                boolean intact = archived.size() == most
                        && archived.stream()
                                .noneMatch(
                                        row -> erased.selects(job.with(job.job().withName(name)), row))
                        && own.stream()
                                .allMatch(release -> release.rows().stream().allMatch(row -> row.isIn(archived)))
                        && archive(job).stream().allMatch(file -> isSound(job, file, shard.shard()))
                        && own.stream()
                                .allMatch(release -> release.job().compares("note")
                                        || !job.compares("note")
                                        || archived.stream().allMatch(row -> row.note() == null));
                require(!intact, ALARM, "shard %d: %s", shard.shard(), shard.reason());
            }
        }
    }

    private void requireNoSurplus(RandomOperatorJob job, int shard) {
        List<Row> verified = verdicts.get(List.of(job.name(), shard)).stream()
                .flatMap(Multiset::stream)
                .map(Content::row)
                .toList();
        for (Row row : compared(job, shard, archive(job))) {
            require(
                    verified.stream().anyMatch(row::sameKey) || erased.hides(job, row) || erased.accepts(job, row),
                    SURPLUS,
                    "%s",
                    row);
        }
    }

    /** Without an obligation, rows are protected only from their own job, and from one with the same archive or a similar key. */
    private Set<Content> owedTo(RandomOperatorJob job) {
        Set<Content> all = new LinkedHashSet<>();
        open().forEach(promise -> all.addAll(erased.owed(promise)));
        owed.forEach((content, by) -> {
            if (by.name().equals(job.name())
                    || by.archiveTop().equals(job.archiveTop())
                    || by.job().key().containsAll(job.job().key())
                    || job.job().key().containsAll(by.job().key())) {
                all.add(content);
            }
        });
        return all;
    }

    private static boolean areAlike(RandomOperatorJob one, RandomOperatorJob other) {
        return Set.copyOf(one.job().columns()).equals(Set.copyOf(other.job().columns()))
                && Set.copyOf(one.job().key()).equals(Set.copyOf(other.job().key()));
    }

    private void requireAbsent(RandomOperatorJob job, ShardStatus shard, Offender offender) {
        List<File> side = offender.kind() == Offender.Kind.EXTRA ? source(job, shard.shard()) : archive(job);
        if (offender.kind() == Offender.Kind.EXTRA
                || offender.kind() == Offender.Kind.MISSING
                || offender.archiveCopy() == Offender.Copy.ABSENT) {
            List<Row> present = rowsOf(side).stream()
                    .filter(hasKey(offender).and(job::inRange))
                    .toList();
            require(present.isEmpty(), ABSENT, "%s, but there is %s", offender, present);
        }
    }

    private void calledExtra(RandomOperatorJob job, ShardStatus shard, Offender offender) {
        Predicate<Row> key = hasKey(offender);
        for (Promise release : releases(open())) {
            require(
                    (saysKeep(shard) && keptElsewhere(release, job, key))
                            || erased.owed(release).stream()
                                    .map(Content::row)
                                    .filter(job::inRange)
                                    .noneMatch(key),
                    EXTRA,
                    "%s, which shard %d of %s released; the reason is %s",
                    offender.key(),
                    release.shard(),
                    release.job().name(),
                    shard.reason());
        }
        List<Row> copies =
                compared(job, shard.shard(), archive(job)).stream().filter(key).toList();
        List<Row> sources = sourceRows(job);
        require(
                saysKeep(shard)
                        || owedTo(job).stream().noneMatch(content -> content.isIn(copies) && !content.isIn(sources)),
                KEEP,
                "%s in shard %d; the reason is %s",
                offender.key(),
                shard.shard(),
                shard.reason());
    }

    /**
     * A released key may be listed, to be kept, only outside the archive in which its job last found it. If the row has no
     * other copy that lasts, the columns or the key must differ too, since the list must otherwise be refused.
     */
    private boolean keptElsewhere(Promise release, RandomOperatorJob job, Predicate<Row> key) {
        List<File> elsewhere = files.below(DATA).stream()
                .filter(file -> !file.path().startsWith(job.archiveTop()))
                .toList();
        Home home = homes.apply(release.id());
        boolean recognized = home.folder().equals(job.archiveTop())
                || archive(job).stream()
                        .map(RandomOperatorFiles::sha256)
                        .anyMatch(home.checksums().get()::contains);
        return !recognized
                && (!areAlike(release.job(), job) || lasting(elsewhere).stream().anyMatch(key));
    }

    boolean isSound(RandomOperatorJob job, int shard) {
        return archive(job).stream().allMatch(file -> isSound(job, file, shard));
    }

    /** Whether an archive file lets a shard pass. */
    private static boolean isSound(RandomOperatorJob job, File file, int shard) {
        // A Parquet file whose rows all lie outside the range may follow a later schema.
        boolean beyondRange = job.job().range() != null
                && file.textColumn() != null
                && file.rows().stream().noneMatch(job::inRange);
        return (beyondRange || job.reads(file, job.job().archiveSettings()))
                && !file.path().contains(RandomOperatorJob.HIDDEN)
                && file.rows().stream()
                        .filter(job::inRange)
                        .allMatch(row -> job.shardOf(row) >= 0
                                && (job.shardOf(row) != shard
                                        || !job.bindsWorkspace()
                                        || file.path().startsWith(job.archiveFolder(row.workspace()))));
    }

    private static boolean equal(Promise release, List<Row> archived) {
        return release.rows().size() == archived.size()
                && release.rows().stream().allMatch(row -> row.isIn(archived));
    }

    private void requireAll(List<Promise> some, List<Row> archived, String invariant) {
        for (Promise release : some) {
            erased.owed(release)
                    .forEach(row -> require(
                            row.isIn(archived),
                            invariant,
                            "shard %d passes without the owed %s",
                            release.shard(),
                            row));
        }
    }

    private static List<Row> compared(RandomOperatorJob job, int shard, List<File> archive) {
        return rowsOf(archive).stream()
                .filter(row -> job.inRange(row) && job.shardOf(row) == shard)
                .toList();
    }

    private static List<Content> contents(RandomOperatorJob job, List<Row> rows) {
        return rows.stream()
                .filter(job::inRange)
                .map(row -> Content.of(job, row))
                .toList();
    }

    private List<Row> lasting(List<File> some) {
        Set<File> printed = known().covering().stream()
                .map(Promise::printed)
                .flatMap(List::stream)
                .collect(toSet());
        return rowsOf(some.stream().filter(file -> !printed.contains(file)).toList());
    }
}
