package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.Row;
import shardproof.control.Site;

/** The gate keeps each shard's rows by tenant, so the very first audit can name who has lost some. */
class FirstDayLossTest extends OnErasures {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstAuditNamesTheTenant(boolean live) throws Exception {
        site.write("job.yaml", live ? Site.JOB.replace("source:", "  live: true\nsource:") : Site.JOB);
        site.verify();
        // The second scan inherits the tenants of all other files.
        site.write(Site.archive(0), Row.all(0).reversed());
        site.verify();
        site.takeReads();
        site.close();
        assertThat(site.release(0, null).refusal()).isNull();
        assertThat(site.takeReads()).noneMatch(path -> path.startsWith("archive/"));

        site.write(Site.archive(3), Row.all(3).subList(0, 2));

        assertThat(damaged()).containsExactly("3 3 2");
    }

    @Test
    void aFileWithTooManyTenantsGetsItsTallyFromAnAudit() throws Exception {
        List<Row> mixed =
                IntStream.range(6, 17_000).mapToObj(tenant -> Row.of(tenant, 1)).toList();
        site.write("job.yaml", Site.JOB.replace("workspace={workspace}/", ""));
        site.write("archive/mixed.parquet", mixed);
        for (int shard = 0; shard < Site.SHARDS; shard++) {
            int own = shard;
            site.write(
                    "source/shard=" + shard + "/mixed.parquet",
                    mixed.stream()
                            .filter(row -> row.workspace() % Site.SHARDS == own)
                            .toList());
        }
        releaseAll();
        assertThat(site.tallies()).isEmpty();
        passes();

        site.write("archive/mixed.parquet", mixed.subList(1, mixed.size()));

        assertThat(damaged()).containsExactly("6 1 0");
    }
}
