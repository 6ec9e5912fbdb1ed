package shardproof.control.custody.erase;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.control.MemorySite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Job;
import shardproof.job.Selection;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;

/**
 * Two jobs share an archive whose key is the title, and split it by ranges of the id. This is also how {@code lists-of-0.9.0.zip} came
 * to be: copy this class into a checkout of 0.9.0, run it with two empty folders, and pack the first.
 */
record FormerLists(MemorySite site) {
    static final String EARLY = "notes";
    static final String LATE = "later";
    private static final String INPUT = "s3://example/";

    static void main(String[] folders) throws IOException {
        for (boolean closed : List.of(false, true)) {
            // The second job's row has a listed key, and comes after the list.
            tell(folders, closed ? "twin-closed" : "twin-open", lists -> {
                lists.eraseTenant();
                lists.put("archive/3-late", new Row(3, 11, "a", "late"));
                lists.release(LATE, new Row(1, 11, "a", "kept"), new Row(3, 11, "a", "late"));
                lists.carryOut(closed);
            });
            // It is listed itself, and its export is released after the list.
            tell(folders, closed ? "sound-closed" : "sound-open", lists -> {
                lists.put("archive/3-late", new Row(3, 11, "a", "late"));
                lists.eraseTenant();
                lists.release(LATE, new Row(1, 11, "a", "kept"), new Row(3, 11, "a", "late"));
                lists.carryOut(closed);
            });
        }
    }

    Job job(String name) {
        return new Job(
                name,
                site.job().columns(),
                List.of("workspace", "title"),
                "workspace",
                null,
                List.of(new Job.Source(INPUT + name + "/", null, null)),
                INPUT + "archive/",
                10,
                List.of(),
                name.equals(EARLY) ? new Job.Range("id", null, "10") : new Job.Range("id", "10", null),
                false,
                null,
                SideSettings.NONE,
                ShardScheme.PLAIN);
    }

    void put(String file, Row... rows) {
        site.store.objects.put(
                INPUT + file + ".parquet", Row.file(List.of(rows)).bytes());
    }

    JobStatus audit(String name) {
        Reply.Auditing audit = site.service.call(new Request.Audit(job(name), null, null, false));
        return ended(audit.job(), audit.run());
    }

    private static void tell(String[] folders, String name, Consumer<FormerLists> story) throws IOException {
        try (var site = new MemorySite(Path.of(folders[1], name), null)) {
            var lists = new FormerLists(site);
            lists.put("archive/1", new Row(1, 1, "a", "kept"), new Row(1, 11, "a", "kept"));
            lists.put("archive/3-early", new Row(3, 1, "a", "early"));
            lists.release(EARLY, new Row(1, 1, "a", "kept"), new Row(3, 1, "a", "early"));
            story.accept(lists);
            site.save(Path.of(folders[0], name));
        }
    }

    private void eraseTenant() {
        var rows = new Selection(List.of("workspace"), List.of(List.of("3")), null, List.of());
        site.service.call(new Request.Erase(job(EARLY), "asked", rows, false, List.of(), false, Map.of()));
    }

    private void carryOut(boolean wanted) {
        if (wanted) {
            site.delete("archive/3-");
        }
        audit(EARLY);
        audit(LATE);
    }

    private void release(String name, Row... rows) {
        Job job = job(name);
        put(name + "/export", rows);
        ended(
                job,
                site.service
                        .call(new Request.Verify(job, null, List.of(0), false, false))
                        .run());
        site.service.call(new Request.Check(job, List.of(new Request.Claim(0, null, null)), true));
        site.delete(name + "/");
    }

    private JobStatus ended(Job job, long run) {
        var status = new Request.Status(job.name(), job, List.of(0), true);
        Site.await(() -> site.service.call(status).finishedRun() >= run);
        return site.service.call(status);
    }
}
