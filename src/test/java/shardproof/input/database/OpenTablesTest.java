package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.common.Given.given;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import shardproof.cli.Result;
import shardproof.common.KnownBug;

/** Sound PostgreSQL tables that are refused for a wrong reason, or get a draft that cannot work. */
class OpenTablesTest extends OnNotes {
    @Test
    @KnownBug("a released table that is renamed is refused as if its rows were gone")
    void aReleasedTableMayBeRenamedBeforeItsDrop() throws Exception {
        given(() -> {
            describeSource("");
            releaseAtOnce().expect(0);
            admin.execute("ALTER TABLE notes RENAME TO notes_old");
            Files.writeString(jobFile, Files.readString(jobFile).replace("table: notes", "table: notes_old"));
        });

        Result again = releaseAtOnce();

        assertThat(again.exitCode()).as(again.out() + again.err()).isZero();
    }

    @Test
    @KnownBug("a range of timestamps differs from its own export, unless that was made in UTC")
    void anExportInAnotherTimeZoneEqualsItsTableOrTheCauseIsNamed() throws Exception {
        given(() -> {
            admin.execute("DELETE FROM notes; ALTER TABLE notes ALTER body TYPE tstzrange USING NULL");
            admin.execute("INSERT INTO notes VALUES (1, tstzrange('2024-01-01 00:00+00', '2024-07-01 00:00+00'))");
            admin.execute("ALTER DATABASE " + name + " SET TimeZone = 'Europe/Berlin'");
            for (String folder : new String[] {"source/shard=0", "archive"}) {
                Files.delete(root.resolve(folder).resolve("first.parquet"));
                Path copy = Files.writeString(
                        root.resolve("copy.sql"),
                        "\\copy notes TO '" + root.resolve(folder) + "/notes.csv' (FORMAT csv, HEADER)\n");
                Result.of(server.psql(name, copy)).expect(0);
            }
            describeSource("path: 'source/shard={shard}/', format: csv");
            Files.writeString(jobFile, Files.readString(jobFile).replace("archive/}", "archive/, format: csv}"));
            run("verify", jobFile).expect(0);
        });

        Result released = releaseAtOnce();

        assertThat(released.exitCode() == 0 ? "released" : released.out() + released.err())
                .containsPattern("^released$|(?i)time ?zone");
    }

    @Test
    @KnownBug("init drafts the rule crc32 for a timestamp, which it cannot take")
    void initDraftsARuleThatTakesItsColumn() throws Exception {
        given(() -> {
            for (int shard = 0; shard < 2; shard++) {
                admin.execute("""
                        CREATE TABLE events%1$d (ws int NOT NULL, at timestamptz NOT NULL);
                        CREATE INDEX ON events%1$d (at);
                        INSERT INTO events%1$d VALUES (%1$d, '2026-01-01')
                        """.formatted(shard));
            }
            Path archive = Files.createDirectory(root.resolve("events"));
            Result.run("init", address(), archive, "--table=events{shard}", "--shard-count=2", "--out", jobFile)
                    .expect(0);
        });

        Result planned = Result.run("plan", jobFile);

        assertThat(planned.exitCode() == 2 ? planned.err() : "").doesNotContain("the rule");
    }

    private Result releaseAtOnce() {
        return run("verify", jobFile, "--shards=0", "--release", "--sql=drop", "--out", script.getParent());
    }
}
