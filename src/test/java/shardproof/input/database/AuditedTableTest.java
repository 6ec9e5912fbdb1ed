package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An audit reads no table, so it must not take one of which it knows nothing for deleted. */
class AuditedTableTest extends OnNotes {

    @ParameterizedTest
    @ValueSource(strings = {"wipe", "alter", "restore", "wipe restore", "restoreAnew"})
    void anUnarchivedRowIsNotForgotten(String steps) throws Exception {
        deleteTheReleasedRows();
        admin.execute("INSERT INTO notes VALUES (1, 'only here')");
        run("verify", jobFile).expect(3);
        play(steps);

        run("audit", jobFile).expect(0);
        assertThat(verdict()).isNotEqualTo("VERIFIED");

        admin.execute("DROP TABLE notes");
        run("verify", jobFile).expect(0);
    }

    @Test
    void aVerdictThatTheAuditVoidsIsNotRenewedAfterAFailedRead() throws Exception {
        deleteTheReleasedRows();
        admin.execute("INSERT INTO notes VALUES (1, 'only here'); ALTER TABLE notes ADD later int");
        run("check", script.getParent(), "--shards=0").expect(1);
        play("compact");

        run("audit", jobFile).expect(0);
        assertThat(verdict()).isEqualTo("VOID");
    }

    @ParameterizedTest
    @ValueSource(strings = {"wipe restore", "drop restore", "compact"})
    void aTableThatWasSeenToBeGoneNeedsNoFurtherRead(String steps) throws Exception {
        deleteTheReleasedRows();
        run("verify", jobFile).expect(0);
        play(steps);

        run("audit", jobFile).expect(0);
        assertThat(verdict()).isEqualTo("VERIFIED");
    }

    private void deleteTheReleasedRows() throws Exception {
        describeSource("");
        certify();
        release(0, "--sql=delete");
        runScript(0);
    }

    private String verdict() {
        return run("status", jobFile, "--json").json().at("/shards/0/verdict").asString();
    }

    private void play(String steps) throws Exception {
        for (String step : steps.split(" ", -1)) {
            switch (step) {
                case "wipe" ->
                    MoreFiles.deleteDirectoryContents(root.resolve("state/work"), RecursiveDeleteOption.ALLOW_INSECURE);
                case "compact" ->
                    Files.move(root.resolve("archive/first.parquet"), root.resolve("archive/all.parquet"));
                case "alter" -> {
                    admin.execute("ALTER TABLE notes ADD later int");
                    run("verify", jobFile).expect(3);
                }
                case "drop" -> {
                    admin.execute("DROP TABLE notes");
                    run("verify", jobFile).expect(0);
                }
                case "restore", "restoreAnew" -> {
                    Path bundle = root.resolve("notes.zip");
                    String secret = "--passphrase-file=" + Files.writeString(root.resolve("secret"), "twelve letters");
                    run("bundle", jobFile, "--out", bundle, secret).expect(0);
                    if (step.equals("restoreAnew")) {
                        MoreFiles.deleteRecursively(root.resolve("state"), RecursiveDeleteOption.ALLOW_INSECURE);
                    }
                    run("restore", "--bundle", bundle, secret).expect(0);
                }
                default -> throw new IllegalArgumentException(step);
            }
        }
    }
}
