package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.Code;
import shardproof.common.Sha256;
import shardproof.job.Engine;
import shardproof.row.Encoding;

class CopyStreamTest {
    private static final DatabaseTable TABLE = new DatabaseTable(
            Engine.POSTGRESQL,
            "public",
            "notes",
            List.of(new DatabaseColumn("id", "", DatabaseType.of(WireFormat.SIGNED))),
            List.of("id"));
    private static final String HEADER = "5047434f50590aff0d0a00" + "00000000" + "00000000";
    private static final String ROW = "0001" + "00000002" + "0007";

    @Test
    void onlyAWholeStreamWithTheServersCountIsAccepted() throws Exception {
        assertThat(parse(2, HEADER + ROW, ROW, "ffff")).isEqualTo(2);
        assertThat(parse(0, HEADER + "ffff")).isZero();

        OnDatabase.assertRefused(Code.STORE_UNAVAILABLE, () -> parse(3, HEADER + ROW, ROW, "ffff"));
        for (List<String> messages : List.of(
                List.of(HEADER + ROW),
                List.of(ROW, "ffff"),
                List.of(HEADER + "ffff", ROW),
                List.of(HEADER + "00010000000200", "ffff"),
                List.of(HEADER + "0001fffffffe", "ffff"),
                List.of(HEADER + "0002ffffffffffffffff", "ffff"))) {
            OnDatabase.assertRefused(Code.STORE_UNAVAILABLE, () -> parse(1, messages.toArray(String[]::new)));
        }
    }

    /** The two large ids have hashes that agree in the 42 bits by which they are sorted first. */
    @Test
    void theChecksumSortsWholeHashes() throws Exception {
        var checksum = new SliceChecksum();
        var row = new RowRecord(TABLE, 0);
        MessageDigest digest = Sha256.digest();
        List<byte[]> hashes = new ArrayList<>();
        for (long id : new long[] {2_308_912, 1, 2, 3, 4_551_470, 4}) {
            row.begin();
            row.add(id);
            checksum.add(row);
            row.hashColumns(digest);
            hashes.add(digest.digest());
        }
        assertThat(Arrays.compareUnsigned(hashes.get(0), hashes.get(4))).isPositive();
        assertThat(Encoding.longAt(hashes.get(0), 0) >> 22).isEqualTo(Encoding.longAt(hashes.get(4), 0) >> 22);
        hashes.sort(Arrays::compareUnsigned);
        hashes.forEach(digest::update);

        assertThat(checksum.finish(KeySlice.ALL).sha256()).isEqualTo(Sha256.hex(digest));
    }

    private static int parse(long reported, String... messages) throws Exception {
        int[] rows = {0};
        var stream = new CopyStream(new RowRecord(TABLE, 0), _ -> rows[0]++);
        for (String message : messages) {
            stream.accept(HexFormat.of().parseHex(message));
        }
        stream.finish(reported);
        return rows[0];
    }
}
