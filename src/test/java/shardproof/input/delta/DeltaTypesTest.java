package shardproof.input.delta;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.format.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.input.Inputs;
import tools.jackson.databind.node.ObjectNode;

/** Files that were written for other types than their table has, as after a conversion in place. */
class DeltaTypesTest {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            125::DECIMAL(9,2) | decimal(12,4) | decimal | true
            125::DECIMAL(9,2) | decimal(9,4)  | decimal | false
            125::INTEGER      | decimal(12,2) | decimal | true
            125::BIGINT       | decimal(12,2) | decimal | false
            125::BIGINT       | double        | float   | false
            125::UINTEGER     | long          | int     | true
            125::UINTEGER     | integer       | int     | false
            125::INTEGER      | byte          | int     | true
            300::INTEGER      | byte          | int     | false
            200::UTINYINT     | byte          | int     | false
            """)
    void onlyDeltasOwnWideningsAreRead(String value, String inTable, String inJob, boolean sound) throws Exception {
        DeltaFolder delta = new DeltaFolder(folder);
        Inputs reader = commit(delta, delta.write("SELECT 1 AS id, " + value + " AS body"), inTable, inJob);
        if (sound) {
            assertThat(reader.rows(DeltaFolder.input(reader.job()))).containsExactly("1|125");
        } else {
            assertThat(reader.refusal(DeltaFolder.input(reader.job()))).isEqualTo(Code.READ_BACK);
        }
    }

    @Test
    void nanosecondsThatEnginesWouldCutAreRefused() throws Exception {
        byte[] int96 = ByteBuffer.allocate(12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(123)
                .putInt(2_460_000)
                .array();
        byte[] file =
                new TestFile(TestColumn.longs("id", 1), new TestColumn("body", Type.INT96, (Object) int96)).bytes();
        Files.write(folder.resolve("a.parquet"), file);
        ObjectNode add = DeltaFolder.json("{'add': {'path': 'a.parquet', 'size': " + file.length + "}}");

        Inputs reader = commit(new DeltaFolder(folder), add, "timestamp", "timestamp");

        assertThat(reader.refusal(DeltaFolder.input(reader.job()))).isEqualTo(Code.VALUE_INVALID);
    }

    private Inputs commit(DeltaFolder delta, ObjectNode add, String inTable, String inJob) throws IOException {
        String columns = DeltaFolder.COLUMNS.replace("string", inTable);
        delta.commit(DeltaFolder.protocol("typeWidening"), DeltaFolder.metadata(columns, "", ""), add);
        return new Inputs(Inputs.job(folder, "id int", "body " + inJob), Inputs.LOCAL);
    }
}
