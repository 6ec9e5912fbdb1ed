package shardproof.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.manifest.Manifest;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AuditReport;
import shardproof.rules.custody.Obligation;

/** A job's verdicts, voids, releases, acts and audits, oldest first. A job that is audited for years must not grow without bound. */
public final class History {

    /** Older events of a shard give way. Releases, moves, and all acts but erasures, do not count and always stay. */
    static final int MAX_EVENTS_PER_SHARD = 100;

    static final String RESTORED = "restored from a bundle by ";

    private static final String MOVED = "MOVED";
    private static final Set<String> LASTING =
            Set.of(Ledger.RELEASED, "WITHDRAWN", "RETIRED", "SHORTENED", "WAIVED", MOVED);

    private final NavigableMap<Integer, Event> events = new TreeMap<>();
    private final ListMultimap<Integer, Integer> passingByShard = ArrayListMultimap.create();
    private final List<Event> fresh = new ArrayList<>();
    private boolean numbersKept;

    /** The snapshots of formats 1 to 3 have no {@code numbers}. */
    History(List<Event> stored, @Nullable List<Integer> numbers) {
        numbersKept = numbers != null;
        for (int index = 0; index < stored.size(); index++) {
            put(numbers == null ? index : numbers.get(index), stored.get(index));
        }
    }

    /** From now on each event keeps its number. Until then that is its place, on which all replicas agree. */
    void keepNumbers() {
        if (!numbersKept) {
            NavigableMap<Integer, Event> byPlace = numbered();
            events.clear();
            passingByShard.clear();
            byPlace.forEach(this::put);
            numbersKept = true;
        }
    }

    @Nullable
    List<Integer> storedNumbers() {
        return numbersKept ? List.copyOf(events.keySet()) : null;
    }

    NavigableMap<Integer, Event> numbered() {
        return new TreeMap<>(numbersKept ? events : new History(all(), null).events);
    }

    void add(int shard, ShardState state, String what, @Nullable String cause, Command.Stamp stamp) {
        Decision.Basis basis = state.standing();
        add(new Event(
                stamp.at(),
                shard,
                state.generation(),
                what,
                stamp.by(),
                basis == null ? null : Manifest.PREFIX + basis.manifest(),
                cause == null ? null : Events.shortened(cause)));
    }

    /** Adds a release as its receipt tells of it. */
    void addRestored(int shard, Release release, Command.Stamp restore) {
        add(Events.ofRelease(shard, release, RESTORED + restore.by() + " at " + restore.at(), restore));
    }

    /** Whether this is the time of a restored release, or of its restore. Neither says how old the bundle was. */
    public static boolean isOfRestore(List<Event> events, long atMillis) {
        return events.stream()
                .flatMap(event -> Stream.ofNullable(event.cause())
                        .filter(cause -> cause.startsWith(RESTORED))
                        .flatMap(cause -> Stream.of(event.at(), cause.substring(cause.lastIndexOf(' ') + 1))))
                .anyMatch(at -> Instant.parse(at).toEpochMilli() == atMillis);
    }

    /** Adds an audit, of which only the last few stay. */
    void addAudit(AuditReport report) {
        String cause = report.onlyRetired() ? "compared nothing" : report.passed() ? "passed" : "failed";
        add(new Event(report.at(), Event.WHOLE_JOB, 0, Ledger.AUDITED, report.by(), null, cause));
        trim(Event.WHOLE_JOB);
    }

    /** Adds the edit that has given a job which owes rows another archive. */
    void addMove(String from, String to, Command.Stamp stamp) {
        add(new Event(
                stamp.at(),
                Event.WHOLE_JOB,
                0,
                MOVED,
                stamp.by(),
                null,
                Events.shortened("from " + from + " to " + to)));
    }

    /** Adds an erasure, or the withdrawal of one. Once an erasure's event has given way, custody still lists the act. */
    void addErasure(Act act) {
        add(Events.ofAct(act));
        trim(Event.WHOLE_JOB);
    }

    void addAct(Act act, Obligation obligation, long generation) {
        add(Events.ofAct(act, obligation, generation));
    }

    /** Takes over the events of a job that has given way to a bundle's. This one must have none yet. */
    void inherit(History replaced) {
        replaced.numbered().forEach(this::put);
        fresh.addAll(replaced.fresh);
        numbersKept = true;
    }

    private void add(Event event) {
        fresh.add(event);
        put(events.isEmpty() ? 0 : events.lastKey() + 1, event);
    }

    boolean hasFresh() {
        return !fresh.isEmpty();
    }

    /** The events since the last call. */
    List<Event> takeFresh() {
        List<Event> taken = List.copyOf(fresh);
        fresh.clear();
        return taken;
    }

    void trim(int shard) {
        List<Integer> passing = passingByShard.get(shard);
        List<Integer> oldest = passing.subList(0, Math.max(0, passing.size() - MAX_EVENTS_PER_SHARD));
        oldest.forEach(events::remove);
        oldest.clear();
    }

    List<Event> all() {
        return List.copyOf(events.values());
    }

    /** A shard's verdicts and voids. */
    List<Event> of(int shard) {
        return passingByShard.get(shard).stream()
                .map(number -> Objects.requireNonNull(events.get(number)))
                .toList();
    }

    private void put(int number, Event event) {
        if (!LASTING.contains(event.what())) {
            passingByShard.put(event.shard(), number);
        }
        events.put(number, event);
    }
}
