package shardproof.input.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.input.delta.DeltaFolder.COLUMNS;
import static shardproof.input.delta.DeltaFolder.json;
import static shardproof.input.delta.DeltaFolder.metadata;
import static shardproof.input.delta.DeltaFolder.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.input.Inputs;
import shardproof.job.Job;
import shardproof.job.QueryEngine;
import shardproof.job.TableSettings;
import tools.jackson.databind.node.ObjectNode;

/** What Spark and delta-rs believe of a checkpoint without reading it. */
class CheckpointHintTest {
    private static final String FILE_SCHEMA = """
            {'fields': [{'name': 'add', 'type': {'fields': [{'name': 'path', 'type': 'string'},
              {'name': 'size', 'type': 'long'}, {'name': 'partitionValues', 'type': {'type': 'map'}}]}}]}""";

    private DeltaFolder delta;
    private Job job;
    private ObjectNode add;

    @BeforeEach
    void create(@TempDir Path folder) throws IOException {
        delta = new DeltaFolder(folder);
        job = Inputs.job(folder, "id int", "body string");
        add = delta.write("SELECT 1 AS id, 'a' AS body");
        delta.commit(protocol("v2Checkpoint"), metadata(COLUMNS, "", ""));
        delta.commit(add);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'version': 1, 'parts': null}                      | true
            {'version': 0, 'parts': 2}                         | true
            {'vers                                             | true
            ``                                                 | true
            {'version': 2}                                     | false
            {'version': 1, 'parts': 2}                         | false
            {'version': 1, 'checkpointSchema': {'fields': []}} | false
            """)
    void aHintMayLagButNotMislead(String hint, boolean sound) throws Exception {
        delta.checkpoint(".checkpoint.parquet", List.of(protocol("v2Checkpoint"), metadata(COLUMNS, "", ""), add));
        expect(sound, hint.replace('\'', '"'));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            nothing                | nothing             | true
            sidecarFiles           | unknown             | true
            "sidecarFiles":.*?]    | "sidecarFiles":[]   | false
            side\\.parquet         | other.parquet       | false
            body                   | text                | false
            partitionValues        | other               | false
            """)
    void itsCopyOfTheActionsMustBeTrue(String pattern, String replacement, boolean sound) throws Exception {
        expect(sound, writeWithSidecar(protocol("v2Checkpoint")).replaceFirst(pattern, replacement));
    }

    @Test
    void aCheckpointsSchemaOfItsSidecarsMustShowDeletionVectors() throws Exception {
        writeWithSidecar(protocol("v2Checkpoint", "deletionVectors"));
        assertThat(new Inputs(job, Inputs.LOCAL).refusal(DeltaFolder.input(job)))
                .isEqualTo(Code.TABLE_DAMAGED);
    }

    @Test
    void aHintWithoutPartsMeansOne() throws Exception {
        writeTwoParts();
        expect(true, json("{'version': 1, 'parts': 2}").toString());
        expect(false, json("{'version': 1}").toString());
    }

    @Test
    void aHintMustFitEachCheckpointOfItsVersion() throws Exception {
        writeTwoParts();
        delta.checkpoint(".checkpoint.parquet", List.of(protocol("v2Checkpoint"), metadata(COLUMNS, "", ""), add));
        Path hint = Files.writeString(
                delta.folder.resolve("_delta_log/_last_checkpoint"),
                json("{'version': 1, 'parts': 2}").toString());
        assertThatThrownBy(() -> rows(job)).hasMessageContaining("_last_checkpoint");
        assertThat(new Inputs(job, Inputs.LOCAL).refusal(DeltaFolder.input(job)))
                .isEqualTo(Code.READ_BACK);
        assertThat(rows(Inputs.inTable(job, TableSettings.Format.DELTA, List.of(QueryEngine.DELTA_RS))))
                .hasSize(1);
        Files.delete(hint);
        assertThat(rows(job)).hasSize(1);
        expect(true, json("{'version': 0}").toString());
    }

    private static List<String> rows(Job job) throws Exception {
        return new Inputs(job, Inputs.LOCAL).rows(DeltaFolder.input(job));
    }

    private void writeTwoParts() throws IOException {
        delta.checkpoint(
                ".checkpoint.0000000001.0000000002.parquet",
                List.of(protocol("v2Checkpoint"), metadata(COLUMNS, "", "")));
        delta.checkpoint(".checkpoint.0000000002.0000000002.parquet", List.of(add));
    }

    /** Returns the hint that Spark would write. */
    private String writeWithSidecar(ObjectNode protocol) throws IOException {
        Path file = Files.createDirectory(delta.folder.resolve("_delta_log/_sidecars"))
                .resolve("side.parquet");
        Files.move(delta.checkpoint(".side", List.of(add)), file);
        ObjectNode sidecar = json("{'sidecar': {'path': 'side.parquet', 'sizeInBytes': " + Files.size(file) + "}}");
        ObjectNode own = json("{'checkpointMetadata': {'version': 1}}");
        own.withObject("/checkpointMetadata/tags")
                .put("sidecarFileSchema", json(FILE_SCHEMA).toString());
        ObjectNode metadata = metadata(COLUMNS, "", "");
        Path top =
                DeltaFolder.writeLines(delta.inLog(".checkpoint.a1.json"), List.of(protocol, metadata, own, sidecar));
        ObjectNode hint = json("{'version': 1}");
        ObjectNode copy =
                hint.putObject("v2Checkpoint").put("path", top.getFileName().toString());
        copy.putArray("nonFileActions").add(protocol).add(metadata).add(own);
        copy.putArray("sidecarFiles").add(sidecar.get("sidecar"));
        return hint.toString();
    }

    private void expect(boolean sound, String hint) throws Exception {
        Path file = Files.writeString(delta.folder.resolve("_delta_log/_last_checkpoint"), hint);
        if (!sound) {
            assertThat(new Inputs(job, Inputs.LOCAL).refusal(DeltaFolder.input(job)))
                    .isEqualTo(Code.TABLE_DAMAGED);
            Files.delete(file);
        }
        assertThat(rows(job)).hasSize(1);
    }
}
