package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive loses released rows before their script has run. */
class LossBesideTableTest extends OnNotes {

    @ParameterizedTest
    @ValueSource(strings = {"", "path: 'source/shard={shard}/'"})
    void theLossIsAcceptedOnlyOnceTheTableIsEmpty(String export) throws Exception {
        addRows("second", "generate_series(1, 5, 2)");
        Files.writeString(
                jobFile, """
                name: notes
                columns: {id: int, body: string}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {database: '%s', table: notes, %s}
                archive: {path: archive/}
                """.formatted(url("postgres", "127.0.0.1", "?sslrootcert=" + server.certificate()), export));
        certify();
        release(0, "--sql", "delete");
        Files.delete(root.resolve("source/shard=0/first.parquet"));
        Files.delete(root.resolve("source/shard=0/second.parquet"));
        Files.delete(root.resolve("archive/second.parquet"));
        Object[] accept = {"erase", jobFile, "--reason", "lost", "--gone", "--shards", 0, "--json"};

        assertThat(run("audit", jobFile, "--json").expect(1).out()).contains("stop deleting the source");
        assertThat(run(accept).expect(1).json().path("code").asString()).isEqualTo("released-rows-at-risk");

        runScript(0);
        run(accept).expect(0);
        run("audit", jobFile).expect(0);
    }
}
