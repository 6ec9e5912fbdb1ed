package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes each entry count whole and once: it gathers the parts of large ones, and remembers recent requests. */
final class Deliveries {
    /** A client repeats a request within seconds, or at worst minutes. */
    static final int MAX_REQUESTS = 10_000;

    private final Map<String, List<byte[]>> unfinished = new TreeMap<>();
    private final LinkedHashMap<String, Answer> answers = new LinkedHashMap<>();

    /**
     * The form in which a snapshot holds them.
     *
     * @param answers oldest first
     */
    record Stored(Map<String, List<byte[]>> unfinished, List<Answer> answers) {
        static final Stored NONE = new Stored(Map.of(), List.of());
    }

    /** {@code shards} are absent before format 13. */
    record Answer(
            String request,
            long number,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> shards) {
        Answer {
            shards = List.copyOf(Objects.requireNonNullElse(shards, List.of()));
        }
    }

    Deliveries(Stored stored) {
        stored.unfinished().forEach((id, parts) -> unfinished.put(id, new ArrayList<>(parts)));
        stored.answers().forEach(answer -> answers.put(answer.request(), answer));
    }

    Stored stored() {
        return new Stored(new TreeMap<>(Maps.transformValues(unfinished, List::copyOf)), List.copyOf(answers.values()));
    }

    /** Returns the whole entry with its last part, and null before. Refuses a part that does not follow those kept. */
    byte @Nullable [] add(Command.Part part) {
        List<byte[]> parts = unfinished.containsKey(part.id()) ? unfinished.remove(part.id()) : new ArrayList<>();
        Ledger.refuseIf(parts.size() == part.index() ? null : "a part of a large entry was lost; try again");
        parts.add(part.bytes());
        if (parts.size() == part.count()) {
            return Bytes.concat(parts.toArray(byte[][]::new));
        }
        unfinished.put(part.id(), parts);
        return null;
    }

    boolean hasUnfinished() {
        return !unfinished.isEmpty();
    }

    void discardUnfinished() {
        unfinished.clear();
    }

    @Nullable
    Outcome answerTo(@Nullable String request) {
        Answer answer = answers.get(request);
        return answer == null ? null : new Outcome(Outcome.Effect.APPLIED, answer.number(), answer.shards(), null);
    }

    void remember(@Nullable String request, Outcome outcome, int version) {
        if (request != null && outcome.applied()) {
            answers.put(
                    request,
                    new Answer(request, outcome.number(), version >= Entry.LINKED ? outcome.shards() : List.of()));
            if (answers.size() > MAX_REQUESTS) {
                answers.pollFirstEntry();
            }
        }
    }
}
