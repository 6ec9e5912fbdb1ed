package shardproof.rules.custody;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.job.ShardSet;

/**
 * The risks that one gate has found, and which of them the caller's waiver answers. A refusal gives each risk a label, which ends in
 * a mark of the obligations and columns at stake. A waiver answers only the labels that it names, and so only what its giver was
 * shown. See journal/marked-risks.md.
 */
public final class WaiverScope {
    private static final int MARK_DIGITS = 12;

    private final boolean given;
    private final Set<String> named;
    private final ListMultimap<Integer, Risk> risks = ArrayListMultimap.create();

    /** By shard, its risks by their labels. A gate asks many times, and a job has thousands of obligations. */
    private final Map<Integer, Map<String, List<Risk>>> labelled = new HashMap<>();

    /** {@code reason} is null if the caller gives no waiver. */
    public WaiverScope(@Nullable String reason, Collection<String> named) {
        given = reason != null;
        this.named = given ? Set.copyOf(named) : Set.of();
    }

    public synchronized void add(int shard, Risk risk) {
        risks.put(shard, risk);
        labelled.remove(shard);
    }

    /** Those that the waiver answers, and has to record if the shard passes. */
    public List<Risk> answered(int shard) {
        return byLabel(shard).entrySet().stream()
                .filter(each -> named.contains(each.getKey()))
                .flatMap(each -> each.getValue().stream())
                .toList();
    }

    /** Null if the waiver answers all of the shard's risks. What the gate could not find out comes before any advice to waive. */
    public @Nullable Refusal refusal(int shard) {
        Map<String, List<Risk>> all = byLabel(shard);
        List<Map.Entry<String, List<Risk>>> open = all.entrySet().stream()
                .filter(each -> !named.contains(each.getKey()))
                .toList();
        if (open.isEmpty()) {
            return null;
        }
        return open.stream()
                .flatMap(each -> each.getValue().stream()
                        .filter(Risk::isUnknown)
                        .map(risk -> risk.refusal()
                                .withReason(risk.refusal().reason() + " (risk " + ActAdvice.quoted(each.getKey())
                                        + ", which concerns " + describe(each.getValue()) + ")")))
                .findFirst()
                .orElseGet(() -> complete(open.getFirst().getValue().getFirst().refusal(), all));
    }

    private synchronized Map<String, List<Risk>> byLabel(int shard) {
        return labelled.computeIfAbsent(shard, _ -> {
            Map<String, List<Risk>> byLabel = new LinkedHashMap<>();
            Multimaps.asMap(Multimaps.index(risks.get(shard), Risk::name))
                    .values()
                    .forEach(alike -> byLabel.put(label(alike), alike));
            return byLabel;
        });
    }

    /** These risks have one name. A stolen key puts no obligation at stake, so its label never changes. */
    private static String label(List<Risk> alike) {
        String stakes = alike.stream()
                .flatMap(risk -> Stream.of(
                                risk.obligations().stream().map(owed -> "obligation " + owed.id()),
                                risk.columns().stream().map(column -> "column " + column),
                                risk.losses().stream().map(act -> "act " + act))
                        .flatMap(words -> words))
                .distinct()
                .sorted()
                .collect(Collectors.joining("\n"));
        String name = alike.getFirst().name();
        return stakes.isEmpty() ? name : name + ":" + Sha256.hex(stakes).substring(0, MARK_DIGITS);
    }

    private Refusal complete(Refusal first, Map<String, List<Risk>> all) {
        List<Risk> each = all.values().stream().flatMap(List::stream).toList();
        boolean several = each.size() > 1
                || shardsOf(each).size() > 1
                || each.getFirst().columns().size() > 1;
        String list = all.values().stream().map(WaiverScope::describe).collect(Collectors.joining("; "));
        return first.withReason(first.reason().replace(ActAdvice.WAIVE, ActAdvice.waive(all.keySet()))
                + (several ? ". Also, note that this waiver gives up all of this: " + list : "")
                + (given ? ", and the waiver that was given does not name all of that" : ""));
    }

    /** These risks have one name. */
    private static String describe(List<Risk> alike) {
        Risk first = alike.getFirst();
        List<String> columns = alike.stream()
                .flatMap(risk -> risk.columns().stream())
                .distinct()
                .toList();
        return switch (first.kind()) {
            case LAST_COPY ->
                "the column%s %s of the job %s (shards %s)"
                        .formatted(
                                columns.size() == 1 ? "" : "s",
                                String.join(", ", columns),
                                first.subject(),
                                ShardSet.format(shardsOf(alike)));
            case SHARED_COPY -> "the doubt whether equal rows in this archive are those of the job " + first.subject();
            case ACCEPTED_LOSS -> "what may be the last copy of rows that erase has given up";
            case STOLEN_KEY -> "the doubt that a stolen hash key casts on these rows";
            case SILENT_SOURCE -> "the doubt whether deleting " + first.subject() + " reaches the archive";
        };
    }

    private static List<Integer> shardsOf(List<Risk> risks) {
        return risks.stream()
                .flatMap(risk -> risk.obligations().stream())
                .map(Obligation::shard)
                .distinct()
                .sorted()
                .toList();
    }
}
