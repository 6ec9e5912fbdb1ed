package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.control.OnSite;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.scan.CollidingKeys;

/** Different keys with one fingerprint, from the files to the verdict. */
class CollisionTest extends OnSite {
    private static final String SOURCE = "keys/shard=0/part";
    private static final String ARCHIVE = "archived/part";

    private byte[] hashKey;

    @BeforeEach
    void learnTheSecret() throws IOException {
        site.verifyAs("""
                name: keys
                columns: {workspace: int, id: bytes}
                key: [workspace, id]
                shards: {count: 1, column: workspace, rule: modulo}
                source: {path: "keys/shard={shard}/"}
                archive: {path: archived/}
                """);
        hashKey = site.call(new Request.Context("keys")).context().hashKeyBytes();
    }

    @Test
    void theyAreNoDuplicates() throws IOException {
        write(SOURCE, 1, 2, 3);
        write(ARCHIVE, 3, 1, 2);

        assertThat(site.verify().shards().getFirst().verdict()).isEqualTo(VERIFIED);
        // Only the repeated fingerprint has equal sides read again.
        assertThat(site.counter("extractTasks")).isPositive();
        assertThat(site.release(0, null).refusal()).isNull();
    }

    @Test
    void theyHideNoOffenderAmongThem() throws IOException {
        write(SOURCE, 1, 2, 2, 3);
        write(ARCHIVE, 1, 2, 2, 4);

        ShardStatus shard = site.verify().shards().getFirst();

        assertThat(shard.offenders())
                .map(each -> each.kind().label() + " " + each.key().get("id"))
                .containsExactly("duplicate " + hex(2), "missing " + hex(3), "extra " + hex(4));
    }

    private String hex(long id) {
        return HexFormat.of().formatHex(CollidingKeys.of(hashKey, id));
    }

    private void write(String name, long... ids) throws IOException {
        Object[] keys =
                Arrays.stream(ids).mapToObj(id -> CollidingKeys.of(hashKey, id)).toArray();
        TestColumn workspaces = TestColumn.longs(
                "workspace", Collections.nCopies(ids.length, 0L).toArray());
        site.write(name, new TestFile(workspaces, TestColumn.fixed("id", 16, keys)).bytes());
    }
}
