package shardproof.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Jobs of one shard over small CSV files. Rows are given as text, with a space between them. */
abstract class OnCsvArchive {
    @TempDir
    Path root;

    private String header = "";

    /** Its source is the folder with its name. {@code columns} are like {@code ws:int}, and the first is the shard column. */
    Path job(String name, String columns, String key, String archive, String more) throws IOException {
        header = columns.replaceAll(":\\w+", "").replace(' ', ',');
        return write(
                name + ".yaml", """
                name: %1$s
                columns: {%2$s}
                key: [%3$s]
                shards: {count: 1, column: ws, rule: modulo}
                source: {path: %1$s/, format: csv, rows: %1$s-rows.csv}
                archive: {path: '%4$s', format: csv}
                %5$s
                """.formatted(name, columns.replace(" ", ", ").replace(":", ": "), key, archive, more));
    }

    /** A file with the columns of the job that was described last. */
    Path put(String path, String rows) throws IOException {
        return write(path, header + "\n" + rows.replace(' ', '\n') + "\n");
    }

    Path export(Path job, String rows) throws IOException {
        String name = job.getFileName().toString().replace(".yaml", "");
        write(name + "-rows.csv", "shard,rows\n0," + rows.split(" ").length + "\n");
        return put(name + "/export.csv", rows);
    }

    /** Exports the rows, and deletes them if they are released. */
    Result release(Path job, String rows) throws IOException {
        Path source = export(job, rows);
        Result gate = run("verify", job, "--release", "--shards", 0);
        if (gate.exitCode() == 0) {
            Files.delete(source);
        }
        return gate;
    }

    Result erase(Path job, String match, Object... options) throws IOException {
        Path file = write("match.csv", match.replace(' ', '\n') + "\n");
        return run(Stream.concat(Stream.of("erase", job, "--match", file, "--reason", "asked"), Stream.of(options))
                .toArray());
    }

    void accept(Path job) {
        run("erase", job, "--gone", "--shards", 0, "--reason", "agreed").expect(0);
    }

    /** How many erasures an audit that passes leaves open. */
    int openAfterAudit(Path job) {
        run("audit", job).expect(0);
        return run("status", job, "--json").json().path("erasures").size();
    }

    /** The verdict of a new run, or the code of its refusal. */
    String outcome(Path job) {
        var shard = run("verify", job, "--json").json().path("shards").path(0);
        return shard.path(shard.path("verdict").asString().equals("REFUSED") ? "code" : "verdict")
                .asString();
    }

    void delete(String path) throws IOException {
        Files.delete(root.resolve(path));
    }

    Result run(Object... arguments) {
        return new SqlSite(root).run(arguments);
    }

    Path write(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        return Files.writeString(root.resolve(path), text);
    }
}
