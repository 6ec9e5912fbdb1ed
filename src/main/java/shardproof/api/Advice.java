package shardproof.api;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.ReadWarning;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/**
 * What an operator should do about some shards of a status. The command line and the status page both show this, and word no
 * advice of their own.
 *
 * <p>A status is no fresh look at the stores, so its advice never permits removing a row. Only a gate, an erasure or a
 * verdict's own reason does.
 *
 * @param finding what these shards have in common
 * @param action what to do about it; null if the finding says it
 * @param offenders set if this is about keys: their positions, from 0, in the list of the one shard
 */
public record Advice(
        Level level,
        String finding,
        @Nullable String action,
        List<Integer> shards,
        @Nullable List<Integer> offenders) {
    private static final String KEEP_ARCHIVE = "Stop deleting, and remove nothing from the archive.";

    /** Worst first. */
    public enum Level {
        ALARM,
        WARNING,
        NOTE;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record Rule(Level level, String finding, String action, Predicate<ShardStatus> applies) {}

    private static final List<Rule> RULES = List.of(
            new Rule(
                    Level.ALARM,
                    "Released rows were not found in the archive",
                    "Their source may be gone. " + KEEP_ARCHIVE,
                    shard -> shard.lacksReleasedRows() && !shard.owesRemainder()),
            new Rule(
                    Level.ALARM,
                    "The archive does not hold exactly the rows that are owed since an erase",
                    "Released rows may be missing, or lost ones may be back. " + KEEP_ARCHIVE,
                    shard -> shard.lacksReleasedRows() && shard.owesRemainder()),
            new Rule(
                    Level.ALARM,
                    "An alarm stands",
                    "Stop deleting the source, even by a saved list or script.",
                    shard -> shard.alarms() != null && !shard.lacksReleasedRows()),
            new Rule(
                    Level.ALARM,
                    "Misplaced source rows have no equal copy in the archive",
                    "Keep them.",
                    shard -> listedKeys(shard).stream().anyMatch(Offender::mayBeOnlyCopy)),
            new Rule(
                    Level.WARNING,
                    "MISMATCH after a release, and not VERIFIED since",
                    KEEP_ARCHIVE,
                    shard -> differsSinceRelease(shard) && !shard.lacksReleasedRows()),
            new Rule(
                    Level.WARNING,
                    "Source files came after the release",
                    "Keep them until a release prints them.",
                    shard -> shard.releases() != null && shard.released() == null),
            new Rule(
                    Level.WARNING,
                    "The source has rows outside the range",
                    "The files that hold them must stay.",
                    shard -> Objects.requireNonNullElse(shard.sourceRowsOutside(), 0L) > 0));

    /** All advice on these shards. {@code inDoubt} says that an archive file could not be read again. */
    static List<Advice> of(List<ShardStatus> shards, boolean inDoubt) {
        Predicate<ShardStatus> passes = shard -> !inDoubt
                && shard.verdict() == Verdict.VERIFIED
                && shard.code() == null
                && shard.released() != null
                && shard.alarms() == null
                && !shard.lacksReleasedRows();
        List<Rule> rules = new ArrayList<>(RULES);
        rules.add(new Rule(
                Level.WARNING,
                "An archive file could not be read again",
                "Delete nothing until verify has read the archive again.",
                shard -> inDoubt && shard.verdict() == Verdict.VERIFIED));
        shards.stream()
                .flatMap(shard -> warningsOf(shard).stream())
                .distinct()
                .forEach(warning -> rules.add(new Rule(
                        Level.WARNING,
                        warning.headline(),
                        warning.action(),
                        shard -> warningsOf(shard).contains(warning))));
        rules.add(new Rule(Level.NOTE, "Released", "Delete only the source files that release prints.", passes));
        rules.add(new Rule(Level.NOTE, "Not cleared", "Delete nothing until release has passed.", passes.negate()));
        List<Advice> all = new ArrayList<>();
        for (Rule rule : rules) {
            List<Integer> concerned =
                    shards.stream().filter(rule.applies).map(ShardStatus::shard).toList();
            if (!concerned.isEmpty()) {
                all.add(new Advice(rule.level, rule.finding, rule.action, concerned, null));
            }
        }
        shards.forEach(shard -> all.addAll(onKeys(shard)));
        return List.copyOf(all);
    }

    /** What is known of a misplaced key's copy in the archive, and whether to keep the row; empty for other keys. */
    public static String onKey(Offender offender) {
        if (offender.misplacedIn() == Offender.Sides.ARCHIVE) {
            return "in another archive folder than its columns say";
        }
        return switch (offender.archiveCopy()) {
            case null -> offender.mayBeOnlyCopy() ? "no copy in the archive is known: keep this row" : "";
            case EQUAL -> "the archive has an equal copy";
            case DIFFERENT -> "the archive's copy is different: keep this row";
            case ABSENT -> "absent from the archive: keep this row";
        };
    }

    private static List<Advice> onKeys(ShardStatus shard) {
        List<Offender> keys = listedKeys(shard);
        record Note(Level level, String text) {}
        List<Advice> advice = new ArrayList<>();
        IntStream.range(0, keys.size())
                .boxed()
                .collect(groupingBy(
                        at -> new Note(keys.get(at).mayBeOnlyCopy() ? Level.ALARM : Level.NOTE, onKey(keys.get(at))),
                        LinkedHashMap::new,
                        Collectors.toUnmodifiableList()))
                .forEach((note, positions) -> {
                    if (!note.text.isEmpty()) {
                        advice.add(new Advice(note.level, note.text, null, List.of(shard.shard()), positions));
                    }
                });
        return advice;
    }

    /** A voided list counts for nothing, since what voided it may have made a repair by it unsafe. */
    private static List<Offender> listedKeys(ShardStatus shard) {
        return shard.verdict() == Verdict.MISMATCH && shard.offenders() != null ? shard.offenders() : List.of();
    }

    private static List<ReadWarning> warningsOf(ShardStatus shard) {
        return Objects.requireNonNullElse(shard.warnings(), List.of());
    }

    private static boolean differsSinceRelease(ShardStatus shard) {
        return shard.mismatchedSinceRelease() != null
                || (shard.releases() != null && shard.verdict() == Verdict.MISMATCH);
    }
}
