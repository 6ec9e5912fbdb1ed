package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.job.DatabaseUrl;

/** Sound tables that are still refused. None of these loses a row. */
class OpenDatabaseBugsTest extends OnNotes {

    @Test
    @KnownBug("a released row that the application deletes blocks the deletion of its slice")
    void theRestOfASliceCanGoAfterOneOfItsRows() throws Exception {
        describeSource("path: 'source/shard=0/'");
        certify();
        release(0, "--sql=delete");
        admin.execute("DELETE FROM notes WHERE id = 300");

        release(0, "--sql=delete");
    }

    @Test
    @KnownBug(
            "after an erasure, a late row among the released ones of a table that is the source has to be exported alone")
    void aLateRowAmongReleasedOnesIsATopUpAfterAnErasure() throws Exception {
        addRows("erased", "generate_series(1, 1)");
        describeSource("");
        certify();
        release(0, "--sql=delete");
        run("erase", jobFile, "--match", Files.writeString(root.resolve("left.csv"), "id\n1\n"), "--reason=left")
                .expect(0);
        Files.delete(root.resolve("archive/erased.parquet"));
        run("audit", jobFile).expect(0);
        addRows("late", "generate_series(301, 301)");

        certify();
    }

    }
