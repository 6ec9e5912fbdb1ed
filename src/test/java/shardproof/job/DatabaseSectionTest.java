package shardproof.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.rules.Bindings;

class DatabaseSectionTest {

    @TempDir
    Path root;

    @Test
    void eachShardGetsItsOwnTableAndAWaveOverridesAnySetting() throws IOException {
        Job job = load(
                "database: postgresql://a%20b@db-{shard:02}/app?sslrootcert=ca.pem",
                "table: notes_{shard}",
                "shards: {1: {database: 'mysql://ann@old/app?sslmode=disable', connections: 8, rowsPerSecond: 50}}");

        SourceDatabase first = job.sources().getFirst().database();
        assertThat(first.address())
                .isEqualTo(new DatabaseUrl(
                        Engine.POSTGRESQL,
                        "a b",
                        "db-00",
                        5432,
                        "app",
                        DatabaseUrl.SslMode.VERIFY_FULL,
                        root + "/ca.pem"));
        assertThat(first).isEqualTo(new SourceDatabase(first.url(), "notes_0", 2, null));
        assertThat(job.sources().getLast().database())
                .isEqualTo(new SourceDatabase("mysql://ann@old:3306/app?sslmode=disable", "notes_1", 8, 50L));
        assertThat(Json.parse(Json.bytes(job), Job.class)).isEqualTo(job);
    }

    @Test
    void noVerdictDependsOnTheDatabase() throws IOException {
        Job with = load("database: mysql://ann@db/app{shard}", "table: notes");
        assertThat(Bindings.agree(with, load(), 0)).isTrue();
        assertThat(Bindings.ofShard(with, 0)).isEqualTo(Bindings.ofShard(load(), 0));
    }

    @Test
    void aTableIsTheSourceOnlyInAJobWithoutExportsOrWhereTheJobSaysSo() throws IOException {
        String tables = "database: mysql://ann@db/app{shard}\ntable: notes\n";
        assertThat(loadSource(tables).sources()).allMatch(Job.Source::readsDatabase);
        assertThat(loadSource(tables + "shards: {1: {connections: 1}}").sources())
                .allMatch(Job.Source::readsDatabase);

        var unexported = new Job.Source(null, null, null);
        for (String later : List.of("", ", 1: {database: 'mysql://ann@old/app'}")) {
            Job waves = loadSource(tables + "shards: {0: {path: source/}" + later + "}");
            assertThat(waves.sources().getFirst().database()).isNotNull();
            assertThat(waves.sources().getLast()).isEqualTo(unexported);
        }
        assertThat(loadSource(tables + "shards: {1: {direct: false}}").sources().getLast())
                .isEqualTo(unexported);

        Job mixed = loadSource(tables + "shards: {0: {path: source/}, 1: {direct: true}}");
        assertThat(mixed.sources().getFirst().readsDatabase()).isFalse();
        assertThat(mixed.sources().getLast())
                .isEqualTo(loadSource(tables).sources().getLast());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "database: postgresql://ann:s3cret@db{shard}/app|table: notes",
                "database: postgresql://ann@db{shard}/app?password=s3cret|table: notes",
                "database: host=db password=s3cret|table: notes",
                "database: postgresql://ann:s3cret: @db/app|table: notes",
                "database: postgresql://ann@db{shard}/app|table: notes|password: s3cret",
                "shards: {1: {path: 'postgresql://ann:s3cret@db/app'}}",
                "database: postgresql://ann@db{shard}/app",
                "table: notes",
                "direct: true",
                "database: postgresql://ann@db{shard}/app|table: notes|direct: true",
                "database: postgresql://ann@db/app|table: notes",
                "database: postgresql://ann@db{shard}/app|table: notes|connections: 0",
                "database: postgresql://ann@db{shard}/app|table: notes|rowsPerSecond: 0"
            })
    void aWrongSectionIsRefusedWithoutItsPassword(String lines) {
        assertThatThrownBy(() -> load(lines.split("\\|")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("job.yaml")
                .hasMessageNotContaining("s3cret");
    }

    private Job load(String... source) throws IOException {
        return loadSource("path: source/{shard}/\n" + String.join("\n", source));
    }

    private Job loadSource(String source) throws IOException {
        return JobFile.load(Files.writeString(root.resolve("job.yaml"), """
                        name: notes
                        columns: {id: int}
                        key: [id]
                        shards: {count: 2, column: id, rule: modulo}
                        archive: {path: archive/}
                        source:
                        """ + source.indent(2)))
                .job();
    }
}
