package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The list of a closed erasure belongs to the archive, so every job that reads those files knows its rows. */
class ArchiveListsTest extends OnCsvArchive {
    private static final String COLUMNS = "ws:int id:int year:int body:string";
    private static final String DIFFER = "released-rows-differ";
    private static final String OF_2024 = "1,2,2024,c 3,2,2024,d";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobWithoutACertificateRefusesTheErasedRowsUntilItAcceptsThem(boolean verifiedBefore) throws IOException {
        Path old = released();
        Path next = year(2024);
        if (verifiedBefore) {
            export(next, OF_2024);
            run("verify", next).expect(0);
        }
        eraseTenant(old);
        export(next, "1,2,2024,c");
        assertThat(outcome(next)).isEqualTo("VERIFIED");

        put("arc/again.csv", "3,2,2024,d 3,1,2023,b");
        export(next, OF_2024);
        assertThat(outcome(next)).isEqualTo(DIFFER);
        accept(next);
        release(next, OF_2024).expect(0);
        run("audit", next).expect(0);

        export(old, "3,1,2023,b");
        assertThat(outcome(old)).isEqualTo(DIFFER);
    }

    @Test
    void soDoesItsGateIfTheVerdictIsOlderThanTheErasure() throws IOException {
        Path old = released();
        Path next = year(2024);
        export(next, OF_2024);
        run("verify", next).expect(0);
        erase(old, "ws 3").expect(0);
        Files.move(root.resolve("arc/three"), root.resolve("aside"));
        assertThat(openAfterAudit(old)).isZero();
        Files.move(root.resolve("aside"), root.resolve("arc/three"));

        Result gate = run("certificate", next, "--shards", 0, "--out", root.resolve("out"))
                .expect(1);
        assertThat(gate.out() + gate.err()).contains(DIFFER);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aListFollowsItsArchiveThroughMigrations(int migrations) throws IOException {
        eraseTenant(released());
        Path move = root;
        String from = "arc";
        for (int each = 1; each <= migrations; each++) {
            move = job("m" + each, COLUMNS, "ws, id", "new" + each + "/", "");
            write("m" + each + "-rows.csv", "shard,rows\n0,2\n");
            Files.writeString(move, Files.readString(move).replace("path: m" + each + "/", "path: " + from + "/"));
            put("new" + each + "/one.csv", "1,1,2023,a 1,2,2024,c");
            run("verify", move, "--release", "--shards", 0).expect(0);
            delete(from + "/one.csv");
            from = "new" + each;
        }
        String source = migrations == 1 ? "arc" : "new1";
        write("m" + migrations + "-rows.csv", "shard,rows\n0,1\n");

        put(source + "/late.csv", "3,1,2023,b");
        put(from + "/late.csv", "3,1,2023,b");
        assertThat(outcome(move)).isEqualTo(DIFFER);
        put(source + "/late.csv", "3,7,2023,b");
        put(from + "/late.csv", "3,7,2023,b");
        assertThat(outcome(move)).isEqualTo("VERIFIED");
    }

    @Test
    void anAcceptanceHoldsForItsJobOnly() throws IOException {
        Path first = job("a", COLUMNS, "ws, id", "arc/", "");
        put("arc/one.csv", "1,1,2023,a");
        put("arc/three/a.csv", "3,1,2023,b");
        release(first, "1,1,2023,a 3,1,2023,b").expect(0);
        eraseTenant(first);
        Path later = job("b", COLUMNS, "ws, id", "arc/", "");
        release(later, "1,1,2023,a").expect(0);
        put("arc/again.csv", "3,1,2023,b");
        accept(later);

        run("audit", later).expect(0);
        export(first, "3,1,2023,b");
        assertThat(outcome(first)).isEqualTo(DIFFER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"posts", "notes"})
    void aMigrationIsHeldAgainstTheListsOfItsOwnTable(String table) throws IOException {
        Path posts = job("posts", COLUMNS, "ws, id", "lake/{*}/table=posts/", "");
        put("lake/a/table=posts/one.csv", "1,1,2023,a");
        put("lake/a/table=posts/three.csv", "3,1,2023,b");
        release(posts, "1,1,2023,a 3,1,2023,b").expect(0);
        erase(posts, "ws 3").expect(0);
        delete("lake/a/table=posts/three.csv");
        assertThat(openAfterAudit(posts)).isZero();
        String kept = table.equals("posts") ? "1,1,2023,a" : "1,1,2023,note";
        put("lake/a/table=%s/one.csv".formatted(table), kept);
        put("lake/a/table=%s/three.csv".formatted(table), "3,1,2023,b");
        Path move = job("move", COLUMNS, "ws, id", "new/", "");
        write("move-rows.csv", "shard,rows\n0,2\n");
        Files.writeString(move, Files.readString(move).replace("path: move/", "path: 'lake/{*}/table=" + table + "/'"));
        put("new/all.csv", kept + " 3,1,2023,b");

        if (table.equals("posts")) {
            run("verify", move, "--release", "--shards", 0).expect(1);
            accept(move);
        }
        run("verify", move, "--release", "--shards", 0).expect(0);
        run("audit", move).expect(0);
    }

    @Test
    void aForgottenJobLendsItsListOnlyToItsOwnArchive() throws IOException {
        Path posts = released();
        eraseTenant(posts);
        Path notes = job("notes", COLUMNS, "ws, id", "notes-archive/", "");
        put("notes-archive/a.csv", "3,1,2023,b");
        release(notes, "3,1,2023,b").expect(0);
        for (String name : List.of("y2023", "notes")) {
            run("retire", root.resolve(name + ".yaml"), "--shards", 0, "--reason", "done")
                    .expect(0);
            run("forget", root.resolve(name + ".yaml")).expect(0);
        }

        Path again = job("again", COLUMNS, "ws, id", "notes-archive/", "");
        export(again, "3,1,2023,b");
        assertThat(outcome(again)).isEqualTo("VERIFIED");
        put("arc/three/a.csv", "3,1,2023,b");
        Path back = job("back", COLUMNS, "ws, id", "arc/", "");
        export(back, "1,1,2023,a 1,2,2024,c 3,1,2023,b");
        assertThat(outcome(back)).isEqualTo(DIFFER);
    }

    @Test
    void aCopyStillOwesTheRows() throws IOException {
        Path old = released();
        Path copy = job("copy", COLUMNS, "ws, id", "copied/", "");
        put("copied/all.csv", "1,1,2023,a 3,1,2023,b");
        release(copy, "1,1,2023,a 3,1,2023,b").expect(0);
        eraseTenant(old);

        put("copied/late.csv", "3,2,2024,d");
        release(copy, "3,2,2024,d").expect(0);
        run("audit", "--all").expect(0);
    }

    @Test
    void anAuditAsksTheListsEvenIfTheShardHasJustItsOwedRows() throws IOException {
        Path old = released();
        Path next = year(2024);
        release(next, "1,2,2024,c 3,2,2024,d").expect(0);
        erase(old, "id 1").expect(0);
        put("arc/late.csv", "3,1,2024,b");
        release(next, "3,1,2024,b").expect(0);
        put("arc/one.csv", "1,2,2024,c");
        put("arc/three/a.csv", "3,2,2024,d");
        run("audit", "--all");
        assertThat(openAfterAudit(old)).isZero();

        run("audit", next).expect(1);
        accept(next);
        run("audit", "--all").expect(0);
    }

    /** The job of 2023 in an archive that also has the rows of 2024. */
    private Path released() throws IOException {
        Path old = year(2023);
        put("arc/one.csv", "1,1,2023,a 1,2,2024,c");
        put("arc/three/a.csv", "3,1,2023,b 3,2,2024,d");
        release(old, "1,1,2023,a 3,1,2023,b").expect(0);
        return old;
    }

    private void eraseTenant(Path job) throws IOException {
        erase(job, "ws 3").expect(0);
        delete("arc/three/a.csv");
        assertThat(openAfterAudit(job)).isZero();
    }

    private Path year(int year) throws IOException {
        return job(
                "y" + year,
                COLUMNS,
                "ws, id",
                "arc/",
                "range: {column: year, from: %d, before: %d}".formatted(year, year + 1));
    }
}
