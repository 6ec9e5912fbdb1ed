package shardproof.control.operator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.TemporaryFolder;
import shardproof.control.operator.RandomOperatorArchive.Form;
import shardproof.job.Job;
import shardproof.job.JobFile;

/**
 * One version of the job file for a {@link RandomOperatorArchive}.
 *
 * @param ranged whether the job has its part's month as its range
 * @param priority the default of that column, if the job has it
 * @param keptUntil a year, or {@link #FOR_GOOD}
 */
record RandomOperatorJobFile(
        String name,
        int part,
        boolean ranged,
        Form source,
        Form archive,
        @Nullable Long priority,
        int keptUntil) {
    static final int SHORTEST_LIFETIME = 2040;
    static final int FOR_GOOD = Integer.MAX_VALUE;

    private static final Map<RandomOperatorJobFile, Job> LOADED = new ConcurrentHashMap<>();

    RandomOperatorJobFile reading(Form other) {
        return new RandomOperatorJobFile(name, part, ranged, source, other, priority, keptUntil);
    }

    RandomOperatorJobFile withPriority(@Nullable Long other) {
        return new RandomOperatorJobFile(name, part, ranged, source, archive, other, keptUntil);
    }

    RandomOperatorJobFile withKeptUntil(int year) {
        return new RandomOperatorJobFile(name, part, ranged, source, archive, priority, year);
    }

    /** The job that releases this one's archive into another. */
    RandomOperatorJobFile migration(boolean millis, boolean renamed, String next) {
        var target = new Form("/data/" + next + "/", millis, renamed, null);
        return new RandomOperatorJobFile(next, part, ranged, archive, target, priority, keptUntil);
    }

    Job job() {
        return LOADED.computeIfAbsent(this, RandomOperatorJobFile::load);
    }

    private Job load() {
        String text = String.join(
                "\n",
                "name: " + name,
                "columns: {tenant: int, id: int, month: int, created: timestamp, text: string"
                        + (priority == null ? "}" : ", priority: int}\ndefaults: {priority: " + priority + "}"),
                "key: [tenant, id]",
                "shards: {count: 2, column: tenant, rule: modulo}",
                ranged ? "range: {column: month, from: %d, before: %d}".formatted(part, part + 1) : "",
                side("source", source, "p{shard}/"),
                side("archive", archive, ""),
                keptUntil == FOR_GOOD ? "" : "  keptUntil: " + keptUntil + "-01-01");
        try (var folder = TemporaryFolder.create(_ -> {})) {
            return JobFile.load(Files.writeString(folder.path().resolve("job.yaml"), text))
                    .job();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String side(String side, Form form, String below) {
        return "%s:\n  path: %s\n  units: {created: %s}%s"
                .formatted(
                        side,
                        form.folder() + below,
                        form.millis() ? "millis" : "micros",
                        form.renamed() ? "\n  names: {tenant: customer, created: made}" : "");
    }
}
