package shardproof.control.service;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.ledger.Command;
import shardproof.ledger.Events;
import shardproof.ledger.Ledger;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.workstore.EvidenceStore;

/**
 * Lists a job's history. The ledger's events give way to newer ones, and a bundle brings none for its acts. So every act
 * that custody or its volumes know, and that has no event, is listed at its time too.
 */
public record JobHistory(Ledger ledger, EvidenceStore evidence) {
    private static final int MAX_EVENTS = 5_000;
    private static final Command.Stamp UNKNOWN = new Command.Stamp("unknown", Instant.EPOCH.toString());

    /** A page ends before one of the ledger's own events, since only those have numbers. */
    public Reply.Events page(Request.History request) {
        Custody custody = ledger.state(request.name()).custody();
        NavigableMap<Integer, Event> stored = ledger.numberedHistory(request.name());
        Multiset<List<?>> told = HashMultiset.create();
        stored.values().forEach(event -> told.add(keyOf(event)));
        Predicate<List<String>> concerned = concerning(custody, request.shard());
        List<Event> acts = new ArrayList<>(shelved(custody, request.shard(), concerned));
        // An erasure has one event for the whole job, which the history of each of its shards shows too.
        Set<List<?>> erasures = Stream.concat(
                        acts.stream(),
                        custody.acts().stream()
                                .filter(act -> concerned.test(act.obligations()))
                                .map(Events::ofAct))
                .map(JobHistory::keyOf)
                .collect(Collectors.toSet());
        Predicate<Event> asked = event -> request.shard() == null
                || event.shard() == request.shard()
                || (event.shard() == Event.WHOLE_JOB && erasures.contains(keyOf(event)));
        shelvedReleases(custody).forEach(acts::add);
        custody.acts().stream().flatMap(act -> eventsOf(act, custody)).forEach(acts::add);
        Deque<Event> untold = new ArrayDeque<>();
        for (Event act : acts.stream()
                .sorted(Comparator.comparing(JobHistory::timeOf))
                .toList()
                .reversed()) {
            if (!told.remove(keyOf(act))) {
                untold.addFirst(act);
            }
        }

        int from = Objects.requireNonNullElse(request.from(), 0);
        List<Event> page = new ArrayList<>();
        for (Map.Entry<Integer, Event> next : stored.entrySet()) {
            List<Event> due = new ArrayList<>();
            while (!untold.isEmpty() && timeOf(untold.getFirst()).isBefore(timeOf(next.getValue()))) {
                due.add(untold.removeFirst());
            }
            due.add(next.getValue());
            due.removeIf(event -> next.getKey() < from || !asked.test(event));
            if (!due.isEmpty() && page.size() >= MAX_EVENTS) {
                return new Reply.Events(page, next.getKey());
            }
            page.addAll(due);
        }
        untold.stream().filter(asked).forEach(page::add);
        return new Reply.Events(page, null);
    }

    private List<Event> shelved(Custody custody, @Nullable Integer shard, Predicate<List<String>> concerned) {
        // Volumes hold only erasures, so a shard that none has changed needs no read of the work store.
        if (shard != null && custody.lineage(custody.of(shard)).stream().allMatch(each -> each.remainder() == null)) {
            return List.of();
        }
        List<Event> events = new ArrayList<>();
        Set<String> lost = new TreeSet<>(custody.actIds());
        custody.acts().forEach(act -> lost.remove(act.id()));
        try {
            for (ActRecord act :
                    ActVolume.read(custody.actVolumes(), evidence::find).acts()) {
                lost.remove(act.id());
                if (custody.act(act.id()) == null && concerned.test(act.obligations())) {
                    events.add(Events.ofErasure(act.at(), act.by(), act.reason()));
                }
            }
        } catch (IOException e) {
            throw new UnavailableException(String.valueOf(e.getMessage()));
        }
        lost.forEach(id -> events.add(Events.ofErasure(
                UNKNOWN.at(),
                UNKNOWN.by(),
                "the work store has lost the record of the act " + id + ". Restore a bundle that has it")));
        return events;
    }

    /** A restore adds no event for a release that was retired, or that conflicts with the shard's own. */
    private static Stream<Event> shelvedReleases(Custody custody) {
        Map<String, Integer> shards = new HashMap<>();
        custody.obligations().forEach(owed -> shards.put(String.valueOf(owed.certificate()), owed.shard()));
        return custody.shelvedReleases().stream()
                .map(release -> Events.ofRelease(
                        shards.getOrDefault(release.certificate(), Event.WHOLE_JOB),
                        release,
                        "restored from a bundle",
                        UNKNOWN));
    }

    /** An act has an event for each obligation that it has ended or let pass, or else one for the whole job. */
    private static Stream<Event> eventsOf(Act act, Custody custody) {
        List<Event> ofShards = custody.subjectsOf(act).stream()
                .map(owed -> Events.ofAct(act, owed, 0))
                .distinct()
                .toList();
        return ofShards.isEmpty() ? Stream.of(Events.ofAct(act)) : ofShards.stream();
    }

    /** Accepts what an act names if that includes an obligation of the shard, or an erasure of one. Without a shard, all pass. */
    private static Predicate<List<String>> concerning(Custody custody, @Nullable Integer shard) {
        if (shard == null) {
            return _ -> true;
        }
        Set<String> ids = custody.of(shard).stream().map(Obligation::id).collect(Collectors.toCollection(HashSet::new));
        Predicate<List<String>> concerned = named -> named.stream().anyMatch(ids::contains);
        ids.addAll(custody.acts().stream()
                .filter(act -> concerned.test(act.obligations()))
                .map(Act::id)
                .toList());
        return concerned;
    }

    /** An earlier version imported receipts without looking at their times. */
    private static Instant timeOf(Event event) {
        try {
            return Instant.parse(event.at());
        } catch (DateTimeParseException e) {
            return Instant.EPOCH;
        }
    }

    private static List<?> keyOf(Event event) {
        return List.of(
                event.at(),
                event.shard(),
                event.what(),
                event.by(),
                String.valueOf(event.what().equals(Ledger.RELEASED) ? event.manifest() : event.cause()));
    }
}
