package shardproof.rules;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;

/**
 * The words by which an operator settles a doubt that no file can. Only a refusal tells one, so nobody writes it by chance.
 * It goes into a source's snapshot label, which the certificate records.
 */
public final class Marks {
    /** No usual spelling of a date or a time has this many, so a snapshot's own name is not taken for a mark. */
    private static final int DIGITS = 11;

    private static final Pattern ANY =
            Pattern.compile("[ ,;]*\\b(trial|folders|uncompared)-[0-9a-f]{" + DIGITS + "}\\b[ ,;]*");

    private Marks() {}

    /** Says that these very sources were only a trial. */
    static String trial(Clearance earlier) {
        return mark(
                "trial",
                earlier.sources().stream().map(Clearance.Source::manifest).toList());
    }

    /** Says that the folders which a job does not read hold no column. It lapses if the job gets other columns. */
    static String folders(Job job) {
        return mark("folders", List.of(job.name(), Column.names(job.columns())));
    }

    /** Says that what a job leaves uncompared was no archive's column. */
    static String uncompared(Job job, SideSettings source) {
        return mark("uncompared", List.of(job.name(), Column.names(job.columns()), source.uncompared()));
    }

    static boolean isIn(Job job, String mark) {
        return job.sources().stream()
                .anyMatch(export -> String.valueOf(export.snapshot()).contains(mark));
    }

    /** The end of a refusal's advice. */
    static String advice(String mark) {
        return "add the word " + mark
                + " to this job's source.snapshot (or to the shard's own snapshot, if it has one in"
                + " source.shards), and verify again";
    }

    /** Whether a label names another snapshot than one that was {@code released}. A mark is no part of the name. */
    public static boolean namesAnother(@Nullable String label, @Nullable String released) {
        String name = name(label);
        return !name.isEmpty() && !name.equals(name(released));
    }

    private static String name(@Nullable String label) {
        return label == null ? "" : ANY.matcher(label).replaceAll(" ").strip();
    }

    private static String mark(String kind, List<?> subject) {
        return kind + "-" + Json.sha256(subject).substring(0, DIGITS);
    }
}
