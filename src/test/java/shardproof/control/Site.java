package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Event;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.common.ShortRefusals;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.ledger.Command;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;
import shardproof.reconcile.Verdict;
import shardproof.rules.ShardState;

/**
 * A small table in a folder, and a service that verifies it. It starts sound: three shards, each with one source file
 * for each of two workspaces, and an archive with one file a workspace.
 */
public final class Site implements AutoCloseable {
    public static final String JOB = """
            name: notes
            columns: {workspace: int, id: int, title: string, body: string}
            key: [workspace, id]
            shards: {count: 3, column: workspace, rule: modulo}
            archive:
              path: archive/workspace={workspace}/
            source:
              path: source/shard={shard}/
            """;
    public static final int SHARDS = 3;
    public static final int WORKSPACES = 6;

    private static final int SLOTS = 3;
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    public final WatchedStore store = new WatchedStore();

    private final Path root;
    private @Nullable LocalService service;
    private @Nullable Api standIn;

    public Site(Path folder) throws IOException {
        root = folder.toRealPath();
        write("job.yaml", JOB);
        for (int workspace = 0; workspace < WORKSPACES; workspace++) {
            writeBoth(workspace, Row.all(workspace));
        }
    }

    public static String source(int workspace) {
        return "source/shard=" + workspace % SHARDS + "/part-" + workspace + ".parquet";
    }

    public static String archive(int workspace) {
        return "archive/workspace=" + workspace + "/part.parquet";
    }

    public static List<Verdict> verdicts(JobStatus status) {
        return status.shards().stream().map(ShardStatus::verdict).toList();
    }

    /** Each is {@code kind workspace/id}. */
    public static List<String> offenders(JobStatus status, int shard) {
        assertThat(status.shards().get(shard).offenders())
                .as("offenders of %s", status.shards().get(shard))
                .isNotNull();
        return status.shards().get(shard).offenders().stream()
                .map(offender -> "%s %s/%s"
                        .formatted(
                                offender.kind().label(),
                                offender.key().get("workspace"),
                                offender.key().get("id")))
                .toList();
    }

    public static String reason(JobStatus status, int shard) {
        return status.shards().get(shard).reason();
    }

    public static @Nullable Code code(JobStatus status, int shard) {
        return status.shards().get(shard).code();
    }

    /** {@code named} are the paths, numbers and the like that the reason must give. */
    public static void assertRefused(Reply.Outcome outcome, Code code, String... named) {
        assertThat(outcome.code()).as("the code of %s", outcome).isEqualTo(code);
        assertThat(outcome.refusal()).isNotBlank();
        for (String each : named) {
            assertThat(outcome.refusal()).contains(each);
        }
    }

    /** {@code name} is that of the file or folder at fault, and begins with its side. */
    public void assertRefusedFor(JobStatus status, int shard, Code code, String name) {
        assertThat(status.shards().get(shard))
                .extracting(ShardStatus::verdict, ShardStatus::code, ShardStatus::side, ShardStatus::path)
                .containsExactly(Verdict.REFUSED, code, name.substring(0, name.indexOf('/')), root + "/" + name);
    }

    public static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline).as("the wait never ended").isNegative();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3));
        }
    }

    public Path path(String name) {
        return root.resolve(name);
    }

    public void writeBoth(int workspace, List<Row> rows) throws IOException {
        write(source(workspace), rows);
        write(archive(workspace), rows);
    }

    public void write(String name, List<Row> rows) throws IOException {
        write(name, Row.file(rows).bytes());
    }

    public void write(String name, String text) throws IOException {
        MoreFiles.createParentDirectories(path(name));
        Files.writeString(path(name), text);
    }

    public void write(String name, byte[] content) throws IOException {
        MoreFiles.createParentDirectories(path(name));
        Files.write(path(name), content);
    }

    public void move(String from, String to) throws IOException {
        MoreFiles.createParentDirectories(path(to));
        Files.move(path(from), path(to));
    }

    public void delete(String name) throws IOException {
        MoreFiles.deleteRecursively(path(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    public void rot(String name, byte[] content) throws IOException {
        assertThat(content).hasSize((int) Files.size(path(name)));
        store.rot(path(name).toString(), content);
    }

    public List<Path> filesBelow(String name) throws IOException {
        try (Stream<Path> all = Files.walk(path(name))) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Those in the evidence. */
    public List<Path> tallies() throws IOException {
        List<Path> tallies = new ArrayList<>();
        for (Path file : filesBelow("state/work/evidence")) {
            if (Files.readString(file, StandardCharsets.ISO_8859_1).startsWith("shardproof-tally")) {
                tallies.add(file);
            }
        }
        return tallies;
    }

    public void loseTallies() throws IOException {
        for (Path tally : tallies()) {
            Files.delete(tally);
        }
    }

    /** The input files that were read since the last call, once for each read. */
    public List<String> takeReads() {
        return store.takeReads().stream()
                .map(path -> root.relativize(Path.of(path)).toString())
                .toList();
    }

    public Job job() {
        return jobFile().job();
    }

    /** Sends requests to another service than the site's own. */
    public void use(Api other) {
        standIn = other;
    }

    public <R> R call(Request<R> request) {
        R reply = (standIn != null ? standIn : service()).call(request);
        switch (reply) {
            case JobStatus status ->
                status.shards().forEach(shard -> ShortRefusals.check(shard.code(), shard.reason()));
            case Reply.Checked checked ->
                checked.outcomes().forEach(outcome -> ShortRefusals.check(outcome.code(), outcome.refusal()));
            case Reply.Acted acted -> ShortRefusals.check(acted.code(), acted.refusal());
            default -> {}
        }
        return reply;
    }

    public JobStatus verify() {
        return finish(start(false, false));
    }

    public JobStatus audit() {
        return finish(start(true, false));
    }

    public JobStatus verifyAndRelease() {
        return finish(start(false, true));
    }

    public JobStatus verify(Integer... shards) {
        return finish(start(List.of(shards), false, false));
    }

    public long start(boolean afresh, boolean release) {
        return start(IntStream.range(0, job().shardCount()).boxed().toList(), afresh, release);
    }

    public long start(List<Integer> shards, boolean afresh, boolean release) {
        JobFile file = jobFile();
        return call(new Request.Verify(file.job(), file.map(), shards, afresh, release).withMoved(true))
                .run();
    }

    public JobStatus finish(long run) {
        Request.Status progress = new Request.Status(job().name(), null, List.of(), false);
        await(() -> call(progress).finishedRun() >= run);
        return status();
    }

    public JobStatus status() {
        Job job = job();
        return call(new Request.Status(job.name(), job, null, true));
    }

    public long counter(String name) {
        Map<String, Long> counters = status().counters();
        return counters.getOrDefault(name, 0L);
    }

    public List<Event> history(int shard) {
        return call(new Request.History(job().name(), shard)).events();
    }

    public String certificate(int shard) {
        Reply.Outcome outcome = fetch(shard);
        assertThat(outcome.refusal()).isNull();
        return outcome.signed().certificate();
    }

    /** Asks as {@code certificate} does. */
    public Reply.Outcome fetch(int shard) {
        return call(new Request.Check(job(), List.of(new Request.Claim(shard, null, null)), false, true))
                .outcomes()
                .getFirst();
    }

    public Reply.Outcome check(int shard, @Nullable String certificate) {
        return claim(new Request.Claim(shard, certificate, null), false);
    }

    public Reply.Outcome release(int shard, @Nullable String certificate) {
        return claim(new Request.Claim(shard, certificate, null), true);
    }

    /** Releases a shard, and returns the files that {@code release} would print. */
    public List<String> deletable(int shard) {
        Reply.Outcome outcome = release(shard, null);
        assertThat(outcome.refusal()).isNull();
        return files(outcome.deletable().stream().flatMap(page -> FileEntry.parsePage(node(page)).stream()));
    }

    /** The archive files that a shard's manifest names. */
    public List<String> archiveFiles(int shard) throws IOException {
        List<FileEntry> entries = new ArrayList<>();
        new Manifest(status().shards().get(shard).manifest(), this::node).forEachArchiveFile(entries::add);
        return files(entries.stream());
    }

    private byte[] node(String sha256) {
        return call(new Request.ManifestNode(sha256)).bytes();
    }

    private List<String> files(Stream<FileEntry> entries) {
        return entries.filter(entry -> entry.sha256() != null)
                .map(entry -> root.relativize(Path.of(entry.path())).toString())
                .toList();
    }

    /** Edits the job file, and verifies. */
    public JobStatus verifyAs(String job) throws IOException {
        write("job.yaml", job);
        return verify();
    }

    public ShardState shardState(int shard) throws IOException {
        Ledger ledger = new Ledger();
        LocalLog.read(path("state/ledger"), ledger);
        return ledger.state(job().name()).shard(shard);
    }

    /** Commits a command that no request gives. */
    public void append(Command command) throws IOException {
        append(command, StoredFormatsTest.NEWEST);
    }

    public void append(Command command, int format) throws IOException {
        String entry = new String(Ledger.encode(command), StandardCharsets.UTF_8)
                .replaceFirst("[0-9]+", Integer.toString(format));
        close();
        try (LocalLog log = LocalLog.open(path("state/ledger"), new Ledger())) {
            Ledger.decodeReply(
                    log.append(entry.getBytes(StandardCharsets.UTF_8)).join());
        }
    }

    public Reply.Outcome claim(Request.Claim claim, boolean release) {
        return call(new Request.Check(job(), List.of(claim), release))
                .outcomes()
                .getFirst();
    }

    /** Stops the service, whatever it is doing. The next request starts a new one on the same state. */
    @Override
    public void close() throws IOException {
        if (service != null) {
            service.close();
            service = null;
        }
    }

    public JobFile jobFile() {
        return JobFile.load(path("job.yaml"));
    }

    private synchronized LocalService service() {
        try {
            service = service != null ? service : LocalService.open(path("state"), store, SLOTS);
            return service;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
