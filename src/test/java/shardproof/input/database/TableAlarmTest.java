package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.cli.Result;
import shardproof.control.LocalService;
import shardproof.job.JobFile;
import shardproof.task.DatabaseTask;

/** What ends the alarm of a table that differs from its export, and what does not. */
class TableAlarmTest extends OnNotes {
    private static final String EXPORT = "path: 'source/shard=0/'";

    @Test
    void anOlderCopyOfTheTableEndsNoAlarm() throws Exception {
        admin.execute("CREATE TABLE older (LIKE notes INCLUDING ALL)");
        admin.execute("INSERT INTO older SELECT * FROM notes");
        describeSource(EXPORT);
        certify();
        changeARow();

        check(edited("table: notes", "table: older")).expect(0);
        assertThat(hasAlarm()).isTrue();

        admin.execute("UPDATE notes SET body = 'note 0' WHERE id = 0");
        check(jobFile).expect(0);
        assertThat(hasAlarm()).isFalse();
    }

    @Test
    void norDoesASlowCheckThatReadTheRowsBeforeTheyChanged() throws Exception {
        describeSource(EXPORT + ", rowsPerSecond: 50");
        certify();
        var claims = List.of(
                new Request.Claim(0, Files.readString(script.resolveSibling("shard-0.certificate.json")), null));
        var check = new Request.Check(JobFile.load(jobFile).job(), claims, false, false);
        try (LocalService service = LocalService.open(root.resolve("state"))) {
            var slow = inBackground(() -> service.call(check));
            awaitFinished(DatabaseTask.ReadSlice.class, 1, service);
            admin.execute("INSERT INTO notes VALUES (1, 'late')");

            assertThat(service.call(check).outcomes().getFirst().refusal()).isNotNull();
            // The table still differs, but has its former count, which the slow check takes again at its end.
            admin.execute("DELETE FROM notes WHERE id = 0");
            var _ = slow.get();
        }

        assertThat(hasAlarm()).isTrue();
    }

    @Test
    void aRepeatedReleaseOfTheExportAloneEndsIt() throws Exception {
        describeSource(EXPORT);
        certify();
        release(0);
        changeARow();
        jobFile = edited("database: '" + address() + "', table: notes, ", "");

        check(jobFile).expect(0);
        assertThat(hasAlarm()).isTrue();

        release(0);
        assertThat(hasAlarm()).isFalse();
    }

    @Test
    void aRetirementEndsIt() throws Exception {
        describeSource(EXPORT);
        certify();
        release(0);
        changeARow();

        run("retire", jobFile, "--shards", 0, "--reason", "no longer needed").expect(0);

        assertThat(hasAlarm()).isFalse();
    }

    private void changeARow() throws Exception {
        admin.execute("UPDATE notes SET body = 'changed' WHERE id = 0");
        check(jobFile).expect(1);
        assertThat(hasAlarm()).isTrue();
    }

    private Path edited(String from, String to) throws Exception {
        return Files.writeString(
                root.resolve("edited.yaml"), Files.readString(jobFile).replace(from, to));
    }

    private Result check(Path job) {
        return run("check", script.getParent(), "--job", job, "--shards", 0);
    }

    private boolean hasAlarm() {
        return run("status", jobFile, "--json").json().at("/shards/0").has("alarms");
    }
}
