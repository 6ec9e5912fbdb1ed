package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one job has listed or released excuses no loss of another job's rows. */
class OtherJobsListsTest {
    @TempDir
    Path root;

    private SqlSite site;

    @BeforeEach
    void openSite() {
        site = new SqlSite(root);
    }

    /** The late row of b has the key of a row that is listed in a. The job {@code late} releases it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lake/{ws}/table=a/ | lake/{ws}/table=b/ | []   | []   | b
            lake/{ws}/table=a/ | lake/{ws}/table=b/ | []   | []   | c
            lake/{ws}/         | lake/_b/{ws}/      | [_b] | []   | b
            lake/              | lake/_b/           | [_b] | []   | b
            lake/_a/{ws}/      | lake/{ws}/         | []   | [_a] | c
            lake/a/{ws}/       | lake/b/{ws}/       | []   | []   | b
            """)
    void tablesInOneTopFolderKeepTheirOwnLists(String inA, String inB, String skipA, String skipB, String late)
            throws Exception {
        String fileA = inA.replace("{ws}", "1") + "part.parquet";
        String fileB = inB.replace("{ws}", "1") + "part.parquet";
        String lateFile = inB.replace("{ws}", "1") + "late.parquet";
        Path a = table("a", inA, skipA, 2);
        Path b = table("b", inB, skipB, 2);
        archive(fileA, 5, "(1, 'x'), (2, 'y')");
        archive(fileB, 15, "(3, 'x'), (4, 'y')");
        release(a, "ws,id,v,day\n1,1,x,5\n1,2,y,5\n");
        release(b, "ws,id,v,day\n1,3,x,15\n1,4,y,15\n");
        site.run("erase", a, "--jobs", "a,b", "--match", write("left.csv", "v\nx\n"), "--reason", "asked")
                .expect(0);

        archive(lateFile, 15, "(1, 'x')");
        Path owing = table(late, inB, skipB, 3);
        release(owing, "ws,id,v,day\n1,3,x,15\n1,4,y,15\n1,1,x,15\n");
        Path bundle = root.resolve("owing.zip");
        Path phrase = write("passphrase", "twelve characters or more");
        site.run("bundle", owing, "--out", bundle, "--passphrase-file", phrase).expect(0);
        Path key = write("key.pem", site.run("public-key").expect(0).out());
        Object[] auditOfBundle = {"audit", "--bundle", bundle, "--key", key, "--passphrase-file", phrase};
        Files.delete(root.resolve(lateFile));
        site.run("audit", owing).expect(1);
        Result.run(auditOfBundle).expect(1);

        archive(lateFile, 15, "(1, 'x')");
        archive(fileA, 5, "(2, 'y')");
        archive(fileB, 15, "(4, 'y')");
        Result.run(auditOfBundle).expect(0);
        site.run("audit", a).expect(0);
        site.run("audit", owing).expect(0);
    }

    @Test
    void soDoesALaterJobThatReadsAPartOfOne() throws Exception {
        Path a = table("a", "lake/{ws}/table=a/", "[]", 1);
        archive("lake/1/table=a/part.parquet", 5, "(1, 'x')");
        release(a, "ws,id,v,day\n1,1,x,5\n");
        archive("lake/1/table=b/month=1/part.parquet", 15, "(3, 'y')");
        release(table("b", "lake/{ws}/table=b/", "[]", 1), "ws,id,v,day\n1,3,y,15\n");
        site.run("erase", a, "--jobs", "a,b", "--match", write("left.csv", "v\nx\n"), "--reason", "asked")
                .expect(0);
        archive("lake/1/table=b/month=1/part.parquet", 15, "(3, 'y'), (1, 'x')");
        Path part = table("c", "lake/{ws}/table=b/month=1/", "[]", 2);
        release(part, "ws,id,v,day\n1,3,y,15\n1,1,x,15\n");

        archive("lake/1/table=b/month=1/part.parquet", 15, "(3, 'y')");
        site.run("audit", part).expect(1);
    }

    @Test
    void andSoDoesTheJobThatMigratesOneOfThem() throws Exception {
        Path a = table("a", "lake/{ws}/", "[_b]", 2);
        Path b = table("b", "lake/_b/{ws}/", "[]", 2);
        archive("lake/1/part.parquet", 5, "(1, 'x'), (2, 'y')");
        archive("lake/_b/1/part.parquet", 15, "(3, 'x'), (4, 'y')");
        release(a, "ws,id,v,day\n1,1,x,5\n1,2,y,5\n");
        release(b, "ws,id,v,day\n1,3,x,15\n1,4,y,15\n");
        site.run("erase", a, "--jobs", "a,b", "--match", write("left.csv", "v\nx\n"), "--reason", "asked")
                .expect(0);
        archive("lake/_b/1/late.parquet", 15, "(1, 'x')");
        release(table("b", "lake/_b/{ws}/", "[]", 3), "ws,id,v,day\n1,3,x,15\n1,4,y,15\n1,1,x,15\n");
        Path move = write("move.yaml", """
                name: move
                columns: {ws: int, id: int, v: string, day: int}
                key: [ws, id]
                shards: {count: 1, column: ws, rule: modulo}
                source: {path: lake/_b/}
                archive: {path: 'new/{ws}/'}
                """);
        archive("new/1/part.parquet", 15, "(1, 'x'), (3, 'x'), (4, 'y')");
        site.run("verify", move, "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("lake/_b/1/part.parquet"));
        Files.delete(root.resolve("lake/_b/1/late.parquet"));

        archive("new/1/part.parquet", 15, "(4, 'y')");
        site.run("audit", move).expect(1);
        archive("new/1/part.parquet", 15, "(1, 'x'), (4, 'y')");
        site.run("audit", move).expect(0);
    }

    @Test
    void anErasureIsRepeatedAfterAMigrationThatReordersItsFields() throws IOException {
        write("arc/a.csv", "1,7\n2,8\n");
        Path first = bare("first", "id: int, a: int");
        release(first, "1,7\n2,8\n");
        Path left = write("left.csv", "id\n1\n");
        site.run("erase", first, "--match", left, "--reason", "asked").expect(0);
        write("new/a.csv", "7,1\n8,2\n");
        Path move = write("move.yaml", """
                name: move
                columns: {id: int, a: int}
                key: [id]
                source: {path: arc/, format: csv, rows: 2, csv: {header: false}}
                archive: {path: new/, format: csv, csv: {header: false, fields: [a, id]}}
                """);
        site.run("verify", move, "--release", "--shards", 0).expect(0);
        Files.delete(root.resolve("arc/a.csv"));
        assertThat(site.run("audit", "--all").expect(0).out()).contains("Open erasures");

        site.run("erase", move, "--match", left, "--reason", "asked").expect(0);
        write("new/a.csv", "7,1\n");
        site.run("audit", move).expect(1);
        write("new/a.csv", "8,2\n");
        site.run("audit", "--all").expect(0);
    }

    @Test
    void aLaterJobThatSwapsTheKeysNameTakesNoOtherRowForAnErasedOne() throws IOException {
        write("arc/a.csv", "1,2\n2,1\n");
        Path first = bare("first", "id: int, a: int");
        Path twin = bare("twin", "a: int, id: int");
        release(first, "1,2\n2,1\n");
        site.run("erase", first, "--match", write("left.csv", "id\n1\n"), "--reason", "asked")
                .expect(0);
        release(twin, "1,2\n2,1\n");

        write("arc/a.csv", "1,2\n");
        site.run("audit", first).expect(1);
        site.run("audit", twin).expect(1);

        write("arc/a.csv", "1,2\n2,1\n");
        site.run("erase", twin, "--match", write("left.csv", "a\n1\n"), "--reason", "asked")
                .expect(0);
        write("arc/a.csv", "2,1\n");
        assertThat(site.run("audit", "--all").expect(0).out()).doesNotContain("rows left to erase: 1");
    }

    /** The second job has only verified the shard 1, whose source goes on the first job's release. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a: int         | b  | 3
            a: int, b: int | '' | 0
            """)
    void onlyAReleaseOfAllItsColumnsAnswersForASecondJobsShard(String columns, String uncompared, int exitCode)
            throws IOException {
        String job = """
                name: %s
                columns: {id: int, %s}
                key: [id]
                shards: {count: 2, column: id, rule: modulo}
                source: {path: 'src/{shard}/', format: csv, rows: counts.csv, uncompared: [%3$s]}
                archive: {path: arc/, format: csv, uncompared: [%3$s]}
                """;
        Path first = write("first.yaml", job.formatted("first", columns, uncompared));
        Path second = write("second.yaml", job.formatted("second", "a: int, b: int", ""));
        write("counts.csv", "shard,rows\n0,1\n1,1\n");
        write("src/0/a.csv", "id,a,b\n4,5,6\n");
        Path source = write("src/1/a.csv", "id,a,b\n1,2,3\n");
        write("arc/a.csv", "id,a,b\n4,5,6\n1,2,3\n");
        site.run("verify", second, "--release", "--shards", 0).expect(0);
        site.run("verify", first, "--release", "--shards", 1).expect(0);
        site.run("verify", second).expect(0);
        Files.delete(source);

        write("arc/a.csv", "id,a,b\n4,5,6\n1,2,\n");
        site.run("audit", second).expect(exitCode);
        assertThat(site.run("audit", "--all").exitCode()).isIn(1, 3);
    }

    private Path table(String name, String archive, String skip, int rows) throws IOException {
        return write(name + ".yaml", """
                name: %1$s
                columns: {ws: int, id: int, v: string, day: int}
                key: [ws, id]
                range: {column: day, %5$s: 10}
                shards: {count: 1, column: ws, rule: modulo}
                source: {path: %1$s/, format: csv, rows: %4$d}
                archive: {path: '%2$s', skip: %3$s}
                """.formatted(name, archive, skip, rows, name.equals("a") ? "before" : "from"));
    }

    private void archive(String file, int day, String rows) throws Exception {
        site.write(file, "SELECT 1 AS ws, *, %d AS day FROM (VALUES %s) AS t(id, v)".formatted(day, rows));
    }

    private Path bare(String name, String columns) throws IOException {
        return write(name + ".yaml", """
                name: %1$s
                columns: {%2$s}
                key: [id]
                source: {path: %1$s/, format: csv, rows: 2, csv: {header: false}}
                archive: {path: arc/, format: csv, csv: {header: false}}
                """.formatted(name, columns));
    }

    /** Exports these rows into the folder with the job's name, and deletes them after their release. */
    private void release(Path job, String rows) throws IOException {
        Path source = write(job.getFileName().toString().replace(".yaml", "/part.csv"), rows);
        site.run("verify", job, "--release", "--shards", 0).expect(0);
        Files.delete(source);
    }

    private Path write(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        return Files.writeString(root.resolve(path), text);
    }
}
