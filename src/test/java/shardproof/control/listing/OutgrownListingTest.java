package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.common.FileTrees;
import shardproof.common.Jvm;
import shardproof.control.Site;

/** Listings of very long paths, in a process with a small heap. */
@Tag("slow")
@Timeout(600)
class OutgrownListingTest {
    private static final String DEEP = ("x".repeat(249) + "/").repeat(12);

    /** A file of this size is a chunk of its own, and takes no room on the disk. */
    private static final long FILE_BYTES = 16L << 30;

    private static final int FILES = 4000;

    enum Story {
        LATE_SOURCE_FILES_VOID_THEIR_SHARD,
        A_RELEASED_SHARD_TOO,
        BUT_NOT_ONE_THAT_IS_BEING_DELETED,
        LATE_ARCHIVE_FILES_VOID_ALL
    }

    @ParameterizedTest
    @EnumSource
    void whatARefusedListingHasSeenCounts(Story story, @TempDir Path folder) throws Exception {
        Jvm.runOnSmallHeap(96, OutgrownListingTest.class, folder, story.name()).assertSucceeded();
    }

    static void main(String[] arguments) throws IOException {
        try (var site = new Site(Path.of(arguments[0]))) {
            Story story = Story.valueOf(arguments[1]);
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
            if (story == Story.A_RELEASED_SHARD_TOO) {
                var _ = site.deletable(2);
            } else if (story == Story.BUT_NOT_ONE_THAT_IS_BEING_DELETED) {
                Files.delete(site.path(site.deletable(0).getFirst()));
            }
            boolean inArchive = story == Story.LATE_ARCHIVE_FILES_VOID_ALL;
            Path late = site.path(inArchive ? "archive/workspace=0/late" : "source/shard=2/late");
            fill(late);

            JobStatus status = site.verify();

            assertThat(verdicts(status))
                    .isEqualTo(inArchive ? List.of(REFUSED, REFUSED, REFUSED) : List.of(VERIFIED, VERIFIED, REFUSED));
            assertThat(Site.code(status, 2)).isEqualTo(Code.CONTROL_FULL);
            FileTrees.deleteIfExists(late);
            assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        }
    }

    private static void fill(Path folder) throws IOException {
        Path deep = Files.createDirectories(folder.resolve(DEEP));
        for (int file = 0; file < FILES; file++) {
            try (var sparse =
                    new RandomAccessFile(deep.resolve(file + ".parquet").toFile(), "rw")) {
                sparse.setLength(FILE_BYTES);
            }
        }
    }
}
