package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.Api;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.cli.client.CancelSignal;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Jvm;
import shardproof.control.LocalService;
import shardproof.generate.Expected;
import shardproof.generate.JobYaml;
import shardproof.ledger.Ledger;
import shardproof.ledger.ListingCommand;
import shardproof.log.local.LocalLog;
import tools.jackson.databind.JsonNode;

class VerifyCommandTest {
    @TempDir
    Path root;

    @Test
    void statusSaysThatTheGateIsShutThoughNoRunHasEndedOnTheDoubt() throws IOException {
        Site site = Site.generate(root, "--damage", "none");
        assertThat(site.onJob("verify").expect(0).out()).doesNotContain("NO CERTIFICATE");
        try (LocalLog log = LocalLog.open(site.state().resolve("ledger"), new Ledger())) {
            log.append(Ledger.encode(new ListingCommand.Doubt(JobYaml.NAME, "a.parquet: connection reset")))
                    .join();
        }

        assertThat(site.onJob("status").expect(3).out().lines().toList().getLast())
                .startsWith("NO CERTIFICATE PASSES")
                .endsWith("a.parquet: connection reset");
        assertThat(site.onJob("status").out()).contains("Delete nothing until verify has read the archive again");
        assertThat(site.onJob("status", "--json").json().get("doubt").asString())
                .contains("connection reset");
        assertThat(site.onJob("verify", "--json").expect(0).json().has("doubt")).isFalse();
    }

    @Test
    void printsOneObjectWithTheRightAnswerAndStatusRepeatsIt() throws IOException {
        Site site = Site.generate(root);
        Result verified = site.onJob("verify", "--json").expect(1);
        assertThat(verified.out().lines()).hasSize(1);
        Expected expected = Expected.read(site.data().resolve(Expected.FILE_NAME));
        assertThat(expected.differences(Json.MAPPER.readValue(verified.out(), JobStatus.class)))
                .isEmpty();
        JsonNode shards = verified.json().get("shards");
        assertThat(site.onJob("status", "--json").expect(1).json().get("shards"))
                .isEqualTo(shards);
        for (Expected.Shard shard : expected.shards()) {
            site.onJob("status", "--shards", shard.shard()).expect(shard.damaged() ? 1 : 0);
            assertThat(shards.get(shard.shard()).get("manifest").asString()).matches("sha256:[0-9a-f]{64}");
        }
        assertThat(site.onJob("status").out())
                .contains("MISMATCH", "document_id", "2 VERIFIED, 2 MISMATCH", "last compared");
    }

    @Test
    void shardsOutsideTheScopeDoNotCount() throws IOException {
        Site site = Site.clean(root);
        assertThat(site.onJob("status").expect(2).err()).contains(site.state().toString());
        assertThat(site.state()).doesNotExist();
        Path cut = Site.dataFiles(site.sourceFolder(3)).getFirst();
        Files.writeString(cut, "PAR1");
        assertThat(site.onJob("verify", "--shards", "0-1", "--json")
                        .expect(0)
                        .json()
                        .get("shards"))
                .hasSize(2);
        assertThat(site.onJob("status").expect(3).out()).contains("2 PENDING");
        assertThat(site.onJob("verify").expect(3).out()).contains("REFUSED", cut.toString());
        site.onJob("cancel").expect(0);
        site.onJob("status", "--shards", "0-2").expect(0);
    }

    @Test
    @Timeout(120)
    void cancelReachesTheProcessThatHoldsTheStateFolder() throws Exception {
        Site site = Site.clean(root);
        site.onJob("verify").expect(0);
        List<Request<?>> seen = new ArrayList<>();
        CompletableFuture<Result> cancel;
        try (LocalService holder = LocalService.open(site.state())) {
            var poller = new CancelSignal(site.state(), new Api() {
                @Override
                public <R> R call(Request<R> request) {
                    seen.add(request);
                    return holder.call(request);
                }
            });
            cancel = CompletableFuture.supplyAsync(() -> site.onJob("cancel"));
            while (!seen.contains(new Request.Cancel(JobYaml.NAME))) {
                assertThat(cancel).isNotDone();
                poller.call(new Request.Status(JobYaml.NAME, null, List.of(), false));
                Thread.sleep(10);
            }
        }
        cancel.get().expect(0);
        assertThat(site.state()).isDirectoryNotContaining("glob:**/cancel-*");
        site.onJob("verify").expect(0);
    }

    @Test
    @Timeout(120)
    void aCancelThatWasKilledCancelsNoLaterRun() throws Exception {
        Site site = Site.clean(root);
        try (var _ = LocalService.open(site.state())) {
            Process cancel = Jvm.process(
                            List.of(), Main.class, List.of("cancel", site.job().toString(), "--state=" + site.state()))
                    .start();
            while (cancel.isAlive() && !Files.exists(site.state().resolve("cancel-" + JobYaml.NAME))) {
                Thread.sleep(10);
            }
            assertThat(cancel.destroyForcibly().waitFor()).isEqualTo(137);
        }
        assertThat(site.onJob("verify", "--json").expect(0).json().has("note")).isFalse();
    }

    @Test
    void namesStraysWithoutLettingThemActOnTheTerminal() throws IOException {
        Site site = Site.clean(root);
        Files.writeString(site.data().resolve("source/\u001b[2Jstray\u009b"), "x");
        assertThat(site.onJob("verify").expect(0).out()).contains("source/\\u{1b}[2Jstray\\u{9b}");
        Result json = site.onJob("status", "--json");
        assertThat(json.out()).matches("[ -~]+\n");
        assertThat(json.json().get("strays").get(0).asString()).endsWith("\u001b[2Jstray\u009b");
    }

    @Test
    void aWrongCallExitsWithTwoAndNamesTheCause() throws IOException {
        Site site = Site.clean(root);
        Path file = Files.writeString(root.resolve("file"), "name: [");
        assertWrong(Result.run(), "Usage");
        assertWrong(Result.run("verfy"), "verify");
        assertWrong(Result.run("verify", site.job()), "--state");
        assertWrong(site.onJob("verify", "--server", "https://127.0.0.1:1"), "either");
        assertWrong(site.run("verify", root.resolve("absent.yaml")), "absent.yaml");
        assertWrong(site.run("verify", file), file.toString());
        assertWrong(Result.run("verify", site.job(), "--state", file), file.toString());
        assertWrong(site.onJob("verify", "--shards", "2-9"), "no shard 9");
        assertWrong(site.onJob("verify", "--release"), "--shards");
        assertWrong(site.onJob("certificate"), "--shard");
        assertWrong(site.onJob("certificate", "--shard", "0-1"), "not a shard's number");
        assertWrong(site.onJob("certificate", "--shards", "0-1"), "--out");
        assertWrong(site.run("check", root.resolve("absent.json"), "--shard", 0), "absent.json");
        assertWrong(site.run("check", file, "--shards", "0-1"), "folder");
        assertThat(site.state()).doesNotExist();
    }

    @Test
    void everyCommandHasHelpAndASectionInTheManual() throws IOException {
        String manual = Files.readString(Path.of("docs/commands.md"));
        List<String> commands = List.copyOf(Main.commands().keySet());
        assertThat(Result.run("--help").expect(0).out()).contains(commands);
        for (String command : commands) {
            assertThat(Result.run(command, "--help").expect(0).out()).startsWith("Usage: shardproof " + command);
            assertThat(manual).contains("| `" + command);
        }
    }

    @Test
    void outputThatIsLostIsACrash() throws IOException {
        OutputStream closed = OutputStream.nullOutputStream();
        closed.close();
        var out = new PrintWriter(closed, false, UTF_8);
        assertThat(Main.run(out, new PrintWriter(new StringWriter()), "--help")).isGreaterThan(3);
    }

    private static void assertWrong(Result result, String cause) {
        assertThat(result.expect(2).err()).contains(cause);
        assertThat(result.out()).isEmpty();
    }

    @Test
    void everyCodeIsInTheManual() throws IOException {
        assertThat(Files.readString(Path.of("docs/commands.md")))
                .contains(Stream.of(Code.values()).map(code -> "`" + code + "`").toList());
    }
}
