package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.oracle.DuckDb;
import tools.jackson.databind.JsonNode;

/** Erases from a generated set, all of whose shards are released, and lets DuckDB carry that out. */
class EraseCommandTest {
    @TempDir
    Path root;

    private Site site;

    @BeforeEach
    void release() {
        site = Site.clean(root);
        site.onJob("verify", "--shards", "0-3", "--release").expect(0);
    }

    @Test
    void aDateBoundsATimestampAtItsMidnight() {
        assertThat(erase("--before", "created_at=2100-01-01", "--dry-run")
                        .expect(0)
                        .json()
                        .required("rows")
                        .asLong())
                .isPositive()
                .isEqualTo(erase("--before", "created_at=2100-01-01T00:00:00Z", "--dry-run")
                        .expect(0)
                        .json()
                        .required("rows")
                        .asLong());
    }

    @Test
    void anErasureLeavesASignedRecordThatNamesNoTenant() throws Exception {
        String tenant = query("SELECT min(workspace) FROM archive");
        Path match = Files.writeString(root.resolve("left.csv"), "\ufeffWorkspace_ID;\r\n" + tenant + ";\r\n;\r\n");
        Path out = root.resolve("acts");

        JsonNode planned =
                erase("--match", match, "--dry-run", "--out", out).expect(0).json();
        assertThat(out).doesNotExist();
        assertThat(audit(0).required("erasures")).isEmpty();
        JsonNode act = erase("--match", match, "--out", out).expect(0).json();

        assertThat(act.required("rows").asString())
                .isEqualTo(query("SELECT count(*) FROM archive WHERE workspace = " + tenant))
                .isEqualTo(planned.required("rows").asString());
        assertThat(act.propertyNames())
                .containsExactly("id", "job", "by", "at", "act", "reason", "obligations", "columns", "rows", "jobs");
        JsonNode open = audit(0).required("erasures").required(0);
        assertThat(List.of(open.required("id"), open.required("rowsLeft")))
                .containsExactly(act.required("id"), act.required("rows"));
        assertThat(site.onJob("history").expect(0).out()).contains("ERASED");
        Path key = Files.writeString(
                root.resolve("key.pem"), site.run("public-key").expect(0).out());
        Result.run("inspect-evidence", out, "--key", key).expect(0);
        site.run("retire", "--id", act.required("id").asString(), "--kept-until", "2034-01-01", "--reason", "no")
                .expect(2);
        site.run("withdraw", "--id", act.required("id").asString(), "--reason", "a mistake")
                .expect(0);
        assertThat(audit(0).required("erasures")).isEmpty();
    }

    @Test
    void whatAQueryEngineDeletesAndRedactsIsWhatWasAnnounced() throws Exception {
        String author = query("SELECT mode(author_id) FROM archive");
        String day = query("SELECT strftime(median(created_at::TIMESTAMP), '%Y-%m-%dT%H:%M:%SZ') FROM archive");
        Path match = Files.writeString(root.resolve("author.csv"), "author_id\n" + author + "\n");

        erase("--before", "created_at=" + day).expect(0);
        erase("--match", match, "--set", "title", "--set", "payload=a=b").expect(0);
        for (Path file : Site.dataFiles(site.data().resolve("archive"))) {
            String redacted =
                    "if(author_id = %1$s, NULL, title) AS title, if(author_id = %1$s, 'a=b', payload) AS payload"
                            .formatted(author);
            Path copy = root.resolve("copy.parquet");
            try (var duck = new DuckDb(1)) {
                duck.execute(
                        "COPY (SELECT * REPLACE (%s) FROM read_parquet('%s', hive_partitioning = false) WHERE created_at >= '%s') TO '%s'"
                                .formatted(redacted, file, day, copy));
            }
            Files.move(copy, file, StandardCopyOption.REPLACE_EXISTING);
        }

        assertThat(audit(0).required("erasures")).isEmpty();
    }

    @Test
    void aFailedAuditNamesTheTenantThatGoneThenAccepts() throws Exception {
        audit(0);
        Files.delete(Site.dataFiles(site.data().resolve("archive")).getFirst());

        List<JsonNode> damaged = audit(1).findValues("damaged").stream()
                .flatMap(JsonNode::valueStream)
                .toList();
        assertThat(damaged).hasSize(1);
        String tenant = damaged.getFirst().required("value").stringValue();
        assertThat(site.onJob("audit").expect(1).out()).contains("workspace_id " + tenant);
        Path match = Files.writeString(root.resolve("lost.csv"), "workspace_id\n" + tenant);
        assertThat(erase("--match", match).expect(1).json().required("code").asString())
                .isEqualTo("released-rows-differ");

        erase("--gone", "--match", match).expect(0);

        audit(0);
    }

    @Test
    void aWrongCallRecordsNothing() throws IOException {
        Path authors = Files.writeString(root.resolve("authors.csv"), "author_id\n1\n");
        for (String call : List.of(
                "--dry-run",
                "--gone",
                "--shards 0",
                "--set title",
                "--before created_at",
                "--before title=a",
                "--before revision=soon",
                "--before nothing=1",
                "--before revision=1 --set revision",
                "--before revision=1 --set author_id=x",
                "--before revision=1 --set title --set title=x",
                "--before revision=1 --gone",
                "--gone --shards 0 --set title",
                "--gone --match " + authors,
                "--match " + root.resolve("absent.csv"))) {
            erase(Splitter.on(' ').splitToList(call).toArray()).expect(2);
        }
        for (String lines : List.of(
                "",
                "7\n",
                "author_id\n",
                "author_id,autor\n1,2\n",
                "author_id,revision\n,2\n",
                "author_id\n1.2E+17\n")) {
            erase("--match", Files.writeString(authors, lines)).expect(2);
        }

        assertThat(site.onJob("history").expect(0).out()).doesNotContain("ERASED");
    }

    private Result erase(Object... options) {
        return site.onJob(
                "erase", ObjectArrays.concat(options, new Object[] {"--reason", "a request", "--json"}, Object.class));
    }

    private JsonNode audit(int exitCode) {
        return site.onJob("audit", "--json").expect(exitCode).json();
    }

    private String query(String sql) throws SQLException {
        try (var duck = new DuckDb(1)) {
            duck.execute("CREATE VIEW archive AS FROM read_parquet(%s, union_by_name = true)"
                    .formatted(DuckDb.quote(site.data() + "/archive/**/*.parquet")));
            return duck.query(sql).getFirst().getFirst();
        }
    }
}
