package shardproof.rules;

import com.google.common.collect.Maps;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.scan.RowScanner;

/** Hashes of the parts of a job that each thing depends on. An edit elsewhere, such as a new wave, changes none. */
public final class Bindings {
    private Bindings() {}

    /** What a shard's certificate is about. A job without optional settings has the hash that 0.1.0 gave it. */
    public static String ofShard(Job job, int shard) {
        String table = job.keysRepeat() ? Json.sha256(ofPlacing(job), "unique: false") : ofPlacing(job);
        String plain = Json.sha256(job.name(), table, job.sources().get(shard).withoutDatabase(), job.archivePath());
        List<?> settings = settings(job);
        return settings.equals(settings(List.of(), null, false, null, SideSettings.NONE))
                ? plain
                : Json.sha256(plain, settings);
    }

    /** Whether two job files say the same of a shard. */
    public static boolean agree(Job left, Job right, int shard) {
        return agreeButForPlacing(left, right, shard) && Placing.of(left).equals(Placing.of(right));
    }

    static boolean agreeButForPlacing(Job left, Job right, int shard) {
        return agree(left, right, shard, UnaryOperator.identity());
    }

    /** The same, whatever the two assume of their stores. */
    static boolean agreeButForPlacingAndAssumptions(Job left, Job right, int shard) {
        return agree(left, right, shard, side -> side.withAssume(List.of()));
    }

    private static boolean agree(Job left, Job right, int shard, UnaryOperator<SideSettings> compared) {
        return shard < Math.min(left.shardCount(), right.shardCount())
                && partsButPlacing(left, shard, compared).equals(partsButPlacing(right, shard, compared));
    }

    /** What decides a row's cell. */
    public static String ofPlacing(Job job) {
        String plain = Json.sha256(
                job.columns(), job.key(), job.shardColumn(), String.valueOf(job.mapSha256()), job.shardCount());
        return job.shardScheme().equals(ShardScheme.PLAIN) ? plain : Json.sha256(plain, job.shardScheme());
    }

    /** What decides a row's hash, besides the hash key. Buckets do not, so a later layout can still audit a release. */
    public static String ofEncoding(Job job) {
        return ofEncoding(job.columns(), job.key());
    }

    public static String ofEncoding(List<Column> columns, List<String> key) {
        return Json.sha256(columns, key, Maps.filterKeys(RowScanner.ALGORITHMS, name -> !name.equals("buckets")));
    }

    private static List<?> partsButPlacing(Job job, int shard, UnaryOperator<SideSettings> compared) {
        Job.Source source = job.sources().get(shard);
        return List.of(
                job.name(),
                job.columns(),
                job.key(),
                job.keysRepeat(),
                new Job.Source(source.path(), source.snapshot(), source.rows(), compared.apply(source.settings())),
                job.archivePath(),
                settings(
                        job.optional(),
                        job.range(),
                        job.live(),
                        job.keptUntil(),
                        compared.apply(job.archiveSettings())));
    }

    private static List<?> settings(Job job) {
        return settings(job.optional(), job.range(), job.live(), job.keptUntil(), job.archiveSettings());
    }

    private static List<?> settings(
            List<String> optional,
            Job.@Nullable Range range,
            boolean live,
            @Nullable LocalDate keptUntil,
            SideSettings archive) {
        return Arrays.asList(optional, range, live, keptUntil, archive);
    }
}
