package shardproof.input.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.common.Code.ARCHIVE_ABSENT;
import static shardproof.common.Code.READ_BACK;
import static shardproof.common.Code.TABLE_DAMAGED;
import static shardproof.common.Code.TABLE_UNSUPPORTED;
import static shardproof.input.delta.DeltaFolder.COLUMNS;
import static shardproof.input.delta.DeltaFolder.json;
import static shardproof.input.delta.DeltaFolder.metadata;
import static shardproof.input.delta.DeltaFolder.protocol;
import static shardproof.input.delta.DeltaFolder.remove;
import static shardproof.input.delta.DeltaFolder.with;
import static shardproof.input.delta.DeltaFolder.withStatistics;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.common.Code;
import shardproof.input.Inputs;
import shardproof.input.Split;
import shardproof.job.Job;
import shardproof.store.FileChangedException;
import shardproof.store.StoredFile;
import tools.jackson.databind.node.ObjectNode;

/** Tables whose data files are sound, and whose log would make an engine show other rows. */
class DeltaTrapsTest {
    private static final ObjectNode PROTOCOL = protocol("deletionVectors");
    private static final ObjectNode METADATA = metadata(COLUMNS, "", "");

    private DeltaFolder delta;
    private Job job;
    private ObjectNode first;
    private ObjectNode second;

    @BeforeEach
    void write(@TempDir Path folder) throws IOException {
        delta = new DeltaFolder(folder);
        job = Inputs.job(folder, "id int", "body string");
        first = delta.write("SELECT i AS id, CASE WHEN i < 3 THEN 'b' || i END AS body FROM range(1, 4) t(i)");
        second = delta.write("SELECT 4::BIGINT AS id, 'b4' AS body");
    }

    @Test
    void aFolderWithoutALogIsNoTable() {
        assertThat(refusal()).isEqualTo(ARCHIVE_ABSENT);
    }

    @Test
    void theChecksumExposesACommitThatIsCutAtTheEndOfALine() throws Exception {
        delta.commit(PROTOCOL, METADATA, first);
        Path commit = delta.commit(second, remove(first));
        delta.checksum(second);
        assertThat(rows()).containsExactly("4|b4");
        Files.write(commit, Files.readAllLines(commit).subList(0, 1));
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @Test
    void aCheckpointThatOmitsAFileHidesItsRowsUnderTheSameVersion() throws Exception {
        delta.commit(PROTOCOL, METADATA, first, second);
        List<StoredFile> before = identities();
        delta.checkpoint(".checkpoint.parquet", List.of(PROTOCOL, METADATA, first, second));
        assertThat(identities()).hasSize(2).isEqualTo(before);
        delta.checkpoint(".checkpoint.parquet", List.of(PROTOCOL, METADATA, second));
        assertThat(DeltaFolder.input(job).snapshot().name()).isEqualTo("0");
        assertThat(rows()).containsExactly("4|b4");
        delta.checksum(first, second);
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "an add", "a remove", "statistics"})
    void aLogCompactionMustSumUpItsCommits(String wrong) throws Exception {
        delta.commit(PROTOCOL, METADATA, first);
        delta.checkpoint(".checkpoint.parquet", List.of(PROTOCOL, METADATA, first));
        delta.commit(second);
        Path compaction = delta.inLog(".00000000000000000002.compacted.json");
        delta.commit(remove(first));
        DeltaFolder.writeLines(
                compaction,
                switch (wrong) {
                    case "an add" -> List.of(remove(first));
                    case "a remove" -> List.of(second);
                    case "statistics" -> List.of(remove(first), withStatistics(second, "{'numRecords': 0}"));
                    default -> List.of(remove(first), with(second, "'dataChange': false"));
                });
        if (wrong.equals("nothing")) {
            assertThat(rows()).containsExactly("4|b4");
        } else {
            assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
        }
    }

    @Test
    void aCheckpointCountsOnlyWithAllItsParts() throws Exception {
        Path oldest = delta.commit(PROTOCOL, METADATA, first);
        delta.commit(second);
        delta.checkpoint(".checkpoint.0000000001.0000000002.parquet", List.of(PROTOCOL, METADATA, first));
        assertThat(rows()).hasSize(4);
        Files.delete(oldest);
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
        delta.checkpoint(".checkpoint.0000000002.0000000002.parquet", List.of(second));
        assertThat(rows()).hasSize(4);
    }

    @Test
    void aLargeCheckpointIsPlannedByItsRowGroups() throws Exception {
        List<ObjectNode> actions = new ArrayList<>(List.of(PROTOCOL, METADATA));
        Path original = delta.folder.resolve(second.at("/add/path").asString().replace("%20", " "));
        for (int file = 0; file < 5000; file++) {
            Files.createLink(delta.folder.resolve(file + ".parquet"), original);
            actions.add(with(second, "'path': '" + file + ".parquet'"));
        }
        delta.commit(PROTOCOL, METADATA);
        delta.checkpoint(".checkpoint.parquet", actions);
        delta.commit(remove(actions.get(10)), remove(actions.get(4000)), first);
        DeltaInput input = DeltaFolder.input(job);
        List<Integer> sizes = new ArrayList<>();
        for (DeltaInput.LogPiece part : input.snapshot().parts()) {
            List<Split> splits = new ArrayList<>();
            input.plan(part, splits::add);
            sizes.add(splits.size());
        }
        assertThat(sizes).filteredOn(size -> size > 0).hasSize(4);
        assertThat(identities()).hasSize(4999);
    }

    @Test
    void aPartKeepsItsVersionOrSaysThatItIsGone() throws Exception {
        Path commit = delta.commit(PROTOCOL, METADATA, first);
        DeltaInput.LogPiece part = DeltaFolder.input(job).snapshot().parts().getFirst();
        delta.checkpoint(".checkpoint.parquet", List.of(PROTOCOL, METADATA, first));
        delta.commit(second);
        List<Split> splits = new ArrayList<>();
        DeltaFolder.input(job).plan(part, splits::add);
        assertThat(splits).hasSize(1);
        DeltaFolder.writeLines(commit, List.of(PROTOCOL, METADATA));
        assertThatThrownBy(() -> DeltaFolder.input(job).plan(part, _ -> true)).isInstanceOf(FileChangedException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gap",
                "last commit lost",
                "cut in a line",
                "empty commit",
                "file missing",
                "size",
                "two vectors",
                "two spellings",
                "added and removed",
                "sidecar missing",
                "vector miscounted",
                "vector not allowed",
                "other schema in the checksum"
            })
    void damageIsRefused(String damage) throws Exception {
        delta.commit(PROTOCOL, METADATA);
        Path middle = delta.commit(first);
        Path last = delta.commit(second);
        assertThat(rows()).hasSize(4);
        ObjectNode vector = delta.withVector(first, List.of(0L));
        switch (damage) {
            case "gap" -> Files.delete(middle);
            case "last commit lost" -> {
                delta.checksum(first, second);
                Files.delete(last);
            }
            case "cut in a line" ->
                Files.writeString(last, Files.readString(last).substring(0, 30));
            case "empty commit" -> Files.writeString(last, "");
            case "file missing" -> delta.commit(with(first, "'path': 'gone.parquet'"));
            case "size" -> delta.commit(with(first, "'size': 7"));
            case "two vectors" -> delta.commit(vector);
            case "two spellings" ->
                delta.commit(with(
                        first,
                        "'path': '" + delta.folder.toUri()
                                + first.at("/add/path").asString() + "'"));
            case "added and removed" -> delta.commit(remove(first), first);
            case "sidecar missing" ->
                DeltaFolder.writeLines(
                        delta.inLog(".checkpoint.a1.json"),
                        List.of(PROTOCOL, METADATA, json("{'sidecar': {'path': 'b.parquet', 'sizeInBytes': 9}}")));
            case "vector miscounted" -> {
                vector.withObject("/add/deletionVector").put("cardinality", 2);
                delta.commit(remove(first), vector);
            }
            case "vector not allowed" -> delta.commit(protocol(), remove(first), vector);
            default -> {
                ObjectNode checksum =
                        json(Files.readString(delta.checksum(first, second))).setAll(PROTOCOL);
                checksum.set("metadata", metadata(COLUMNS, "'body'", "").get("metaData"));
                DeltaFolder.writeLines(delta.inLog(".crc"), List.of(checksum));
            }
        }
        assertThat(refusal()).isEqualTo(TABLE_DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"catalogManaged", "variantType", "version 4", "outside", "variant", "no ids", "promoted date"})
    void whatIsNotReadIsRefused(String feature) throws Exception {
        delta.commit(PROTOCOL, METADATA, first);
        switch (feature) {
            case "version 4" -> delta.commit(json("{'protocol': {'minReaderVersion': 4}}"));
            case "outside" -> delta.commit(with(second, "'path': '../source/a.parquet'"));
            case "variant" -> delta.commit(metadata(COLUMNS.replace("string", "variant"), "", ""));
            case "no ids" -> delta.commit(protocol("columnMapping"), mapped("id"));
            case "promoted date" ->
                delta.commit(
                        metadata(COLUMNS.replace("string", "timestamp_ntz"), "", ""),
                        remove(first),
                        delta.write("SELECT 1::BIGINT AS id, DATE '2020-01-01' AS body"));
            default -> delta.commit(protocol(feature));
        }
        assertThat(refusal()).isEqualTo(TABLE_UNSUPPORTED);
    }

    @Test
    void theMappingCountsOnlyOnceTheProtocolEnablesIt() throws Exception {
        delta.commit(protocol(), mapped("name"), second);
        assertThat(rows()).containsExactly("4|b4");
        List<StoredFile> before = identities();
        delta.commit(json("{'protocol': {'minReaderVersion': 2}}"));
        assertThat(rows()).containsExactly("4|NULL");
        assertThat(identities()).doesNotContainAnyElementsOf(before);
    }

    /** The text is the positions 0 and 2, in Z85. */
    @Test
    void aVectorMayLieInItsAction() throws Exception {
        String vector =
                "'storageType': 'i', 'pathOrInlineDv': '^Bg9^0rr910000000000iXQKl0rr91000315c8Xg00062', 'sizeInBytes': 36, 'cardinality': 2";
        delta.commit(PROTOCOL, METADATA, with(first, "'deletionVector': {" + vector + "}"));
        assertThat(rows()).containsExactly("2|b2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | {'numRecords': 3, 'minValues': {'id': 1, 'body': 'b1'}, 'maxValues': {'id': 3, 'body': 'b2'}}
            true  | {'nullCount': {'id': 0, 'body': 1}}
            true  | {'minValues': {'id': 'no number'}}
            true  | {'numRecords': 9, 'cut
            false | {'numRecords': 2}
            false | {'minValues': {'id': 2}}
            false | {'maxValues': {'id': 2}}
            false | {'maxValues': {'body': 'b'}}
            false | {'nullCount': {'body': 0}}
            false | {'nullCount': {'id': 1}}
            false | {'numRecords': 3, 'nullCount': {'body': 3}}
            """)
    void statisticsAreHeldToTheRows(boolean sound, String statistics) throws Exception {
        delta.commit(PROTOCOL, METADATA, withStatistics(first, statistics));
        assertReadsBack(sound, 3);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "2, false"})
    void soAreThoseThatACheckpointKeepsAsAStruct(int least, boolean sound) throws Exception {
        delta.commit(PROTOCOL, METADATA, first);
        ObjectNode parsed = with(first, "'stats_parsed': {'numRecords': 3, 'minValues': {'id': " + least + "}}");
        delta.checkpoint(".checkpoint.parquet", List.of(PROTOCOL, METADATA, parsed));
        assertReadsBack(sound, 3);
    }

    /** Engines count a file's rows by subtracting its vector's. */
    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void aVectorMustLieWithinItsFile(long deleted, boolean sound) throws Exception {
        delta.commit(PROTOCOL, METADATA, delta.withVector(first, List.of(deleted)));
        assertReadsBack(sound, 2);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void boundsNeedNotCoverDeletedRows(long deleted, boolean sound) throws Exception {
        ObjectNode add = withStatistics(first, "{'numRecords': 3, 'minValues': {'id': 2}, 'nullCount': {'body': 1}}");
        delta.commit(PROTOCOL, METADATA, delta.withVector(add, List.of(deleted)));
        assertReadsBack(sound, 2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            string    | repeat('a', 40)                           | 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' | false
            string    | repeat('a', 40)                           | 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab' | true
            string    | concat(repeat('a', 31), 'bb')             | 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' | false
            timestamp | TIMESTAMPTZ '2020-01-01 00:00:00.001999Z' | '2020-01-01T01:00:00.001+01:00'    | true
            timestamp | TIMESTAMPTZ '2020-01-01 00:00:00.002Z'    | '2020-01-01T01:00:00.001+01:00'    | false
            """)
    void anUpperBoundMayBeCutAsWritersCutIt(String type, String value, String bound, boolean sound) throws Exception {
        ObjectNode add = delta.write("SELECT 1::BIGINT AS id, " + value + " AS body");
        job = Inputs.job(delta.folder, "id int", "body " + type);
        delta.commit(
                PROTOCOL,
                metadata(COLUMNS.replace("string", type), "", ""),
                withStatistics(add, "{'maxValues': {'body': " + bound + "}}"));
        assertReadsBack(sound, 1);
    }

    @ParameterizedTest
    @CsvSource({"5, 1, true", "6, 1, false", "5, 0, false"})
    void soAreTheStatisticsOfAStructsFields(int least, int nulls, boolean sound) throws Exception {
        ObjectNode add = delta.write("SELECT i AS id, {a: 'a', b: nullif(i, 6)} AS body FROM range(5, 7) t(i)");
        String struct =
                "{'type': 'struct', 'fields': [{'name': 'b', 'type': 'long'}, {'name': 'a', 'type': 'string'}]}";
        job = Inputs.job(delta.folder, "id int", "body struct<a: string, b: int>");
        String statistics =
                "{'minValues': {'body': {'b': %d}}, 'nullCount': {'body': {'b': %d}}}".formatted(least, nulls);
        delta.commit(PROTOCOL, metadata(COLUMNS.replace("'string'", struct), "", ""), withStatistics(add, statistics));
        assertReadsBack(sound, 2);
    }

    @ParameterizedTest
    @CsvSource({"b4, true", "b5, false", "'', false"})
    void aStoredPartitionColumnMustAgreeWithTheLog(String value, boolean sound) throws Exception {
        delta.commit(
                PROTOCOL,
                metadata(COLUMNS, "'body'", ""),
                with(second, "'partitionValues': {'body': '" + value + "'}"));
        assertReadsBack(sound, 1);
    }

    @Test
    void aPartitionOfInstantsNeedsAZone() throws Exception {
        job = Inputs.job(delta.folder, "id int", "body timestamp");
        ObjectNode add = delta.write("SELECT 1::BIGINT AS id");
        ObjectNode metadata = metadata(COLUMNS.replace("string", "timestamp"), "'body'", "");
        delta.commit(PROTOCOL, metadata, with(add, "'partitionValues': {'body': '2020-01-01 10:00:00'}"));
        assertThat(refusal()).isEqualTo(READ_BACK);
        delta.commit(with(add, "'partitionValues': {'body': '2020-01-01T10:00:00.000000Z'}"));
        assertThat(rows()).containsExactly("1|2020-01-01T10:00:00Z");
    }

    /** The column {@code body} has another physical name than any file's. */
    private static ObjectNode mapped(String mode) {
        String column = "{'name': '%s', 'type': '%s', 'metadata': "
                + "{'delta.columnMapping.id': %d, 'delta.columnMapping.physicalName': '%s'}}";
        return metadata(
                column.formatted("id", "long", 1, "id") + ", " + column.formatted("body", "string", 2, "col-2"),
                "",
                "'delta.columnMapping.mode': '" + mode + "'");
    }

    private void assertReadsBack(boolean sound, int rows) throws Exception {
        if (sound) {
            assertThat(rows()).hasSize(rows);
        } else {
            assertThat(refusal()).isEqualTo(READ_BACK);
        }
    }

    private List<String> rows() throws Exception {
        return new Inputs(job, Inputs.LOCAL).rows(DeltaFolder.input(job));
    }

    private Code refusal() {
        return new Inputs(job, Inputs.LOCAL).refusal(DeltaFolder.input(job));
    }

    private List<StoredFile> identities() throws IOException {
        return Inputs.splits(DeltaFolder.input(job)).stream()
                .map(Split::identity)
                .toList();
    }
}
