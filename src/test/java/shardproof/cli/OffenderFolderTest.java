package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.FullList;
import shardproof.api.Request;
import shardproof.common.LostOutputException;
import shardproof.job.Job;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/** A list of offenders that cannot be saved. */
class OffenderFolderTest {
    private static final FullList NO_KEYS = new FullList("7f", List.of(), List.of(), 0, Map.of(), "");
    private static final Api UNUSED = new Api() {
        @Override
        public <R> R call(Request<R> request) {
            throw new AssertionError(request);
        }
    };

    @TempDir
    Path root;

    @Test
    void aFailedWriteIsNoOutageOfTheService() throws IOException {
        Path out = root.resolve("out");
        OffenderFolder files = folder(out);
        Files.delete(out);
        Files.createFile(out);

        assertThatThrownBy(() -> files.fetch(UNUSED, NO_KEYS)).isInstanceOf(LostOutputException.class);
    }

    @Test
    void aListThatCannotBeFinishedLeavesNoPart() throws IOException {
        Path out = root.resolve("out");
        try (OffenderFolder files = folder(out)) {
            files.fetch(UNUSED, NO_KEYS);
            Files.createFile(out.resolve("_SUCCESS"));

            assertThatThrownBy(files::publish).isInstanceOf(IOException.class);
        }
        Files.delete(out.resolve("_SUCCESS"));
        assertThat(out).isEmptyDirectory();

        try (OffenderFolder files = folder(out)) {
            files.fetch(UNUSED, NO_KEYS);
            files.publish();
        }
        assertThat(out.toFile().list()).containsExactlyInAnyOrder("_SUCCESS", "part-00000.parquet");
    }

    private OffenderFolder folder(Path out) throws IOException {
        var job = new Job(
                "notes",
                List.of(new Column("id", ColumnType.INT)),
                List.of("id"),
                "id",
                null,
                List.of(new Job.Source(root + "/source/", null, null)),
                root + "/archive/",
                10);
        return new OffenderFolder(out, job, null);
    }
}
