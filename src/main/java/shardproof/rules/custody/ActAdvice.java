package shardproof.rules.custody;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import shardproof.job.ShardSet;

/** Spells out the acts that messages advise, with every argument that they need. Words in capitals are the operator's to fill in. */
public final class ActAdvice {
    static final String WAIVE = "--waive REASON";

    private static final String REASON = " --reason TEXT";

    private ActAdvice() {}

    public static String withdraw(List<String> ids) {
        return "withdraw --id " + String.join(" ", ids) + REASON;
    }

    static String waive(Collection<String> risks) {
        return WAIVE + risks.stream().map(risk -> " --risk " + quoted(risk)).collect(Collectors.joining());
    }

    /** As one word of a shell's command. */
    public static String quoted(String word) {
        return word.matches("[\\w./:-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    static String withdrawShards(Collection<Integer> shards) {
        return "withdraw JOB" + shards(shards) + REASON;
    }

    static String retire(String id) {
        return "retire --id " + id + REASON;
    }

    static String shorten(int shard) {
        return "retire JOB --kept-until DATE" + shards(List.of(shard)) + REASON;
    }

    /** Takes whole shards as they are. */
    public static String accept(Collection<Integer> shards) {
        return "erase JOB --gone" + shards(shards) + REASON;
    }

    private static String shards(Collection<Integer> shards) {
        return " --shards "
                + ShardSet.format(shards.stream().distinct().sorted().toList());
    }
}
