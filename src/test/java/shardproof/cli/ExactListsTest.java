package shardproof.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A list frees the rows that its erasure has read, and no row of another range, table or person. */
class ExactListsTest extends OnCsvArchive {
    private static final String YEARS = "ws:int id:int year:int body:string";
    private static final String DIFFER = "released-rows-differ";

    @Test
    void aListedKeyOfAnotherRangeStaysOwed() throws IOException {
        Path old = year(2023, YEARS);
        Path next = year(2024, YEARS);
        put("arc/old.csv", "1,1,2023,a 3,1,2023,b");
        put("arc/next.csv", "1,1,2024,c");
        release(old, "1,1,2023,a 3,1,2023,b").expect(0);
        release(next, "1,1,2024,c").expect(0);
        erase(old, "ws 3").expect(0);
        put("arc/late.csv", "3,1,2024,d");
        release(next, "3,1,2024,d").expect(0);
        run("audit", "--all").expect(0);

        delete("arc/late.csv");
        run("audit", next).expect(1);
    }

    @Test
    void aClosedListKnowsARowUnderAnotherDateAndAcceptsOnlyThat() throws IOException {
        Path job = job("j", YEARS, "ws, id", "arc/", "range: {column: year, before: 2030}");
        put("arc/a.csv", "1,1,2023,a 3,1,2023,b");
        release(job, "1,1,2023,a 3,1,2023,b").expect(0);
        erase(job, "ws 3").expect(0);
        put("arc/a.csv", "1,1,2023,a");
        assertThat(openAfterAudit(job)).isZero();

        put("arc/late.csv", "3,1,2024,b");
        export(job, "3,1,2024,b");
        assertThat(outcome(job)).isEqualTo(DIFFER);
        accept(job);
        release(job, "3,1,2024,b").expect(0);
        assertThat(openAfterAudit(job)).isZero();
    }

    @Test
    void aRedactionTakesNoRowOfAnotherRangeForItsOwn() throws IOException {
        String columns = "ws:int id:int year:int name:string town:string";
        Path old = year(2023, columns);
        Path next = year(2024, columns);
        put("arc/old.csv", "1,1,2023,Ann,Rome");
        put("arc/next.csv", "1,1,2024,,Rome");
        release(old, "1,1,2023,Ann,Rome").expect(0);
        release(next, "1,1,2024,,Rome").expect(0);
        erase(old, "name Ann", "--set", "name", "--set", "town").expect(0);

        put("arc/next.csv", "1,1,2024,,");
        run("audit", next).expect(1);
        put("arc/next.csv", "1,1,2024,,Rome");
        put("arc/old.csv", "1,1,2023,,");
        run("audit", "--all").expect(0);
        assertThat(openAfterAudit(next)).isZero();
    }

    @Test
    void aRedactionStaysOpenWhileOneListedValueRemains() throws IOException {
        Path job = job("j", "ws:int id:int title:string body:string", "ws, id", "arc/", "");
        put("arc/a.csv", "1,1,a,b");
        export(job, "1,1,a,b");
        run("verify", job).expect(0);
        run("certificate", job, "--shards", 0, "--out", root.resolve("out")).expect(0);
        put("arc/b.csv", "3,1,title,secret");
        erase(job, "ws 3", "--set", "title=removed", "--set", "body").expect(0);

        put("arc/b.csv", "3,1,[removed],secret");
        assertThat(openAfterAudit(job)).isOne();
        put("arc/b.csv", "3,1,removed,");
        assertThat(openAfterAudit(job)).isZero();
        put("arc/b.csv", "3,1,[removed],secret");
        run("audit", job).expect(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRedactionMovesNoRowOutOfARange(boolean laterJob) throws IOException {
        Path byId = job("a", YEARS, "ws, id", "arc/", "range: {column: id, before: 100}");
        Path byYear = year(2024, YEARS);
        put("arc/a.csv", "1,1,2023,a 3,1,2023,b");
        put("arc/b.csv", "1,101,2024,c 3,101,2024,d");
        release(byId, "1,1,2023,a 3,1,2023,b").expect(0);
        if (laterJob) {
            erase(byId, "ws 3", "--set", "year").expect(0);
        }
        release(byYear, "1,101,2024,c 3,101,2024,d").expect(0);
        if (!laterJob) {
            erase(byId, "ws 3", "--set", "year").expect(2);
            erase(byId, "ws 3", "--set", "body").expect(0);
        }

        put("arc/b.csv", "1,101,2024,c");
        run("audit", byYear).expect(1);
    }

    /** The third row mixes the names of the selected ones, or looks like one of them half redacted. */
    @ParameterizedTest
    @ValueSource(strings = {"1,Ann,Ray,free", "1,,Ray,free", "late"})
    void whereKeysRepeatARedactionTakesNoUnselectedRow(String third) throws IOException {
        Path job = job("j", "ws:int first:string last:string plan:string", "ws", "arc/", "unique: false");
        String selected = "1,Ann,Lee,free 1,Bob,Ray,free";
        String kept = third.equals("late") ? "1,Ann,Ray,free" : third;
        put("arc/a.csv", selected);
        if (third.equals("late")) {
            erase(verified(job, selected), "first,last Ann,Lee Bob,Ray", "--set", "first", "--set", "last")
                    .expect(0);
        }
        put("arc/b.csv", kept);
        release(job, selected + " " + kept).expect(0);
        if (!third.equals("late")) {
            erase(job, "first,last Ann,Lee Bob,Ray", "--set", "first", "--set", "last")
                    .expect(0);
        }

        put("arc/a.csv", "1,Ann,,free 1,Bob,,free");
        assertThat(openAfterAudit(job)).isOne();
        put("arc/b.csv", "1,,,free");
        run("audit", job).expect(1);
        put("arc/b.csv", kept);
        put("arc/a.csv", "1,,,free 1,,,free");
        assertThat(openAfterAudit(job)).isZero();
        assertThat(openAfterAudit(job)).isZero();
    }

    @Test
    void aRedactionWaitsForTheDeletionThatWouldTakeItsResult() throws IOException {
        Path job = job("j", "ws:int name:string plan:string", "ws", "arc/", "unique: false");
        put("arc/a.csv", "1,Bob,paid 1,Ann,free 1,removed,free");
        release(job, "1,Bob,paid 1,Ann,free 1,removed,free").expect(0);
        erase(job, "name removed").expect(0);

        assertThat(erase(job, "name Ann", "--set", "name=removed", "--json")
                        .expect(1)
                        .out())
                .contains("erasure-open");
        put("arc/a.csv", "1,Bob,paid 1,Ann,free");
        assertThat(openAfterAudit(job)).isZero();
        erase(job, "name Ann", "--set", "name=removed").expect(0);
        put("arc/a.csv", "1,Bob,paid 1,removed,free");
        assertThat(openAfterAudit(job)).isZero();
        assertThat(openAfterAudit(job)).isZero();

        put("arc/a.csv", "1,Bob,paid");
        run("audit", job).expect(1);
    }

    @Test
    void anAuditTellsIfAListHasTakenALaterTwinToo() throws IOException {
        Path job = job("j", "ws:int name:string", "ws", "arc/", "unique: false");
        put("arc/a.csv", "1,Ann 3,Bob");
        verified(job, "1,Ann 3,Bob");
        String id = erase(job, "ws 3", "--json").expect(0).json().path("id").asString();
        put("arc/late.csv", "3,Bob");
        release(job, "1,Ann 3,Bob 3,Bob").expect(0);
        assertThat(run("audit", job, "--json").expect(3).out()).contains("unaccounted");

        run("withdraw", "--id", id, "--reason", "again").expect(0);
        erase(job, "ws 3").expect(0);
        put("arc/a.csv", "1,Ann");
        delete("arc/late.csv");
        assertThat(openAfterAudit(job)).isZero();
        assertThat(openAfterAudit(job)).isZero();
    }

    @Test
    void anAuditThatReadsNothingCallsNoListLost() throws IOException {
        Path job = job("j", YEARS, "ws, id", "arc/", "");
        put("arc/a.csv", "1,1,2023,a 3,1,2023,b");
        release(job, "1,1,2023,a 3,1,2023,b").expect(0);
        erase(job, "ws 3").expect(0);
        Files.move(root.resolve("arc"), root.resolve("unmounted"));
        assertThat(run("audit", job).expect(3).out() + run("status", job).out()).doesNotContain("retire");

        Files.move(root.resolve("unmounted"), root.resolve("arc"));
        MoreFiles.deleteRecursively(root.resolve("state/work"));
        assertThat(run("audit", job).out()).contains("retire");
        assertThat(run("status", job).out()).contains("retire");
    }

    @Test
    void anErasureReadsAgainWhatTheScratchHasLost() throws IOException {
        Path other = job("other", YEARS, "ws, id", "elsewhere/", "");
        put("elsewhere/a.csv", "7,1,2023,a");
        release(other, "7,1,2023,a").expect(0);
        Path job = job("j", YEARS, "ws, id", "arc/", "");
        Files.writeString(job, Files.readString(job).replace("'arc/',", "'arc/', live: true,"));
        put("arc/a.csv", "1,1,2023,a 3,1,2023,b");
        release(job, "1,1,2023,a 3,1,2023,b").expect(0);
        MoreFiles.deleteRecursively(root.resolve("state/work/scratch"));
        run("verify", job).expect(0);

        assertThat(erase(job, "ws 3", "--json").expect(0).json().path("rows").asInt())
                .isOne();
    }

    @Test
    void aValueThatALaterRedactionHasWrittenIsNotBack() throws IOException {
        Path job = job("j", "ws:int id:int note:string", "ws, id", "arc/", "");
        put("arc/a.csv", "1,1,kept 3,1,secret 3,2,");
        release(job, "1,1,kept 3,1,secret 3,2,").expect(0);
        erase(job, "ws 3", "--set", "note=removed").expect(0);
        put("arc/a.csv", "1,1,kept 3,1,removed 3,2,removed");
        assertThat(openAfterAudit(job)).isZero();
        erase(job, "ws 1 3", "--set", "note").expect(0);
        put("arc/a.csv", "1,1,kept 3,1, 3,2,");
        assertThat(openAfterAudit(job)).isOne();
        put("arc/a.csv", "1,1, 3,1, 3,2,");
        assertThat(openAfterAudit(job)).isZero();

        put("arc/late.csv", "1,9,new");
        release(job, "1,9,new").expect(0);
        put("arc/a.csv", "1,1, 3,1,secret 3,2,");
        export(job, "1,1, 3,1,secret 3,2, 1,9,new");
        assertThat(outcome(job)).isNotEqualTo("VERIFIED");
    }

    @Test
    void aFoldedListKnowsARowThatWasRedactedAndThenDeleted() throws IOException {
        Path job = job("j", "ws:int id:int body:string", "ws, id", "arc/", "");
        String others = "2,1,a 4,1,a 5,1,a 6,1,a 7,1,a 8,1,a";
        put("arc/one.csv", "1,1,a");
        put("arc/others.csv", others);
        put("arc/three.csv", "3,1,a");
        release(job, "1,1,a 3,1,a " + others).expect(0);
        erase(job, "ws 3", "--set", "body=removed").expect(0);
        put("arc/three.csv", "3,1,removed");
        assertThat(openAfterAudit(job)).isZero();
        erase(job, "body removed").expect(0);
        for (int tenant : List.of(2, 4, 5, 6, 7, 8)) {
            erase(job, "ws " + tenant).expect(0);
        }
        delete("arc/three.csv");
        delete("arc/others.csv");
        assertThat(openAfterAudit(job)).isZero();

        put("arc/again.csv", "3,1,removed");
        export(job, "3,1,removed");
        assertThat(outcome(job)).isEqualTo(DIFFER);
    }

    @Test
    void aNewJobTakesNoListOfTheTableBesideItsOwn() throws IOException {
        Path a = job("a", YEARS, "ws, id", "lake/{ws}/{*}/table=a/", "range: {column: year, before: 2030}");
        Path b = job("b", YEARS, "ws, id", "lake/{ws}/{*}/table=b/", "range: {column: year, before: 2030}");
        put("lake/1/jan/table=a/a.csv", "1,1,2023,x 1,2,2023,y");
        put("lake/1/jan/table=b/a.csv", "1,3,2023,x 1,4,2023,y");
        release(a, "1,1,2023,x 1,2,2023,y").expect(0);
        release(b, "1,3,2023,x 1,4,2023,y").expect(0);
        erase(a, "body x", "--jobs", "a,b").expect(0);
        Path c = job("c", YEARS, "ws, id", "lake/{ws}/jan/table=b/", "range: {column: year, before: 2030}");
        put("lake/1/jan/table=b/late.csv", "1,1,2023,x");
        release(c, "1,1,2023,x 1,3,2023,x 1,4,2023,y").expect(0);

        put("lake/1/jan/table=b/a.csv", "1,4,2023,y");
        run("audit", c).expect(0);
        delete("lake/1/jan/table=b/late.csv");
        run("audit", c).expect(1);
    }

    @Test
    void nothingInTheStateNamesJustTheSelectedTenant() throws IOException {
        Path job = job("j", "ws:string id:int", "ws, id", "arc/", "");
        Files.writeString(job, Files.readString(job).replace("modulo", "crc32"));
        put("arc/a.csv", "aardvark,1 leaving,1 zebra,1");
        release(job, "aardvark,1 leaving,1 zebra,1").expect(0);

        erase(job, "ws leaving").expect(0);
        assertThat(namingOnly("leaving", "aardvark")).isEmpty();
        assertThat(openAfterAudit(job)).isOne();
        assertThat(namingOnly("leaving", "aardvark")).isEmpty();
    }

    private List<Path> namingOnly(String tenant, String other) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> files = Files.walk(root.resolve("state"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String text = Files.readString(file, ISO_8859_1);
                if (text.contains(tenant) && !text.contains(other)) {
                    found.add(file);
                }
            }
        }
        return found;
    }

    private Path verified(Path job, String rows) throws IOException {
        export(job, rows);
        run("verify", job).expect(0);
        return job;
    }

    private Path year(int year, String columns) throws IOException {
        return job(
                "y" + year,
                columns,
                "ws, id",
                "arc/",
                "range: {column: year, from: %d, before: %d}".formatted(year, year + 1));
    }
}
