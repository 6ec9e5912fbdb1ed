package shardproof.control.custody.proof;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.control.runtime.Futures;
import shardproof.format.Meanings;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.Placing;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.OpenErasures;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.Remainder;
import shardproof.rules.custody.SurplusRule;
import shardproof.task.ProofSums;
import shardproof.task.ProofTask;
import shardproof.task.SelectedSums;
import shardproof.task.StoredSelector;

/**
 * Searches for the rows of some obligations. A caller chains the steps from the cheapest on, and each step looks only for
 * what is still missing. Searches that need the same rows share one read.
 */
final class Prover {
    private final Map<String, Search> searches = new LinkedHashMap<>();
    private final OpenErasures erasures;
    private Predicate<Provable> accepted;
    private boolean allowsUnbegun;
    private Map<ProofTask.Pick, ProofSums> scanned = Map.of();

    /**
     * Found rows.
     *
     * @param by the obligation, or the successor digest that stood in for it
     * @param pages list the files that hold the rows, if they were read for this proof
     * @param meanings those under which the rows gave the digest; null if it was not made again
     * @param pick the one that gave the digest; null if that was at hand as it is, or was not made again
     * @param storedRows how many rows the pick has, before any erasure is applied
     */
    record Proof(
            Provable by,
            Way way,
            List<Page> pages,
            @Nullable Meanings meanings,
            ProofTask.@Nullable Pick pick,
            long storedRows) {
        Proof(Provable by, Way way, List<Page> pages, @Nullable Meanings meanings) {
            this(
                    by,
                    way,
                    pages,
                    meanings,
                    null,
                    requireNonNullElse(by.digest(), Digest.EMPTY).count());
        }
    }

    /** Which rows are added up. */
    enum Picks {
        ALL_IN_SCOPE,
        /** The rows of the files that gave the last proof. */
        EARLIER_FILES,
        /** Each in turn, and then the rows of any keys that are still known. */
        BOTH
    }

    enum Way {
        /** A digest that was at hand was the record's. */
        DIGEST,
        UNCHANGED_FILES,
        READ
    }

    private record Attempt(Provable record, ProofTask.Pick pick) {}

    /** What has been tried for one obligation. */
    private final class Search {
        final List<Provable> lineage;
        final Deque<Attempt> attempts = new ArrayDeque<>();
        final Map<ProofTask.Pick, ProofSums> sums = new HashMap<>();

        /** How many rows lie in a scope. No reading changes that number. */
        final Map<List<?>, Long> counts = new HashMap<>();

        /** The ids of the erasures whose lists a read has missed. */
        final Set<String> lost = new HashSet<>();

        @Nullable
        Proof proof;

        Search(List<Provable> lineage) {
            this.lineage = lineage;
        }

        void learn(ProofTask.Pick pick, ProofSums found) {
            sums.put(pick, found);
            lost.addAll(found.erased().lost());
            // Under other settings than their own, files may give no rows at all.
            if (pick.takesAll() && !pick.reading().ownSettings()) {
                counts.putIfAbsent(
                        scopeOf(pick), found.rowsOf(lineage.getFirst().shard()).count());
            }
        }

        /** Goes through the attempts that need no read, and returns the first that does, unless there is a proof. */
        @Nullable
        Attempt advance() {
            for (; proof == null && !attempts.isEmpty(); attempts.removeFirst()) {
                Attempt next = attempts.getFirst();
                ProofSums found = sums.get(next.pick());
                if (found == null && mayGive(next)) {
                    return next;
                }
                if (found != null && gives(found, next.record())) {
                    proof = new Proof(
                            next.record(),
                            scanned.containsKey(next.pick().erasing(List.of()))
                                            && !next.pick().erased().isEmpty()
                                    ? Way.DIGEST
                                    : Way.READ,
                            found.pages(),
                            next.pick().reading().meanings(),
                            next.pick(),
                            found.storedIn(next.record().shard()));
                }
            }
            return null;
        }

        private boolean gives(ProofSums found, Provable record) {
            SelectedSums erased = found.erased();
            return digestsOf(record).anyMatch(wanted -> found.give(record.shard(), wanted))
                    && erasures.allow(record, erased.changeOf(record.shard()).by());
        }

        private boolean mayGive(Attempt attempt) {
            Long all = counts.get(scopeOf(attempt.pick()));
            return all == null
                    || digestsOf(attempt.record())
                            .anyMatch(
                                    wanted -> attempt.pick().takesAll() ? all == wanted.count() : all > wanted.count());
        }

        private Stream<Digest> digestsOf(Provable record) {
            return Remainder.of(record)
                    .leftByAnyOf(allowsUnbegun ? lost : Set.of())
                    .map(requireNonNull(record.digest())::plus);
        }

        private static List<?> scopeOf(ProofTask.Pick pick) {
            Job table = pick.reading().table();
            return Arrays.asList(table.range(), Placing.of(table), pick.erased());
        }
    }

    /**
     * Each lineage begins with the record that is looked for, and goes on with those that can stand in for it. Each pick from an
     * archive is also tried as the erasures would leave it.
     */
    Prover(Collection<List<Provable>> lineages, OpenErasures erasures) {
        this.erasures = erasures;
        accepted = new SurplusRule(erasures.custody())::proves;
        lineages.forEach(lineage -> searches.put(lineage.getFirst().id(), new Search(lineage)));
    }

    /** One that looks for outdated rows, and so proves no obligation. */
    static Prover ofReturns(Collection<List<Provable>> outdated, OpenErasures erasures) {
        var prover = new Prover(outdated, erasures);
        prover.accepted = _ -> true;
        return prover;
    }

    /** Lets no other records give a proof. */
    Prover accepting(Predicate<Provable> records) {
        accepted = accepted.and(records);
        return this;
    }

    /** Also finds a remainder beside all rows of an erasure whose list is lost. Nothing can be subtracted from such a pick. */
    Prover allowingUnbegun() {
        allowsUnbegun = true;
        return this;
    }

    /** Null while the record of this id is not proved. */
    @Nullable
    Proof proofOf(String id) {
        return requireNonNull(searches.get(id)).proof;
    }

    /** Whether a read has found more rows in the scope of this id's record than its latest digest has. */
    boolean hasMoreRows(String id) {
        Search search = requireNonNull(searches.get(id));
        Digest latest = search.lineage.getLast().digest();
        return latest != null && search.counts.values().stream().anyMatch(rows -> rows > latest.count());
    }

    List<Proof> proofs() {
        return searches.values().stream()
                .flatMap(search -> Stream.ofNullable(search.proof))
                .toList();
    }

    /** The records that are still looked for, with all that could stand in for them. */
    List<Provable> missing() {
        return open().stream().flatMap(search -> search.lineage.stream()).toList();
    }

    /** Takes the records for proved that {@code known} accepts. */
    void byDigest(Predicate<Provable> known) {
        for (Search search : open()) {
            Lists.reverse(search.lineage).stream()
                    .filter(known.and(accepted))
                    .findFirst()
                    .ifPresent(record -> search.proof = new Proof(record, Way.DIGEST, List.of(), Meanings.TODAY));
        }
    }

    /** Tries the records that {@code eligible} accepts, one of each lineage at a time. It reads no row. */
    CompletableFuture<Void> byUnchangedFiles(SearchedFiles files, Predicate<Provable> eligible) {
        return byUnchangedFiles(files, eligible, 0);
    }

    /**
     * Reads files, for one pick of each search at a time.
     *
     * @param readings the ways in which a record's digest may have been made; none if it is not to be tried
     * @param known what the scans of these files have summed up already
     */
    CompletableFuture<Void> byReading(
            SearchedFiles files,
            Picks picks,
            Function<Provable, List<ProofTask.Reading>> readings,
            Map<ProofTask.Pick, ProofSums> known) {
        scanned = known;
        List<List<StoredSelector>> erasings = Stream.of(
                        List.<StoredSelector>of(),
                        files.areArchived() ? erasures.selectors() : List.<StoredSelector>of())
                .distinct()
                .toList();
        for (Search search : open()) {
            search.sums.clear();
            search.counts.clear();
            known.forEach(search::learn);
            List<Provable> lineage = search.lineage;
            if (picks != Picks.EARLIER_FILES) {
                Lists.reverse(lineage).forEach(record -> plan(search, record, readings, null, null, erasings));
            }
            for (Provable record : ProofRule.withFilesToTry(lineage)) {
                if (picks != Picks.ALL_IN_SCOPE) {
                    (files.areArchived() ? whereabouts(record, lineage) : Stream.of(record))
                            .flatMap(each -> Stream.ofNullable(files.earlierPaths(each)))
                            .distinct()
                            .forEach(earlier -> plan(search, record, readings, earlier, null, erasings));
                }
            }
            if (picks == Picks.BOTH) {
                files.keysFor(lineage.getFirst())
                        .forEach(keys -> Lists.reverse(lineage)
                                .forEach(record -> plan(search, record, readings, null, keys, erasings)));
            }
        }
        return read(files);
    }

    /** A remainder that has had no proof of its own lies where its parents or its obligation did. */
    private static Stream<Provable> whereabouts(Provable record, List<Provable> lineage) {
        return record instanceof Heir heir
                        && heir.remainder() != null
                        && heir.home().node() == null
                ? Stream.concat(
                        Stream.of(lineage.getFirst()),
                        ProofRule.withFilesToTry(lineage).stream()
                                .filter(each -> heir.of().contains(each.id())))
                : Stream.of(record);
    }

    private void plan(
            Search search,
            Provable record,
            Function<Provable, List<ProofTask.Reading>> readings,
            ProofTask.@Nullable EarlierPaths only,
            ProofTask.@Nullable Keys keys,
            List<List<StoredSelector>> erasings) {
        if (record.digest() != null && accepted.test(record)) {
            readings.apply(record)
                    .forEach(reading -> erasings.forEach(erased ->
                            search.attempts.add(new Attempt(record, new ProofTask.Pick(reading, only, keys, erased)))));
        }
    }

    private CompletableFuture<Void> read(SearchedFiles files) {
        Map<ProofTask.Pick, List<Search>> waiting = new LinkedHashMap<>();
        for (Search search : open()) {
            Attempt next = search.advance();
            if (next != null) {
                waiting.computeIfAbsent(next.pick(), _ -> new ArrayList<>()).add(search);
            }
        }
        if (waiting.isEmpty()) {
            return Futures.done();
        }
        return Futures.each(waiting.entrySet(), each -> {
                    List<Provable> records = each.getValue().stream()
                            .map(search -> search.attempts.getFirst().record())
                            .toList();
                    ProofTask.Pick pick = each.getKey();
                    return (pick.erased().isEmpty()
                                    ? files.sum(pick, records)
                                    : files.sumErased(pick, records, scanned.get(pick.erasing(List.of()))))
                            .thenAccept(sums -> each.getValue().forEach(search -> search.learn(each.getKey(), sums)));
                })
                .thenCompose(read -> read(files));
    }

    private CompletableFuture<Void> byUnchangedFiles(SearchedFiles files, Predicate<Provable> eligible, int turn) {
        Map<Search, Provable> tried = new LinkedHashMap<>();
        for (Search search : open()) {
            ProofRule.withFilesToTry(search.lineage).stream()
                    .filter(eligible.and(accepted))
                    // Its last files may have held only a remainder that is gone since.
                    .filter(record ->
                            !files.areArchived() || !erasures.custody().isOutdated(record))
                    .skip(turn)
                    .findFirst()
                    .ifPresent(record -> tried.put(search, record));
        }
        if (tried.isEmpty()) {
            return Futures.done();
        }
        return files.unchanged(tried.values().stream().distinct().toList()).thenCompose(ids -> {
            tried.forEach((search, record) -> search.proof =
                    ids.contains(record.id()) ? new Proof(record, Way.UNCHANGED_FILES, List.of(), null) : null);
            return byUnchangedFiles(files, eligible, turn + 1);
        });
    }

    private List<Search> open() {
        return searches.values().stream().filter(search -> search.proof == null).toList();
    }
}
