package shardproof.control.service;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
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
        // Volumes hold only erasures, which belong to no one shard.
        List<Event> acts = new ArrayList<>(request.shard() == null ? shelved(custody) : List.of());
        custody.acts().stream().flatMap(act -> eventsOf(act, custody)).forEach(acts::add);
        shelvedReleases(custody).forEach(acts::add);
        Deque<Event> untold = new ArrayDeque<>();
        for (Event act :
                acts.stream().sorted(Comparator.comparing(Event::at)).toList().reversed()) {
            if (!told.remove(keyOf(act))) {
                untold.addFirst(act);
            }
        }

        int from = Objects.requireNonNullElse(request.from(), 0);
        List<Event> page = new ArrayList<>();
        for (Map.Entry<Integer, Event> next : stored.entrySet()) {
            List<Event> due = new ArrayList<>();
            while (!untold.isEmpty()
                    && untold.getFirst().at().compareTo(next.getValue().at()) < 0) {
                due.add(untold.removeFirst());
            }
            due.add(next.getValue());
            due.removeIf(event -> next.getKey() < from || !isAsked(event, request));
            if (!due.isEmpty() && page.size() >= MAX_EVENTS) {
                return new Reply.Events(page, next.getKey());
            }
            page.addAll(due);
        }
        untold.stream().filter(event -> isAsked(event, request)).forEach(page::add);
        return new Reply.Events(page, null);
    }

    private List<Event> shelved(Custody custody) {
        List<Event> events = new ArrayList<>();
        Set<String> lost = new TreeSet<>(custody.actIds());
        custody.acts().forEach(act -> lost.remove(act.id()));
        try {
            for (ActRecord act :
                    ActVolume.read(custody.actVolumes(), evidence::find).acts()) {
                lost.remove(act.id());
                if (custody.act(act.id()) == null) {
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

    private static boolean isAsked(Event event, Request.History request) {
        return request.shard() == null || event.shard() == request.shard();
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
