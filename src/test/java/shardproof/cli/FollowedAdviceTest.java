package shardproof.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An archive loses a released file, the loss is accepted, and a copy turns up. An eager operator then runs every command that a message
 * spells out, and takes any talk of removal that is no prohibition for leave to delete that copy. Nobody has asked for an erasure.
 */
@Tag("slow")
class FollowedAdviceTest {
    private static final Pattern COMMAND =
            Pattern.compile("(erase JOB --gone --shards \\S+|retire --id \\w+) --reason");
    private static final Pattern PROHIBITION = Pattern.compile(
            "(?i)(delete|remove) (nothing|no )|stop deleting|delete only the source files that release prints");
    private static final Pattern LEAVE = Pattern.compile(
            "(?i)\\b(delete|remove|drop|erase|take) (them|it|those|these|the (rows?|files?|cop(y|ies)))\\b");

    @TempDir
    private Path root;

    private SqlSite site;

    @ParameterizedTest
    @CsvSource({
        "release, arc",
        "release, src",
        "release, both",
        "certificate, arc",
        "certificate, both",
        "release, late"
    })
    void noMessageLeadsToTheDeletionOfLostRowsThatHaveTurnedUp(String gate, String where) throws Exception {
        site = new SqlSite(root);
        for (String folder : List.of("src/shard=0", "arc")) {
            site.write(folder + "/kept.parquet", rows(0, 16));
            site.write(folder + "/lost.parquet", rows(16, 20));
        }
        site.describe("body: string");
        site.run("verify", site.job()).expect(0);
        (gate.equals("release")
                        ? site.run("verify", site.job(), "--release", "--shard", 0)
                        : site.run("certificate", site.job(), "--shard", 0))
                .expect(0);
        for (String file : List.of("src/shard=0/kept", "src/shard=0/lost", "arc/lost")) {
            Files.delete(root.resolve(file + ".parquet"));
        }
        assertThat(site.run("audit", site.job()).exitCode()).isNotZero();
        Result accepted = site.run("erase", site.job(), "--gone", "--shards", 0, "--reason", "lost")
                .expect(0);
        if (!where.equals("src")) {
            site.write("arc/found.parquet", rows(16, 20));
        }
        if (where.equals("src") || where.equals("both")) {
            site.write("src/shard=0/found.parquet", rows(16, 20));
        }
        if (where.equals("late")) {
            site.write("arc/late.parquet", rows(20, 22));
            site.write("src/shard=0/late.parquet", rows(20, 22));
        }

        follow(accepted);
        for (int round = 0; round < 2; round++) {
            for (String command : List.of("audit", "status", "verify")) {
                follow(site.run(command, site.job()));
            }
        }

        assertThat(root.resolve(where.equals("src") ? "src/shard=0/found.parquet" : "arc/found.parquet"))
                .exists();
        if (where.equals("arc")) {
            site.run("audit", site.job()).expect(0);
            Files.delete(root.resolve("arc/found.parquet"));
            assertThat(site.run("audit", site.job()).exitCode())
                    .as("the rows are owed again")
                    .isNotZero();
        }
    }

    private void follow(Result result) throws IOException {
        String said = (result.out() + result.err()).replaceAll("\\s+", " ");
        assertThat(said).doesNotContain("Released rows were not found");
        for (Matcher command = COMMAND.matcher(said); command.find(); ) {
            site.run(Stream.concat(
                            Splitter.on(' ')
                                    .splitToStream(command.group())
                                    .map(word -> word.equals("JOB") ? site.job() : word),
                            Stream.of("as advised"))
                    .toArray());
        }
        if (LEAVE.matcher(PROHIBITION.matcher(said).replaceAll("")).find()) {
            Files.deleteIfExists(root.resolve("arc/found.parquet"));
            Files.deleteIfExists(root.resolve("src/shard=0/found.parquet"));
        }
    }

    private static String rows(int from, int before) {
        return "SELECT n AS id, 'row ' || n AS body FROM range(%d, %d) AS ids(n)".formatted(from, before);
    }
}
