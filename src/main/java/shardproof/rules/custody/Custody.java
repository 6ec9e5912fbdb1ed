package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.rules.Fill;
import shardproof.rules.Release;
import shardproof.rules.custody.Obligation.State;
import shardproof.task.StoredSelector;

/** All that one job's archive owes or has owed, and the acts that reduced it. It never changes, and lists oldest first. */
public final class Custody {
    public static final Custody NONE = of(List.of(), List.of());

    private final Stored stored;
    private final ImmutableMap<String, Obligation> byId;
    private final ImmutableMap<String, Heir> heirsById;
    private final ImmutableListMultimap<Integer, Obligation> byShard;
    private final ImmutableListMultimap<String, Heir> heirsOf;
    private final Waivers waivers;
    private final ImmutableListMultimap<String, Act> shortenings;
    private final ImmutableMap<String, Counted> tallies;

    /**
     * The form in which snapshots and bundles hold it.
     *
     * @param shelvedReleases see {@link Custody#shelvedReleases}
     * @param erasures only the open ones
     * @param tallies oldest first
     * @param actVolumes the names in the evidence of the last volumes of acts that have left the ledger
     * @param shelvedActs the ids of those acts. Formats before 10 kept none.
     * @param watched only in a bundle, and in the temporary jobs that audit it
     * @param outdated the ids of the records that acts have outdated, as {@link OutdatingRule} says
     * @param moves when an obligation last got another home under format 10, in milliseconds since 1970; it rises with each move
     * @param closedLists null if there have never been any
     */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    public record Stored(
            List<Obligation> obligations,
            List<Heir> heirs,
            List<Act> acts,
            List<Release> shelvedReleases,
            List<Erasure> erasures,
            List<Counted> tallies,
            List<String> actVolumes,
            Set<String> shelvedActs,
            List<VanishedSourceRule.Watched> watched,
            Set<String> outdated,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long moves,
            @Nullable ClosedLists closedLists) {
        public Stored {
            closedLists = ClosedLists.NONE.equals(closedLists) ? null : closedLists;
            outdated = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(outdated, Set.<String>of()));
            obligations = List.copyOf(Objects.requireNonNullElse(obligations, List.of()));
            heirs = List.copyOf(Objects.requireNonNullElse(heirs, List.of()));
            acts = List.copyOf(Objects.requireNonNullElse(acts, List.of()));
            shelvedReleases = List.copyOf(Objects.requireNonNullElse(shelvedReleases, List.of()));
            erasures = List.copyOf(Objects.requireNonNullElse(erasures, List.of()));
            tallies = List.copyOf(Objects.requireNonNullElse(tallies, List.of()));
            actVolumes = List.copyOf(Objects.requireNonNullElse(actVolumes, List.of()));
            shelvedActs = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(shelvedActs, Set.<String>of()));
            watched = List.copyOf(Objects.requireNonNullElse(watched, List.of()));
        }

        /** One without erasures or tallies. */
        public Stored(List<Obligation> obligations, List<Heir> heirs, List<Act> acts, List<Release> shelvedReleases) {
            this(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    List.of(),
                    List.of(),
                    List.of(),
                    Set.of(),
                    List.of(),
                    Set.of(),
                    0,
                    null);
        }

        Stored with(List<Obligation> otherObligations, List<Heir> otherHeirs) {
            return new Stored(
                    otherObligations,
                    otherHeirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    watched,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withErasures(List<Erasure> others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    others,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    watched,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withTallies(List<Counted> others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    others,
                    actVolumes,
                    shelvedActs,
                    watched,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withActs(List<Act> others, List<String> volumes) {
            return new Stored(
                    obligations,
                    heirs,
                    others,
                    shelvedReleases,
                    erasures,
                    tallies,
                    volumes,
                    shelvedActs,
                    watched,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withShelvedActs(Set<String> others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    others,
                    watched,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withWatched(List<VanishedSourceRule.Watched> others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    others,
                    outdated,
                    moves,
                    closedLists);
        }

        Stored withMoves(long count) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    watched,
                    outdated,
                    count,
                    closedLists);
        }

        Stored withClosedLists(ClosedLists others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    watched,
                    outdated,
                    moves,
                    others);
        }

        Stored withOutdated(Set<String> others) {
            return new Stored(
                    obligations,
                    heirs,
                    acts,
                    shelvedReleases,
                    erasures,
                    tallies,
                    actVolumes,
                    shelvedActs,
                    watched,
                    others,
                    moves,
                    closedLists);
        }
    }

    /** The name in the evidence of the tally of some rows, which {@link Provable#rowsId} names. */
    public record Counted(String rows, String tally) {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Custody(Stored stored) {
        this.stored = stored;
        byId = Maps.uniqueIndex(stored.obligations, Obligation::id);
        heirsById = Maps.uniqueIndex(stored.heirs, Heir::id);
        byShard = Multimaps.index(stored.obligations, Obligation::shard);
        var heirs = ImmutableListMultimap.<String, Heir>builder();
        stored.heirs.forEach(heir -> heir.of().forEach(id -> heirs.put(id, heir)));
        heirsOf = heirs.build();
        tallies = Maps.uniqueIndex(stored.tallies, Counted::rows);
        waivers = new Waivers(stored.acts, this::find);
        var days = ImmutableListMultimap.<String, Act>builder();
        for (Act act : select(stored.acts, each -> each.keptUntil() != null)) {
            act.obligations().forEach(id -> days.put(id, act));
        }
        shortenings = days.build();
    }

    /** Records of one id are united. */
    public static Custody of(List<Obligation> obligations, List<Heir> heirs) {
        return new Custody(new Stored(
                united(obligations, List.of(), Obligation::id, Custody::united),
                united(heirs, List.of(), Heir::id, (one, other) -> one.alsoOf(other.of())),
                List.of(),
                List.of()));
    }

    @JsonValue
    public Stored stored() {
        return stored;
    }

    /** Whatever their states. */
    public List<Obligation> obligations() {
        return stored.obligations;
    }

    public List<Heir> heirs() {
        return stored.heirs;
    }

    public List<Act> acts() {
        return stored.acts;
    }

    /** Null if the act is unknown, or has been shelved. */
    public @Nullable Act act(String id) {
        return stored.acts.stream()
                .filter(act -> act.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    /** The ids of all acts, shelved or not. */
    public Set<String> actIds() {
        return Sets.union(stored.shelvedActs, ImmutableSet.copyOf(Lists.transform(stored.acts, Act::id)));
    }

    /** The obligations that an act has ended, shortened or let through the gate. */
    public List<Obligation> subjectsOf(Act act) {
        return switch (act.type()) {
            case WITHDRAW, RETIRE ->
                act.obligations().stream()
                        .flatMap(id -> Stream.ofNullable(find(id)))
                        .toList();
            case WAIVE ->
                select(
                        stored.obligations,
                        each -> each.certificate() != null && act.verdicts().contains(Sha256.hex(each.certificate())));
            case ERASE -> List.of();
        };
    }

    /** The documents of the releases that no shard lists: retired ones, and those of a bundle that conflicted. */
    public List<Release> shelvedReleases() {
        return stored.shelvedReleases;
    }

    /** The open ones. */
    public List<Erasure> erasures() {
        return stored.erasures;
    }

    /** Null unless it is open. */
    public @Nullable Erasure erasure(String id) {
        return stored.erasures.stream()
                .filter(each -> each.id().equals(id))
                .findFirst()
                .orElse(null);
    }

    public ClosedLists closedLists() {
        return Objects.requireNonNullElse(stored.closedLists, ClosedLists.NONE);
    }

    public Custody replacingLists(ClosedLists.Replacement change) {
        return with(closedLists().after(change));
    }

    public Custody withUnlisted(StoredSelector accepted) {
        return with(closedLists().plusUnlisted(accepted));
    }

    /** Whether it has the erasure open, or keeps its list or the lack of one. */
    public boolean keepsErasure(String id) {
        return erasure(id) != null || closedLists().has(id) || new UnlistedRows(this).isOfFormerActs(id);
    }

    public List<Counted> tallies() {
        return stored.tallies;
    }

    /** The name in the evidence of a record's tally, if it has one. */
    public @Nullable String tallyOf(Provable record) {
        Counted counted = tallies.isEmpty() ? null : tallies.get(record.rowsId());
        return counted == null ? null : counted.tally;
    }

    /** Whether any shard's latest rows have no tally. */
    public boolean lacksTallies() {
        return byShard.keySet().stream()
                .map(this::open)
                .anyMatch(open ->
                        !open.isEmpty() && tallyOf(lineage(open.getLast()).getLast()) == null);
    }

    public List<String> actVolumes() {
        return stored.actVolumes;
    }

    /** The sources that the audit of a bundle has to see. A kept job knows them from its verdicts instead. */
    public List<VanishedSourceRule.Watched> watched() {
        return stored.watched;
    }

    public Custody watching(List<VanishedSourceRule.Watched> sources) {
        return new Custody(stored.withWatched(sources));
    }

    /** The acts that have shortened the obligation's {@link Lifetime}. */
    List<Act> shortenings(Obligation obligation) {
        return shortenings.get(obligation.id());
    }

    /** What a shard's released rows have been seen to hold in columns that came later. */
    public List<Fill> fills(int shard) {
        return open(shard).stream()
                .flatMap(owed -> Amendments.of(owed).fills().stream())
                .toList();
    }

    /** After the archive has passed for these shards, read as this job says. */
    public Custody passedUnder(Job job, Set<Integer> shards) {
        return Column.names(job.columns()).stream().noneMatch(job::mayLack)
                ? this
                : replacing(owed ->
                        owesRows(owed) && owed.kind() == Obligation.Kind.RELEASE && shards.contains(owed.shard())
                                ? owed.amendedBy(new Amendments(Fill.of(job, owed.terms()), List.of()))
                                : owed);
    }

    public @Nullable Obligation find(String id) {
        return byId.get(id);
    }

    /** The obligation of this id, or else the successor digest. */
    public @Nullable Provable provable(String id) {
        return byId.containsKey(id) ? byId.get(id) : heirsById.get(id);
    }

    /** Those that a shard's status shows. */
    public List<Obligation> of(int shard) {
        return select(byShard.get(shard), each -> each.state() != State.SETTLED);
    }

    /** The open obligations, without placeholders. */
    public List<Obligation> open() {
        return select(stored.obligations, Custody::owesRows);
    }

    /** A shard's open obligations, without placeholders. */
    public List<Obligation> open(int shard) {
        return select(byShard.get(shard), Custody::owesRows);
    }

    /** Whether the shard has an open release. */
    public boolean isReleased(int shard) {
        return open(shard).stream().anyMatch(each -> each.kind() == Obligation.Kind.RELEASE);
    }

    public @Nullable Obligation blank(int shard) {
        return byShard.get(shard).stream()
                .filter(Obligation::isBlank)
                .findFirst()
                .orElse(null);
    }

    /** The shards that have an open obligation, be it a placeholder. Some may have left the job. */
    public SortedSet<Integer> shards() {
        return ImmutableSortedSet.copyOf(stored.obligations.stream()
                .filter(Obligation::isOpen)
                .map(Obligation::shard)
                .iterator());
    }

    /** The record itself, then its successor digests, then theirs. A proof of any of them proves the first. */
    public List<Provable> lineage(Provable first) {
        return lineage(List.of(first));
    }

    /** The same for several records. */
    public List<Provable> lineage(List<? extends Provable> first) {
        return ImmutableList.copyOf(Traverser.<Provable>forGraph(this::heirsOf).breadthFirst(first));
    }

    /** Those that stand in for the record directly. */
    public List<Heir> heirsOf(Provable record) {
        return heirsOf.get(record.id());
    }

    /** The ids of all records for which one of the chosen successor digests stands in, directly or not. */
    public Set<String> forebears(Predicate<Heir> chosen) {
        Traverser<String> upwards = Traverser.forGraph(
                id -> Optional.ofNullable(heirsById.get(id)).map(Heir::of).orElse(Set.of()));
        return ImmutableSet.copyOf(upwards.breadthFirst(stored.heirs.stream()
                .filter(chosen)
                .flatMap(heir -> heir.of().stream())
                .toList()));
    }

    /** The open obligation that the gate has recorded for this certificate and kind, if there is one. */
    public @Nullable Obligation recorded(int shard, Obligation.Kind kind, String certificate) {
        return byShard.get(shard).stream()
                .filter(each -> each.isOpen() && each.kind() == kind && certificate.equals(each.certificate()))
                .findFirst()
                .orElse(null);
    }

    /** Whether the certificate has passed the gate, and has not been withdrawn since. */
    public boolean passedGate(int shard, String certificate) {
        return byShard.get(shard).stream().anyMatch(each -> each.covers() && certificate.equals(each.certificate()));
    }

    /** Whether the certificate has been released, even if that is retired. */
    public boolean hasRelease(int shard, String certificate) {
        return byShard.get(shard).stream()
                .anyMatch(each -> each.kind() == Obligation.Kind.RELEASE && certificate.equals(each.certificate()));
    }

    public boolean isRetired(int shard, Release release) {
        return byShard.get(shard).stream()
                .anyMatch(each -> each.kind() == Obligation.Kind.RELEASE
                        && each.state() == State.RETIRED
                        && release.certificate().equals(each.certificate()));
    }

    public Waivers waivers() {
        return waivers;
    }

    /** Whether this has an obligation that {@code earlier} lacks, has found any rows in another archive, or has other open erasures. */
    public boolean goesBeyond(Custody earlier) {
        if (equals(earlier)) {
            return false;
        }
        return !erasures().equals(earlier.erasures())
                || provables().anyMatch(each -> switch (earlier.provable(each.id())) {
                    case null -> !(each instanceof Obligation added && added.isBlank() && !added.covers());
                    case Provable before ->
                        !before.home()
                                .isArchiveOf(Objects.requireNonNull(provable(each.id()))
                                        .home());
                });
    }

    /** Notes the time of a move if any obligation has had another home in {@code earlier}, and no restore has brought that move. */
    public Custody notingMoveSince(Custody earlier, long atMillis) {
        boolean moved = stored.moves == earlier.stored.moves
                && !obligations().equals(earlier.obligations())
                && obligations().stream()
                        .anyMatch(each -> !Objects.requireNonNullElse(earlier.find(each.id()), each)
                                .home()
                                .isArchiveOf(each.home()));
        return moved ? new Custody(stored.withMoves(Math.max(stored.moves + 1, atMillis))) : this;
    }

    /** Whether its homes are later than those of another copy of the same job's custody. */
    public boolean hasMovedSince(Custody other) {
        return stored.moves > other.stored.moves;
    }

    /** Every record of either. An obligation or erasure that either has ended stays ended, and this one's homes are kept. */
    public Custody union(Custody other) {
        var all = new Custody(new Stored(
                united(stored.obligations, other.obligations(), Obligation::id, Custody::united),
                united(stored.heirs, other.heirs(), Heir::id, (own, given) -> own.alsoOf(given.of())),
                united(stored.acts, other.acts(), Act::id, (own, _) -> own),
                united(stored.shelvedReleases, other.shelvedReleases(), Release::certificate, (own, _) -> own),
                united(stored.erasures, other.erasures(), Erasure::id, Erasure::union),
                united(other.tallies(), stored.tallies, Counted::rows, (_, own) -> own),
                united(stored.actVolumes, other.actVolumes(), name -> name, (own, _) -> own),
                Sets.union(stored.shelvedActs, other.stored.shelvedActs),
                united(stored.watched, other.watched(), each -> String.valueOf(each.shard()), (own, _) -> own),
                Sets.union(stored.outdated, other.stored.outdated),
                Math.max(stored.moves, other.stored.moves),
                closedLists().revision() >= other.closedLists().revision()
                        ? closedLists().union(other.closedLists(), other.actIds(), this::hasClosed)
                        : other.closedLists().union(closedLists(), actIds(), other::hasClosed)));
        for (Erasure erasure : all.erasures()) {
            String id = erasure.id();
            if (all.hasWithdrawn(id)) {
                all = all.withdrawing(id);
            } else if (hasClosed(id) || other.hasClosed(id)) {
                all = all.closing(id);
            }
        }
        return all.with(all.closedLists().without(all::hasEnded));
    }

    /** Keeps an open erasure, with its act. */
    public Custody opening(Erasure erasure, Act act) {
        return union(new Custody(NONE.stored.withActs(List.of(act), List.of()).withErasures(List.of(erasure))));
    }

    /** The same custody with each open erasure changed. */
    public Custody replacingErasures(UnaryOperator<Erasure> change) {
        return new Custody(
                stored.withErasures(stored.erasures.stream().map(change).toList()));
    }

    /** Whether an act has outdated this very record. Another with the same rows may be current. */
    public boolean isOutdated(Provable record) {
        return stored.outdated.contains(record.id());
    }

    /** Marks those of these ids that are its own records', and forgets the marks of records that are gone. */
    public Custody outdating(Set<String> ids) {
        Set<String> all = Sets.filter(Sets.union(stored.outdated, ids), id -> provable(id) != null);
        return all.equals(stored.outdated) ? this : new Custody(stored.withOutdated(all));
    }

    /** Once an acceptance has outdated these records. */
    public Custody accepting(Set<String> ids) {
        return ids.isEmpty()
                ? this
                : new Custody(stored.with(stored.obligations, RemainderRule.afterAccepting(this, ids))).outdating(ids);
    }

    /** Keeps the verdicts admitted that an erasure would outdate although it has taken none of their rows. */
    public Custody beforeClosing(String erasure) {
        return erasure(erasure) == null
                ? this
                : new Custody(stored.with(stored.obligations, RemainderRule.beforeClosing(this, erasure)));
    }

    /** The erasure's remainders stand for good, and those that they supersede go. */
    public Custody closing(String erasure) {
        Erasure open = erasure(erasure);
        return open == null
                ? this
                : outdating(open.outdates())
                        .with(closedLists().plus(open.selector()))
                        .ending(erasure, RemainderRule.afterClosing(this, open));
    }

    /** Takes those of the tallies, given by their rows, that are its own records'. */
    public Custody counting(Map<String, String> given) {
        List<Counted> added = new TreeMap<>(given)
                .entrySet().stream()
                        .map(each -> new Counted(each.getKey(), each.getValue()))
                        .toList();
        return withLive(united(stored.tallies, added, Counted::rows, (_, newer) -> newer));
    }

    /** Without the remainders and tallies that closed erasures have superseded. */
    public Custody pruned() {
        return new Custody(stored.with(stored.obligations, RemainderRule.withoutSuperseded(this)))
                .outdating(Set.of())
                .withLive(stored.tallies);
    }

    /** Lets a volume in the evidence take the place of some acts, and of the earlier volumes that it names. */
    public Custody shelvingActs(Set<String> ids, Set<String> earlier, String volume) {
        return new Custody(stored.withActs(
                select(stored.acts, act -> !ids.contains(act.id()) || erasure(act.id()) != null),
                united(
                        select(stored.actVolumes, name -> !earlier.contains(name)),
                        List.of(volume),
                        name -> name,
                        (own, _) -> own)));
    }

    /** Keeps the ids of acts that it no longer holds. */
    public Custody remembering(Set<String> ids) {
        return new Custody(stored.withShelvedActs(Sets.union(stored.shelvedActs, Sets.difference(ids, actIds()))));
    }

    public Custody plus(List<Obligation> added) {
        return added.isEmpty() ? this : union(of(added, List.of()));
    }

    /** Records the act, and ends the open obligations and erasures that it withdraws or retires. */
    public Custody after(Act act) {
        Set<String> ids = Set.copyOf(act.obligations());
        Custody ended = replacing(each -> !each.isOpen() || !ids.contains(each.id())
                ? each
                : switch (act.type()) {
                    case WITHDRAW -> each.with(State.WITHDRAWN);
                    case RETIRE -> act.keptUntil() == null ? each.with(State.RETIRED) : each;
                    case WAIVE, ERASE -> each;
                });
        for (Erasure erasure : select(stored.erasures, each -> ids.contains(each.id()))) {
            ended = switch (act.type()) {
                case WITHDRAW -> ended.withdrawing(erasure.id());
                case RETIRE -> ended.closing(erasure.id());
                case WAIVE, ERASE -> ended;
            };
        }
        return ended.union(new Custody(new Stored(List.of(), List.of(), List.of(act), List.of())));
    }

    /** Takes from the proofs what concerns its own records. */
    public Custody after(Proofs found) {
        if (found.equals(Proofs.NONE)) {
            return this;
        }
        Proofs proofs = keepingFilesBeforeErasures(found);
        List<Heir> own = new ArrayList<>();
        Set<String> added = new HashSet<>();
        for (Heir heir : proofs.heirs()) {
            if (heir.of().stream().anyMatch(id -> provable(id) != null || added.contains(id))) {
                own.add(heir);
                added.add(heir.id());
            }
        }
        Stored next = stored.with(
                stored.obligations.stream()
                        .map(each -> after(each, proofs).readBy(proofs.readers().getOrDefault(each.id(), 0)))
                        .toList(),
                united(stored.heirs, own, Heir::id, (kept, given) -> given.alsoOf(kept.of())).stream()
                        .map(heir -> proofs.homes().containsKey(heir.id())
                                ? heir.with(proofs.homes().get(heir.id()))
                                : heir)
                        .map(heir -> heir.readBy(proofs.readers().getOrDefault(heir.id(), 0)))
                        .toList());
        return next.equals(stored) ? this : new Custody(next);
    }

    /** Ends the placeholder obligations of these shards. Only one that covers files leaves a record. */
    public Custody settling(Collection<Integer> shards) {
        Set<Obligation> blanks = shards.stream()
                .flatMap(shard -> byShard.get(shard).stream())
                .filter(Obligation::isBlank)
                .collect(ImmutableSet.toImmutableSet());
        return blanks.isEmpty()
                ? this
                : with(stored.obligations.stream()
                        .filter(each -> !blanks.contains(each) || each.covers())
                        .map(each -> blanks.contains(each) ? each.with(State.SETTLED) : each)
                        .toList());
    }

    public Custody shelving(List<Release> releases) {
        return releases.isEmpty() ? this : union(new Custody(new Stored(List.of(), List.of(), List.of(), releases)));
    }

    /** The same custody with each obligation changed. None may get another id. */
    public Custody replacing(UnaryOperator<Obligation> change) {
        return with(stored.obligations.stream().map(change).toList());
    }

    /** The same custody with only some of its obligations. */
    public Custody keeping(Predicate<Obligation> kept) {
        return with(select(stored.obligations, kept));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Custody that && stored.equals(that.stored);
    }

    @Override
    public int hashCode() {
        return stored.hashCode();
    }

    @Override
    public String toString() {
        return stored.obligations + " " + stored.heirs;
    }

    private Custody with(List<Obligation> obligations) {
        return obligations.equals(stored.obligations) ? this : new Custody(stored.with(obligations, stored.heirs));
    }

    private Custody with(ClosedLists lists) {
        return lists.equals(closedLists()) ? this : new Custody(stored.withClosedLists(lists));
    }

    /** Whether an act has withdrawn the erasure, or has retired its list. */
    boolean hasEnded(String erasure) {
        return stored.acts.stream().anyMatch(act -> act.obligations().contains(erasure));
    }

    Custody withdrawing(String erasure) {
        return ending(erasure, RemainderRule.afterWithdrawing(this, erasure));
    }

    private Custody ending(String erasure, List<Heir> heirs) {
        return new Custody(stored.with(stored.obligations, heirs)
                        .withErasures(select(stored.erasures, each -> !each.id().equals(erasure))))
                .pruned();
    }

    public boolean hasWithdrawn(String erasure) {
        return stored.acts.stream()
                .anyMatch(act ->
                        act.type() == Act.Type.WITHDRAW && act.obligations().contains(erasure));
    }

    boolean hasClosed(String erasure) {
        return erasure(erasure) == null && actIds().contains(erasure);
    }

    /** The ids of all erasures, open or closed, that have not been withdrawn. */
    Set<String> standingErasures() {
        Set<String> ids = new HashSet<>(actIds());
        for (Act act : select(stored.acts, each -> each.type() != Act.Type.ERASE)) {
            ids.remove(act.id());
            if (act.type() == Act.Type.WITHDRAW) {
                act.obligations().forEach(ids::remove);
            }
        }
        return ids;
    }

    /** The same custody, in which successor digests have other ids. */
    Custody renaming(UnaryOperator<String> name) {
        return new Custody(stored.with(stored.obligations, Lists.transform(stored.heirs, heir -> heir.renaming(name)))
                        .withOutdated(stored.outdated.stream()
                                .flatMap(id -> Stream.of(id, name.apply(id)))
                                .collect(ImmutableSet.toImmutableSet())))
                .outdating(Set.of());
    }

    private Custody withLive(List<Counted> all) {
        List<Counted> live = all.isEmpty() ? all : RemainderRule.liveTallies(this, all);
        return live.equals(stored.tallies) ? this : new Custody(stored.withTallies(live));
    }

    /** Files that hold only a remainder must not prove the rows before it, should its erasure be withdrawn. */
    private Proofs keepingFilesBeforeErasures(Proofs found) {
        Set<String> before = forebears(heir -> !Remainder.of(heir).erasures().isEmpty());
        Map<String, Home> homes = new HashMap<>(found.homes());
        homes.replaceAll((id, home) -> before.contains(id) && provable(id) != null
                ? home.withNode(Objects.requireNonNull(provable(id)).home().node())
                : home);
        return found.and(Proofs.ofHomes(homes));
    }

    private Stream<Provable> provables() {
        return Stream.concat(stored.obligations.stream(), stored.heirs.stream());
    }

    private static boolean owesRows(Obligation obligation) {
        return obligation.isOpen() && !obligation.isBlank();
    }

    private static Obligation after(Obligation kept, Proofs proofs) {
        String id = kept.id();
        boolean found = proofs.homes().containsKey(id) || proofs.proved().contains(id);
        if (!owesRows(kept)
                || !(found || proofs.unproved().contains(id) || proofs.tables().containsKey(id))) {
            return kept;
        }
        return kept.with(
                proofs.homes().getOrDefault(id, kept.home()),
                united(kept.tables(), proofs.tables().get(id)),
                found ? State.PROVED : proofs.unproved().contains(id) ? State.UNPROVED : kept.state());
    }

    /** A retirement outranks a withdrawal, since only it keeps the files covered. */
    private static Obligation united(Obligation own, Obligation given) {
        boolean ends = given.state() == State.RETIRED || (own.isOpen() && !given.isOpen());
        Obligation fuller = own.digest() == null && given.digest() != null ? given : own;
        return fuller.with(own.home(), united(own.tables(), given.tables()), ends ? given.state() : own.state())
                .amendedBy(own.amendments())
                .amendedBy(given.amendments());
    }

    private static @Nullable Set<String> united(@Nullable Set<String> own, @Nullable Set<String> given) {
        return own == null ? given : given == null ? own : Sets.union(own, given);
    }

    private static <T> List<T> united(List<T> own, List<T> given, Function<T, String> id, BinaryOperator<T> both) {
        Map<String, T> all = new LinkedHashMap<>();
        Stream.concat(own.stream(), given.stream()).forEach(each -> all.merge(id.apply(each), each, both));
        return List.copyOf(all.values());
    }

    private static <T> List<T> select(List<T> all, Predicate<T> wanted) {
        return all.stream().filter(wanted).toList();
    }
}
