package shardproof.input.database;

import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

/** A sound table that is still refused. No row is lost. */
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
}
