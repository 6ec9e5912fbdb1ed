package shardproof.rules.custody;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.ShardSet;

/**
 * The risks that one gate has found, and which of them the caller's waiver answers. A waiver that names risks answers just those.
 * One that names none answers a gate whose risks are of one kind, unless its reason has served for another kind. It never answers
 * a silent source, since any outage makes one, or a shared copy, which puts at risk rows that the job does compare. See journal/named-risks.md.
 */
public final class WaiverScope {
    private static final String NEEDS_NAMES = ". Also, this waiver needs --risk, since a reason alone serves for only"
            + " one kind of risk, and never for a shared copy or a source that does not answer";

    private static final Set<Risk.Kind> ONLY_BY_NAME = Set.of(Risk.Kind.SILENT_SOURCE, Risk.Kind.SHARED_COPY);

    private final boolean given;
    private final Set<String> named;
    private final ListMultimap<Integer, Risk> risks = ArrayListMultimap.create();

    /** Those that the waiver's reason has stood for, or would now. */
    private final Set<Risk.Kind> kinds = EnumSet.noneOf(Risk.Kind.class);

    /** {@code reason} is null if the caller gives no waiver. {@code earlier} are the job's. */
    public WaiverScope(@Nullable String reason, Collection<String> named, Waivers earlier) {
        given = reason != null;
        this.named = Set.copyOf(named);
        if (reason != null && named.isEmpty()) {
            kinds.addAll(earlier.kindsWaivedFor(reason));
        }
    }

    public void add(int shard, Risk risk) {
        risks.put(shard, risk);
        kinds.add(risk.kind());
    }

    /** What a waiver has to record if the shard passes. */
    public List<Risk> risksOf(int shard) {
        return List.copyOf(risks.get(shard));
    }

    /** Null if the waiver answers all of the shard's risks. A refusal tells of them all, unless it only asks for another try. */
    public @Nullable Refusal refusal(int shard) {
        List<Risk> all = risksOf(shard);
        return all.stream()
                .filter(risk -> !answers(risk))
                .findFirst()
                .map(Risk::refusal)
                .map(first -> first.code() == Code.TRY_AGAIN ? first : complete(first, all))
                .orElse(null);
    }

    private boolean answers(Risk risk) {
        return given
                && (named.isEmpty()
                        ? kinds.size() == 1 && !ONLY_BY_NAME.contains(risk.kind())
                        : named.contains(risk.name()));
    }

    private Refusal complete(Refusal first, List<Risk> all) {
        ListMultimap<String, Risk> byName = Multimaps.index(all, Risk::name);
        boolean several = byName.keySet().size() > 1 || shardsOf(all).size() > 1;
        String list = Multimaps.asMap(byName).values().stream()
                .map(WaiverScope::describe)
                .collect(Collectors.joining("; "));
        return first.withReason(first.reason().replace(ActAdvice.WAIVE, ActAdvice.waive(byName.keySet()))
                + (several ? ". Also, note that this waiver gives up all of this: " + list : "")
                + (given && named.isEmpty() ? NEEDS_NAMES : ""));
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
