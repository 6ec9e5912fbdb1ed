package shardproof.rules.custody;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.rules.Decision;
import shardproof.rules.Placing;

/**
 * The {@link SecondCopyRule} between jobs. A verdict gives each archive row of its shard to one of the job's own rows. Where keys
 * repeat, another job's equal row would then have no copy left, unless both jobs mean the very same row. Content cannot show that,
 * but equal source files can, and so can a migration, in which one job's source is the other's archive. This only ever refuses.
 */
public final class SharedCopyRule {
    private final Job job;
    private final Custody own;
    private final Tables tables;
    private final Home archive;
    private final List<Alike> others;

    private final Set<String> sources;

    /** The top folders of the sources of the job's open obligations. */
    private final Set<String> owedSources;

    /** The top folders in which the rows of those obligations have lain. */
    private final Set<String> owedArchives;

    /** Obligations of one job with the same terms and home. A job has thousands, so their scopes are compared only once. */
    private record Alike(
            Obligation first,
            boolean inRange,
            boolean placedAlike,
            ImmutableListMultimap<Integer, Obligation> byShard) {}

    /**
     * What a gate knows of tables beyond the kept job, since the job file of a request may name them.
     *
     * @param compared accepts the shards whose tables this gate compares
     * @param licensed accepts the job's own releases that have compared a table
     */
    public record Tables(IntPredicate compared, Predicate<Obligation> licensed) {}

    /** {@code all} has the custodies of all jobs. */
    public SharedCopyRule(Job job, Custody own, List<Custody> all) {
        this(job, own, all, new Tables(_ -> false, _ -> false));
    }

    public SharedCopyRule(Job job, Custody own, List<Custody> all, Tables tables) {
        this.job = job;
        this.tables = tables;
        this.own = own;
        archive = Home.of(job, null, null);
        sources = job.sources().stream()
                .flatMap(source -> Stream.ofNullable(source.path()))
                .map(Locations::topFolder)
                .collect(Collectors.toSet());
        owedSources = own.open().stream()
                .flatMap(owed -> Stream.ofNullable(ProofRule.sourceFolder(owed)))
                .collect(Collectors.toSet());
        owedArchives = own.open().stream()
                .flatMap(owed -> Stream.concat(Stream.of(firstArchive(owed)), owed.home().vacated().stream()))
                .collect(Collectors.toSet());
        boolean keysRepeat = job.keysRepeat()
                || own.open().stream().anyMatch(owed -> owed.terms().keysRepeat());
        others = all.stream().flatMap(custody -> group(custody, keysRepeat)).toList();
    }

    /** One obligation for each kind that could stop a shard of the job, wherever its home is. */
    public List<Obligation> kinds() {
        return others.stream().filter(Alike::inRange).map(Alike::first).toList();
    }

    /** Whether the names show that the job's archive may have files of the obligation's home. */
    public boolean isInArchive(Obligation owed) {
        return !archive.isApartFrom(owed.home());
    }

    /**
     * The other jobs' obligations that may have rows of the shard, and are not known to mean the job's own.
     *
     * @param chosen accepts some of the {@link #kinds}
     */
    public Stream<Obligation> rivals(int shard, Decision.Source source, Predicate<Obligation> chosen) {
        return rivals(shard, source, alike -> alike.inRange() && chosen.test(alike.first()), true);
    }

    private Stream<Obligation> rivals(int shard, Decision.Source source, Predicate<Alike> chosen, boolean placedAsNow) {
        return others.stream()
                .filter(alike -> source.shardRows().count() > 0 && chosen.test(alike))
                .flatMap(alike -> (placedAsNow && alike.placedAlike()
                                ? alike.byShard().get(shard)
                                : alike.byShard().values())
                        .stream())
                .filter(owed -> !isOfOwnFiles(owed, shard, source));
    }

    /** Null unless a rival's home is the job's archive. */
    public @Nullable Refusal ofSource(int shard, Decision.Source source) {
        return rivals(shard, source, this::isInArchive)
                .findFirst()
                .map(SharedCopyRule::refusal)
                .orElse(null);
    }

    /** The same for the shard's owed rows, if they were last found in another archive. Two archives may have become one since. */
    public @Nullable Refusal ofMovedRows(int shard) {
        return own.open(shard).stream()
                .filter(owed -> !others.isEmpty() && !isInArchive(owed))
                .flatMap(this::rivalsOf)
                .findFirst()
                .map(SharedCopyRule::refusal)
                .orElse(null);
    }

    /** The job may have had another range or rule when it certified the rows. */
    private Stream<Obligation> rivalsOf(Obligation owed) {
        boolean inRange =
                ProofRule.includes(job.range(), job.columns(), owed.terms().range());
        return Stream.ofNullable(sourceOf(owed))
                .flatMap(source -> rivals(
                        owed.shard(),
                        source,
                        alike -> (alike.inRange() || !inRange) && isInArchive(alike.first()),
                        Placing.of(job).equals(owed.terms().placing())));
    }

    /** For a rival whose home is the job's archive. */
    public static Refusal refusal(Obligation rival) {
        return new Refusal(
                Code.UNACCOUNTED,
                "the archive may hold the rows of %s. %s, so verify late rows under that job, or give this one a range or an archive that leaves its rows out%s"
                        .formatted(nameOf(rival), SecondCopyRule.WHY, withdrawal(rival)));
    }

    /** For a rival that is not proved at its other home. */
    public static Refusal ofUnproved(Obligation rival) {
        return new Refusal(
                Code.UNACCOUNTED,
                "the rows of %s are not proved at %s, and may have been moved into this archive. %s, so verify that job where its archive now lies, or give --waive REASON if it is of another table%s"
                        .formatted(nameOf(rival), rival.home().folder(), SecondCopyRule.WHY, withdrawal(rival)));
    }

    private Stream<Alike> group(Custody custody, boolean keysRepeat) {
        List<Obligation> binding = custody.obligations().stream()
                .filter(owed -> owed.isOpen() && SecondCopyRule.binds(keysRepeat, owed))
                .filter(owed -> own.find(owed.id()) == null && !isOfMigration(owed, custody))
                .toList();
        return Multimaps.index(
                        binding,
                        owed -> List.of(owed.job(), owed.terms(), owed.home().withNode(null), owed.isBlank()))
                .asMap()
                .values()
                .stream()
                .map(alike -> {
                    Obligation first = alike.iterator().next();
                    return new Alike(
                            first,
                            !Scopes.areDisjoint(job, first.shard(), first),
                            Scopes.areDisjoint(job, first.shard() + 1, first),
                            Multimaps.index(alike, Obligation::shard));
                });
    }

    /** Whether either job takes the other's archive as its source. A repeated release names its new archive, and owes no more. */
    private boolean isOfMigration(Obligation owed, Custody custody) {
        List<Obligation> ofShard = custody.open(owed.shard());
        return isBroughtHere(owed)
                || ofShard.stream().anyMatch(same -> isBroughtHere(same) && haveSameFiles(same, sourceOf(owed)))
                || hasTakenOwnRows(owed, ofShard);
    }

    /** New files in a folder that a release has vacated are late, so only the job of that release can call the rows its own. */
    private boolean isBroughtHere(Obligation owed) {
        Set<String> vacated = owed.home().vacated();
        return vacated.stream().anyMatch(folder -> overlaps(owedSources, folder))
                || Stream.of(firstArchive(owed), owed.home().folder())
                        .anyMatch(folder -> !vacated.contains(folder) && overlaps(sources, folder));
    }

    /** Only a migration's first export counts, since the rows of a later one may never have been this job's. */
    private boolean hasTakenOwnRows(Obligation owed, List<Obligation> ofShard) {
        String folder = ProofRule.sourceFolder(owed);
        return folder != null
                && overlaps(owedArchives, folder)
                && !ofShard.isEmpty()
                && TopUpRule.partsOf(owed) == null
                && haveSameFiles(ofShard.getFirst(), sourceOf(owed));
    }

    /** After a release, a table can hold twins of the rows of an unchanged export. Only the job of that release can tell. */
    private boolean isOfOwnFiles(Obligation owed, int shard, Decision.Source source) {
        boolean tableAtStake = owed.kind() == Obligation.Kind.RELEASE
                && (tables.compared().test(shard)
                        || (shard < job.shardCount() && job.sources().get(shard).database() != null));
        return (!tableAtStake && haveSameFiles(owed, source))
                || own.open(shard).stream()
                        .filter(earlier -> !tableAtStake || isReleaseOfTable(earlier))
                        .anyMatch(earlier -> haveSameFiles(owed, sourceOf(earlier))
                                && ProofRule.includes(
                                        earlier.terms().range(), earlier.terms().columns(), job.range()));
    }

    private boolean isReleaseOfTable(Obligation owed) {
        Decision.Source source = sourceOf(owed);
        return owed.kind() == Obligation.Kind.RELEASE
                && source != null
                && (source.export().database() != null || tables.licensed().test(owed));
    }

    /** The digests of two jobs' listings have other keys, but the ids of their spans have none. */
    private static boolean haveSameFiles(Obligation owed, Decision.@Nullable Source other) {
        Decision.Source source = sourceOf(owed);
        return source != null
                && other != null
                && Lists.transform(source.pages(), page -> page.span().id())
                        .equals(Lists.transform(
                                other.pages(), page -> page.span().id()));
    }

    private static Decision.@Nullable Source sourceOf(Obligation owed) {
        return owed.basis() == null ? null : owed.basis().source();
    }

    private static String firstArchive(Obligation owed) {
        return Locations.topFolder(owed.terms().archivePath());
    }

    private static boolean overlaps(Set<String> folders, String folder) {
        return folders.stream().anyMatch(each -> Locations.overlap(each, folder));
    }

    static String nameOf(Obligation owed) {
        return owed.isBlank()
                ? "a release of shard %d of the job %s that the ledger has lost".formatted(owed.shard(), owed.job())
                : ObligationText.describe(owed);
    }

    static String withdrawal(Obligation owed) {
        return owed.kind() == Obligation.Kind.RELEASE
                ? ""
                : ". If nothing of that shard was deleted, run " + ActAdvice.withdraw(List.of(owed.id()));
    }
}
