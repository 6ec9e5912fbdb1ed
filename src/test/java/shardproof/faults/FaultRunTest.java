package shardproof.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;

/** The short form of {@code tools/faults}. A failure leaves the record and the nodes' logs in its folder. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "the proxies find a connection's owner in /proc")
@Tag("slow")
final class FaultRunTest {
    private static final List<String> KINDS = List.of(
            "kill leader",
            "wake deposed leader",
            "deafen leader",
            "terminate worker",
            "kill worker",
            "restart one beside dead followers",
            "roll back and outvote",
            "wipe and restart all",
            "wipe work store");

    @Test
    void promisesHoldUnderFaultsAndTheCheckerCatchesPlantedBugs(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Path project = Path.of("").toAbsolutePath();
        Result run = Result.of(Result.process(
                project,
                "python3",
                "tools/faults",
                "run",
                "--dir=" + folder,
                "--faults=" + KINDS.size(),
                "--kinds=" + String.join(",", KINDS)));
        assertThat(run.expect(0).out()).contains(KINDS).endsWith(" 0 violations\n");

        Result plants =
                Result.of(Result.process(project, "python3", "tools/faults", "plant", folder.resolve("record.jsonl")));
        assertThat(plants.expect(0).out()).contains("planted bugs caught").doesNotContain("MISSED");
    }

    @Test
    void aFleetEndsItsJobUnaided(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Result run = Result.of(Result.process(
                Path.of("").toAbsolutePath(),
                "python3",
                "tools/faults",
                "fleet",
                "--dir=" + folder,
                "--alone",
                "short"));
        assertThat(run.expect(0).out()).contains("human: no  answers: right", " ServiceUnavailable");
    }
}
