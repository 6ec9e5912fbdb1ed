package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import shardproof.common.Sha256;

class SliceChecksumTest {
    @Test
    void hashesThatShareTheirFirstBytesAreSortedToo() {
        var random = new Random(1);
        var bucket = new SliceChecksum.Bucket();
        byte[][] hashes = new byte[1000][Sha256.BYTES];
        for (byte[] hash : hashes) {
            random.nextBytes(hash);
            Arrays.fill(hash, 0, 1 + random.nextInt(Sha256.BYTES), (byte) 0x80);
            bucket.add(hash);
        }

        Arrays.sort(hashes, Arrays::compareUnsigned);

        assertThat(bucket.sorted()).isEqualTo(Bytes.concat(hashes));
    }
}
