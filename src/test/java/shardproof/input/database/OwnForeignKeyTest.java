package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each note refers to the one before it. */
class OwnForeignKeyTest extends OnNotes {
    private static final String EXPORT = "path: 'source/shard={shard}/', uncompared: [parent]";

    @BeforeEach
    void linkTheNotes() throws Exception {
        admin.execute("ALTER TABLE notes ADD parent int CONSTRAINT previous REFERENCES notes;"
                + " UPDATE notes SET parent = id - 2 WHERE id > 0");
    }

    @Test
    void oneSliceIsDeletedAtOnce() throws Exception {
        describeSource(EXPORT);
        certify();

        release(0, "--sql", "delete");
        runScript(0);

        assertThat(rowsLeft()).isZero();
    }

    @Test
    void severalAreReleasedOnlyIfTheKeyIsToBeRemoved() throws Exception {
        describeSource(EXPORT + ", rowsPerSecond: 200");
        certify();
        assertThat(run("release", script.getParent(), "--shards", 0, "--out", script.getParent(), "--sql", "delete")
                        .err())
                .contains("database-side-effect", "previous");

        release(0, "--sql", "delete", "--sql-allow", "previous");
        admin.execute("ALTER TABLE notes DROP CONSTRAINT previous");
        runScript(0);

        assertThat(rowsLeft()).isZero();
    }
}
