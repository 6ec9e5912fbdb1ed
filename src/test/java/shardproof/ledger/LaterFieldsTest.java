package shardproof.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Checkpoint;
import shardproof.certificate.ActRecord;
import shardproof.certificate.AuditRecord;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.common.Json;
import shardproof.common.ReadWarning;
import shardproof.rules.custody.Act;
import tools.jackson.databind.JsonNode;

/**
 * The fields that format 12 gained after its first fixture, as the first build with all of them stored them. The job {@code notes}
 * has a warning, a half-deleted release, an accepted loss and a partial audit, and a second job's source has outgrown that release.
 */
class LaterFieldsTest {
    private static final OldLedger KEPT = new OldLedger("later-fields-of-format-12.zip", "state");

    @TempDir
    Path folder;

    @Test
    void entriesAndSnapshotKeepEveryField() throws IOException {
        List<byte[]> entries = KEPT.entries(folder);
        JsonNode written = Json.MAPPER.readTree(KEPT.read("snapshot.json"));
        assertThat(entries.stream().map(entry -> new String(entry, UTF_8)).reduce("", String::concat))
                .contains(
                        "\"oldestRead\"", "\"readAtMillis\"", "\"reread\"", "\"unlisted\"", "\"left\"", "\"outgrown\"");

        for (Ledger ledger : List.of(KEPT.fromSnapshot(), OldLedger.replay(new Ledger(), entries))) {
            assertHolds(Json.MAPPER.readTree(OldLedger.snapshot(ledger)), written, "");
        }
    }

    /** {@code scripts/write-fixtures} tells their stories. A reader passes over a field that it does not know, so only this shows its loss. */
    @ParameterizedTest
    @CsvSource({
        "launcher-format-12.zip, ShelveActs sparing keepsVerdicts",
        "launcher-format-13.zip, ShelveActs erasures",
        "jobs-of-0.9.0.zip, Misplaced lists sourceKeySum keysRepeat csv origin NoteTable onlyRetired relisted",
    })
    void soDoThoseOfItsRelease(String zip, String names) throws IOException {
        var kept = new OldLedger(zip, "state");
        List<byte[]> entries = kept.entries(folder);
        List<String> texts =
                entries.stream().map(entry -> new String(entry, UTF_8)).toList();
        assertThat(names.split(" ")).allMatch(name -> texts.stream().anyMatch(text -> text.contains('"' + name + '"')));

        for (byte[] entry : entries) {
            assertThat(values(
                            Json.MAPPER.readTree(Json.parse(entry, Entry.class).encode()), ""))
                    .containsAll(values(Json.MAPPER.readTree(entry), "").toList());
        }
        JsonNode written = Json.MAPPER.readTree(kept.read("snapshot.json"));
        for (Ledger ledger : List.of(kept.fromSnapshot(), OldLedger.replay(new Ledger(), entries))) {
            assertHolds(Json.MAPPER.readTree(OldLedger.snapshot(ledger)), written, "");
        }
        assertThat(OldLedger.restore(kept.read("aligned.json")).alignment()).isNull();
    }

    @Test
    void aWaiverKeepsItsRisks() throws Exception {
        Act waiver = new OldLedger("jobs-of-0.9.0.zip", "state")
                .fromSnapshot()
                .state("narrow")
                .custody()
                .acts()
                .getFirst();

        assertThat(ActRecord.parse(waiver.statement()).risks()).hasSize(1);
    }

    @Test
    void aClientsCheckpointShowsNoRollback() throws IOException {
        Checkpoint seen = Json.parse(KEPT.read("checkpoint.json"), Checkpoint.class);
        assertThat(seen.position().links()).isPositive();

        for (Ledger ledger : List.of(KEPT.fromSnapshot(), OldLedger.replay(new Ledger(), KEPT.entries(folder)))) {
            Checkpoint.Compared compared = ledger.compare(List.of(seen), List.of());

            assertThat(compared.rolledBack()).isFalse();
            assertThat(compared.seen())
                    .map(Checkpoint.Comparison::standing)
                    .containsExactly(Checkpoint.Standing.SUPERSEDED);
        }
    }

    @Test
    void theSignedDocumentsKeepTheirWarningAndTheirOldestRead() throws Exception {
        String certificate = statement("certificate.json");
        AuditRecord audit = AuditRecord.parse(statement("audit.json"));

        assertThat(Certificate.parse(certificate).terms().has(Certificate.WARNINGS))
                .isTrue();
        assertThat(Certificate.warningsIn(certificate))
                .map(ReadWarning::engines)
                .containsExactly(List.of("spark"));
        assertThat(audit.oldestRead()).isEqualTo("2027-01-10T09:08:50.082Z");
    }

    /** Today's snapshot may have further fields. */
    private static void assertHolds(JsonNode today, JsonNode written, String path) {
        if (written.isObject()) {
            written.forEachEntry((name, value) -> assertHolds(today.path(name), value, path + "/" + name));
        } else if (path.equals("/version")) {
            assertThat(today.asInt()).isEqualTo(Entry.VERSION);
        } else if (written.isArray()) {
            assertThat(today.size()).as(path).isEqualTo(written.size());
            for (int index = 0; index < written.size(); index++) {
                assertHolds(today.path(index), written.path(index), path + "/" + index);
            }
        } else if (!path.endsWith("/provisional")) {
            // That flag is never read back. It follows from today's reader.
            assertThat(today.toString()).as(path).isEqualTo(written.toString());
        }
    }

    /** Each with its path, but without its place in an array, since an entry's sets have no order. */
    private static Stream<String> values(JsonNode node, String path) {
        if (node.isObject()) {
            return node.propertyStream().flatMap(field -> values(field.getValue(), path + "/" + field.getKey()));
        }
        return node.isArray() ? node.valueStream().flatMap(each -> values(each, path)) : Stream.of(path + "=" + node);
    }

    private static String statement(String name) throws Exception {
        return Envelope.open(new String(KEPT.read(name), UTF_8), new String(KEPT.read("public-key.pem"), UTF_8));
    }
}
