package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.JobStatus;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.certificate.ActRecord;
import shardproof.control.Auditor;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Selection;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.OpenErasures;
import shardproof.task.ListIndex;
import shardproof.task.StoredSelector;

/** What the tests of erasures share. Workspaces 0 and 3 lie in shard 0, 1 and 4 in shard 1, and 2 and 5 in shard 2. */
public abstract class OnErasures extends OnSite {
    public static final List<String> PASSED = List.of("0 VERIFIED", "1 VERIFIED", "2 VERIFIED");

    public static Selection matching(String column, Object... values) {
        return new Selection(
                List.of(column),
                Stream.of(values).map(value -> List.of(value.toString())).toList(),
                null,
                List.of());
    }

    public static Selection tenants(Object... workspaces) {
        return matching("workspace", workspaces);
    }

    public static Selection idsBefore(int id) {
        return new Selection(List.of(), List.of(), new Selection.Value("id", Integer.toString(id)), List.of());
    }

    static Selection setting(Selection rows, String column, @Nullable String text) {
        return new Selection(rows.columns(), rows.lines(), rows.before(), List.of(new Selection.Value(column, text)));
    }

    public void releaseAll() throws IOException {
        assertThat(site.verifyAndRelease().shards()).map(ShardStatus::released).containsOnly(true);
        site.delete("source");
    }

    /** Gives both sides a file with one late row. */
    public void writeLate(int workspace, int id) throws IOException {
        site.write(Site.source(workspace) + "-" + id, Row.range(workspace, id, id));
        site.write(Site.archive(workspace) + "-" + id, Row.range(workspace, id, id));
    }

    /** After an acceptance, it lets the shards take new rows again. */
    public Reply.Acted ask(@Nullable Selection rows, boolean gone, boolean dryRun, Integer... shards) {
        return UnlistedAdvice.follow(
                site.call(new Request.Erase(site.job(), "a request", rows, gone, List.of(shards), dryRun, Map.of())),
                site::call);
    }

    /** An acceptance of some tenants, or else of a shard, whose warnings nobody heeds. */
    Reply.Acted accept(@Nullable Selection tenants, int shard) {
        return site.call(new Request.Erase(
                site.job(), "lost", tenants, true, tenants == null ? List.of(shard) : List.of(), false, Map.of()));
    }

    public ActRecord erase(Selection rows) {
        return recorded(ask(rows, false, false));
    }

    public Reply.Acted askAmong(Selection rows, String... jobs) {
        return site.call(
                new Request.Erase(site.job(), "a request", rows, false, List.of(), false, Map.of(), List.of(jobs)));
    }

    public ActRecord gone(Object... workspaces) {
        return recorded(ask(tenants(workspaces), true, false));
    }

    public Reply.Acted withdraw(ActRecord erasure) {
        return site.call(new Request.Withdraw(null, List.of(), List.of(erasure.id()), "a mistake", false));
    }

    public Reply.Acted retire(ActRecord erasure) {
        return site.call(new Request.Retire(null, List.of(), List.of(erasure.id()), "its list is lost", false));
    }

    /** Deletes the index of an erasure's list, or else its pieces. */
    void loseList(ActRecord erasure, boolean index) throws IOException {
        Custody custody = ledger().state("notes").custody();
        for (StoredSelector each : Iterables.concat(
                OpenErasures.of(custody).selectors(), custody.closedLists().all())) {
            for (String name : each.erasure().equals(erasure.id()) ? each.list().indexes() : List.<String>of()) {
                List<ListIndex.Piece> pieces = ListIndex.parse(
                                Files.readAllBytes(site.path("state/work/evidence/" + name)))
                        .pieces()
                        .toList();
                for (String lost : index ? List.of(name) : Lists.transform(pieces, ListIndex.Piece::name)) {
                    site.delete("state/work/evidence/" + lost);
                }
            }
        }
        // Sums that were made with the list would still stand.
        site.delete("state/work/scratch");
    }

    public static ActRecord recorded(Reply.Acted acted) {
        assertThat(acted.refusal()).isNull();
        assertThat(acted.signed()).isNotNull();
        return acted.act();
    }

    public JobStatus audit() throws InterruptedException {
        return new Auditor(site).audit(null);
    }

    /** Requires that an audit passes, and shows open erasures with so many rows left. */
    public void passes(long... rowsLeft) throws InterruptedException {
        JobStatus audit = audit();
        assertThat(audit.shards()).map(ShardStatus::verdict).containsOnly(Verdict.VERIFIED);
        assertThat(audit.erasures()).map(JobStatus.OpenErasure::rowsLeft).isEqualTo(Longs.asList(rowsLeft));
    }

    /** Requires that an audit fails, and returns each damaged tenant as {@code value expected found}. */
    public List<String> damaged() throws InterruptedException {
        JobStatus audit = audit();
        assertThat(audit.lastAudit().passed()).isFalse();
        return audit.shards().stream()
                .flatMap(shard -> shard.damaged().stream())
                .map(tenant -> tenant.value() + " " + tenant.expectedRows() + " " + tenant.foundRows())
                .toList();
    }

    public Ledger ledger() throws IOException {
        var ledger = new Ledger();
        LocalLog.read(site.path("state/ledger"), ledger);
        return ledger;
    }

    /** The files below the state folder that hold this text. */
    List<Path> holding(String text) throws IOException {
        return holding("state", text);
    }

    List<Path> holding(String folder, String text) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : site.filesBelow(folder)) {
            if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                found.add(file);
            }
        }
        return found;
    }
}
