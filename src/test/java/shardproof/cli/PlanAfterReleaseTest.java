package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first of two waves is released. */
class PlanAfterReleaseTest {
    private SqlSite site;

    @BeforeEach
    void releaseTheFirstWave(@TempDir Path temporary) throws IOException, SQLException {
        site = new SqlSite(temporary.toRealPath());
        for (int id = 0; id < 4; id++) {
            site.write("wave-%d/%d.parquet".formatted(id % 2, id), "SELECT " + id + " AS id");
        }
        site.write("arc/a.parquet", "FROM range(4) t(id)");
        Files.writeString(site.job(), """
                name: j
                columns: {id: int}
                key: [id]
                shards: {count: 2, column: id, rule: modulo}
                source:
                  shards:
                    0: {path: wave-0/, rows: 2}
                    1: {path: wave-1/, rows: 2}
                archive: {path: arc/}
                """);
        site.run("verify", site.job(), "--shard", 0, "--release").expect(0);
    }

    @Test
    void planAgreesWithVerifyAtEachStepOfTheDeletion() throws IOException {
        site.run("plan", site.job()).expect(0);
        delete("wave-0/0.parquet");
        site.run("plan", site.job()).expect(0);
        delete("wave-0/2.parquet");
        assertThat(site.run("plan", site.job()).expect(0).out()).contains("Released and deleted: shards 0.");
        site.run("verify", site.job()).expect(0);
    }

    @Test
    void anUnreleasedSourceMustStillBeWhole() throws IOException {
        delete("wave-0/0.parquet", "wave-0/2.parquet", "wave-1/1.parquet");
        assertThat(site.run("plan", site.job()).expect(3).out()).contains("holds 1 rows, but source.rows gives 2");
        delete("wave-1/3.parquet");
        assertThat(site.run("plan", site.job()).expect(3).out()).contains("No data file for shards 1;");
    }

    @Test
    void withoutTheLedgerItSaysWhatItCannotKnow() throws IOException {
        assertThat(Result.run("plan", site.job()).expect(0).out()).doesNotContain("--state");
        delete("wave-0/0.parquet", "wave-0/2.parquet");
        assertThat(Result.run("plan", site.job()).expect(3).out()).contains("give --state or --server");
    }

    private void delete(String... paths) throws IOException {
        for (String path : paths) {
            Files.delete(site.root().resolve(path));
        }
    }
}
