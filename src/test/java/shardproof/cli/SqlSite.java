package shardproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Stream;
import shardproof.oracle.DuckDb;
import tools.jackson.databind.JsonNode;

/** A job of one shard with the key {@code id}, whose files DuckDB writes from queries. */
record SqlSite(Path root) {
    Path write(String path, String query) throws IOException, SQLException {
        Path file = root.resolve(path);
        Files.createDirectories(file.getParent());
        try (DuckDb duck = DuckDb.shared()) {
            duck.execute("COPY (%s) TO %s (FORMAT parquet)".formatted(query, DuckDb.quote(file)));
        }
        return file;
    }

    Path job() {
        return root.resolve("job.yaml");
    }

    /** With the source in {@code src/shard=0/} and the archive in {@code arc/}. */
    void describe(String columns) throws IOException {
        describe(columns, "path: 'src/shard={shard}/'", "path: arc/", "");
    }

    void describe(String columns, String source, String archive, String more) throws IOException {
        Files.writeString(job(), """
                name: j
                columns: {id: int, %s}
                key: [id]
                shards: {count: 1, column: id, rule: modulo}
                source: {%s}
                archive: {%s}
                %s
                """.formatted(columns, source, archive, more));
    }

    Result init() {
        return Result.run("init", root.resolve("src"), root.resolve("arc"), "--out", job());
    }

    /** Runs {@code ARGUMENTS --state DIR}. */
    Result run(Object... arguments) {
        return Result.run(Stream.concat(Stream.of(arguments), Stream.of("--state", root.resolve("state")))
                .toArray());
    }

    /** The shard's status after a run. */
    JsonNode verify() {
        return run("verify", job(), "--json").json().path("shards").path(0);
    }

    /** The verdict after a run, or the code if the shard is refused. */
    String outcome() {
        JsonNode shard = verify();
        String verdict = shard.path("verdict").asString();
        return verdict.equals("REFUSED") ? shard.path("code").asString() : verdict;
    }
}
