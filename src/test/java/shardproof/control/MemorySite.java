package shardproof.control;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.workstore.MemoryStore;

/** A job of one shard in a store in memory. Its paths are the same on any machine, so a saved state goes on where it stopped. */
public final class MemorySite implements AutoCloseable {
    private static final String INPUT = "s3://example/";

    public final MemoryStore store = new MemoryStore();
    public final LocalService service;
    private final Path state;
    private String name = "notes";
    private String source = "source";
    private String archive = "archive";

    /** Opens what {@link #save} has written, if there is any. */
    public MemorySite(Path state, @Nullable Path saved) throws IOException {
        this.state = Files.createDirectories(state).toRealPath();
        for (Path file : saved == null ? List.<Path>of() : filesBelow(saved)) {
            String name = saved.relativize(file).toString();
            if (name.startsWith("ledger/")) {
                write(state.resolve(name), Files.readAllBytes(file));
            } else if (name.startsWith("work/")) {
                store.objects.put(work() + name.substring("work/".length()), Files.readAllBytes(file));
            } else {
                store.objects.put(INPUT + name, Files.readAllBytes(file));
            }
        }
        service = LocalService.open(state, store, 2);
    }

    public Job job() {
        return new Job(
                name,
                List.of(
                        new Column("workspace", ColumnType.INT),
                        new Column("id", ColumnType.INT),
                        new Column("title", ColumnType.STRING),
                        new Column("body", ColumnType.STRING)),
                List.of("workspace", "id"),
                "workspace",
                null,
                List.of(new Job.Source(INPUT + source + "/", null, null)),
                INPUT + archive + "/",
                10);
    }

    /** Gives each tenant its three rows. */
    public void put(String folder, int... tenants) {
        for (int tenant : tenants) {
            store.objects.put(
                    INPUT + folder + "/" + tenant + "-first.parquet",
                    Row.file(Row.all(tenant)).bytes());
        }
    }

    public void putLate(int tenant) {
        for (String folder : List.of("source", archive)) {
            store.objects.put(
                    INPUT + folder + "/" + tenant + "-late.parquet",
                    Row.file(Row.range(tenant, 7, 7)).bytes());
        }
    }

    /** Gives the archive one file, with the first rows of some tenants and the late rows of others. */
    public void compact(List<Integer> first, List<Integer> late) {
        delete(archive + "/");
        List<Row> rows = Stream.concat(
                        first.stream().map(Row::all), late.stream().map(tenant -> Row.range(tenant, 7, 7)))
                .flatMap(List::stream)
                .toList();
        store.objects.put(INPUT + archive + "/all.parquet", Row.file(rows).bytes());
    }

    public void delete(String prefix) {
        store.objects.keySet().removeIf(path -> path.startsWith(INPUT + prefix));
    }

    public void moveTo(String folder) {
        archive = folder;
    }

    public void becomeOtherJob() {
        name = "other";
        source = "other/source";
        archive = "other/archive";
    }

    public void wipeWorkStore() {
        store.objects.keySet().removeIf(path -> !path.startsWith(INPUT));
    }

    public JobStatus verify() {
        return ended(
                job(),
                service.call(new Request.Verify(job(), null, List.of(0), false, false))
                        .run());
    }

    public Reply.Checked gate(boolean release, @Nullable String waiver) {
        verify();
        var request = new Request.Check(job(), List.of(new Request.Claim(0, null, null)), release);
        return waiver == null ? service.call(request) : ShownRisks.waive(service::call, request, waiver);
    }

    public JobStatus audit() {
        Reply.Auditing audit = service.call(new Request.Audit(job(), null, null, false));
        return ended(audit.job(), audit.run());
    }

    private JobStatus ended(Job job, long run) {
        var status = new Request.Status(job.name(), job, List.of(0), true);
        Site.await(() -> service.call(status).finishedRun() >= run);
        return service.call(status);
    }

    /** Returns the act's id. */
    public String erase(int tenant) {
        var rows = new Selection(List.of("workspace"), List.of(List.of(Integer.toString(tenant))), null, List.of());
        return service.call(new Request.Erase(job(), "request " + tenant, rows, false, List.of(), false, Map.of()))
                .act()
                .id();
    }

    public void accept() {
        service.call(new Request.Erase(job(), "as it is", null, true, List.of(0), false, Map.of()));
    }

    public void withdraw(String id) {
        service.call(new Request.Withdraw(null, List.of(), List.of(id), "a mistake", false));
    }

    public byte[] export() {
        return service.call(new Request.Export("notes")).bytes();
    }

    public void restore(byte[] export) {
        service.call(new Request.Import(export));
    }

    /** Saves the ledger, the store and an export. Without its marks, the ledger does not count as a backup. */
    public void save(Path folder) throws IOException {
        for (Path file : filesBelow(state.resolve("ledger"))) {
            if (!Set.of("mark", "branch", "witnesses", "lock")
                    .contains(file.getFileName().toString())) {
                write(folder.resolve("ledger/" + file.getFileName()), Files.readAllBytes(file));
            }
        }
        for (Map.Entry<String, byte[]> object : store.objects.entrySet()) {
            write(folder.resolve(object.getKey().replace(work(), "work/").replace(INPUT, "")), object.getValue());
        }
        write(folder.resolve("export.json"), export());
    }

    @Override
    public void close() throws IOException {
        service.close();
    }

    private String work() {
        return LocalService.workFolder(state);
    }

    private static void write(Path file, byte[] content) throws IOException {
        MoreFiles.createParentDirectories(file);
        Files.write(file, content);
    }

    private static List<Path> filesBelow(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }
}
