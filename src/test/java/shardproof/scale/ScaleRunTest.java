package shardproof.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.cli.Result;
import shardproof.common.Ports;

/** Runs {@code scripts/scale-run} on two "machines", which are two addresses of loopback. */
@Tag("slow")
@Tag("tools")
class ScaleRunTest {
    private static final Path CHECKOUT = Path.of("").toAbsolutePath();
    private static final String FIRST = "127.0.0.1";
    private static final String SECOND = "127.0.0.2";
    private static final int PORTS_PER_MACHINE = 12;

    private final int port;

    @TempDir
    private Path folder;

    ScaleRunTest() throws IOException {
        port = Ports.take(2 * PORTS_PER_MACHINE);
    }

    @Test
    void twoStoresAndTwoWorkersGiveTheGeneratorsAnswer() throws Exception {
        Result.of(Result.process(CHECKOUT, "scripts/install-tools", "seaweedfs"))
                .expect(0);

        // Over 1,000 directories, so that the router has to merge and continue listings.
        String options = "--run tiny --rows 20000 --workspaces 1500 --shards 4 -- --narrow";
        assertThat(runOnBoth(options))
                .contains("2 workers", "2 of 4 shards VERIFIED", "exactly the generator's answer");
        assertThat(folder.resolve(FIRST + "/tiny.log")).content().doesNotContain("set aside");

        Result report = Result.of(Result.process(
                CHECKOUT,
                "scripts/scale-report",
                folder.resolve(FIRST + "/tiny.timeline.gz"),
                folder.resolve(SECOND + "/tiny.timeline.gz")));
        assertThat(report.expect(0).out())
                .contains("on 2 workers", "| Scan |", "| Read again |", "| PUT, work store |");
    }

    @Test
    void aDamagedEstateIsRepairedCertifiedAndReleased() throws Exception {
        Result.of(Result.process(CHECKOUT, "scripts/install-tools", "seaweedfs", "writers"))
                .expect(0);
        Path templates = folder.resolve("templates");
        Result.of(Result.process(CHECKOUT, ".tools/writers/bin/python", "tools/benchmark/templates.py", templates))
                .expect(0);

        assertThat(runOnBoth(
                        "--run estate --rows 1000000 --workspaces 20 --shards 2 --release --templates " + templates))
                .contains(
                        "1 of 2 shards VERIFIED",
                        "2 certificates",
                        "released exactly the 64 source files",
                        "audit --reread 4% passed");
    }

    @Test
    void anyOtherAnswerIsNoticed() throws Exception {
        String script = """
                from observer import wrong_shards
                def shard(number, verdict="MISMATCH", rows=9, key=1):
                    offenders = [{"kind": "missing", "key": {"id": key}}]
                    return {"shard": number, "verdict": verdict, "sourceRows": rows, "offenders": offenders}
                expected = [shard(number) for number in range(5)]
                given = [shard(0), shard(1, verdict="VERIFIED"), shard(2, rows=8), shard(3, key=2), shard(5)]
                print(wrong_shards({"shards": expected}, {"shards": given}))
                """;

        Result result = Result.of(Result.process(CHECKOUT.resolve("tools/scale"), "python3", "-c", script));

        assertThat(result.expect(0).out()).isEqualToIgnoringNewLines("[1, 2, 3, 4, 5]");
    }

    @AfterEach
    void stopServers() throws IOException, InterruptedException {
        for (String host : List.of(FIRST, SECOND)) {
            run(host, "--stop").expect(0);
        }
    }

    private String runOnBoth(String options) throws Exception {
        run(FIRST, "--make-secrets").expect(0);
        var second = new FutureTask<>(() -> run(SECOND, options));
        Thread.startVirtualThread(second);
        Result first = run(FIRST, options).expect(0);
        assertThat(second.get().expect(0).out()).isEmpty();
        return first.out();
    }

    private Result run(String host, String options) throws IOException, InterruptedException {
        String both = FIRST + "," + SECOND;
        ProcessBuilder process = Result.process(
                CHECKOUT,
                "scripts/scale-run",
                "--controls",
                FIRST,
                "--stores",
                both,
                "--workers",
                both,
                "--port",
                port);
        List<String> command = process.command();
        command.addAll(List.of("--secrets", folder.resolve("secrets").toString()));
        command.addAll(List.of("--me", host, "--dir", folder.resolve(host).toString()));
        command.addAll(List.of(options.split(" ")));
        return Result.of(process);
    }
}
