package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Api;
import shardproof.api.Request;
import shardproof.control.Auditor;
import shardproof.control.DirectApi;
import shardproof.control.LoneLeader;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.WatchedStore;
import shardproof.task.Report;
import shardproof.task.ScanTask;
import shardproof.worker.TaskRunner;
import shardproof.worker.Worker;

/** Two attempts at one scan read a file before and after it rots, and the first reports after the second has found that. */
class LateReportTest extends OnSite {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEarlierReadDoesNotOverruleTheLater(boolean beforeTheSecondEnds) throws IOException {
        byte[] sound = Row.file(Row.all(1)).bytes();
        String file = site.path(archive(1)).toString();
        var first = new CompletableFuture<Report>();
        Worker.Runner runner = (given, context, beforeFile) -> {
            Report report = TaskRunner.run(given, context, beforeFile);
            if (given.task() instanceof ScanTask.Scan scan
                    && scan.chunk().span().holds(file)
                    && first.complete(report)) {
                site.store.rot(file, new byte[sound.length]);
                Report second = TaskRunner.run(given, context, beforeFile);
                return beforeTheSecondEnds ? report : second;
            }
            return report;
        };
        // A cut-off worker may store its objects after the run has swept.
        site.store.deletesNothing = true;
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 3, Executors.newCachedThreadPool(), runner)) {
                site.verify();
                api.call(new Request.Finish("cut-off", List.of(first.join())));

                site.verify();
                site.verify();

                assertThat(site.release(1, null).refusal()).isNotNull();
                site.rot(archive(1), sound);
                site.verify();
                assertThat(site.deletable(1)).hasSize(2);
            }
        }
    }

    @Test
    void norDoesItStandInForTheReadOfARollingAudit() throws Exception {
        String file = site.path(archive(1)).toString();
        var first = new CompletableFuture<Report>();
        Worker.Runner runner = (given, context, beforeFile) -> {
            Report report = TaskRunner.run(given, context, beforeFile);
            if (given.task() instanceof ScanTask.Scan scan
                    && scan.chunk().span().holds(file)) {
                first.complete(report);
            }
            return report;
        };
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 3, Executors.newCachedThreadPool(), runner)) {
                site.verifyAndRelease();
                site.rot(archive(1), Row.file(Row.altered(1)).bytes());
                site.store.once(
                        WatchedStore.Moment.BEFORE_LISTING,
                        "/archive/",
                        1,
                        () -> api.call(new Request.Finish("cut-off", List.of(first.join()))));

                assertThat(new Auditor(site).reread(1.0).lastAudit().passed()).isFalse();
            }
        }
    }

    @Test
    void norIsItDatedByALaterRun() throws Exception {
        String file = site.path(archive(1)).toString();
        var first = new CompletableFuture<Report>();
        var cancelled = new CompletableFuture<Void>();
        Worker.Runner runner = (given, context, beforeFile) -> {
            Report report = TaskRunner.run(given, context, beforeFile);
            if (given.task() instanceof ScanTask.Scan scan
                    && scan.chunk().span().holds(file)
                    && first.complete(report)) {
                cancelled.join();
            }
            return report;
        };
        try (LoneLeader leader = new LoneLeader(site)) {
            Api api = new DirectApi(leader.control, request -> request);
            site.use(api);
            try (var _ = Worker.start(
                    "test", api, site.store, site.path("spool"), 3, Executors.newCachedThreadPool(), runner)) {
                site.start(false, false);
                Report late = first.join();
                api.call(new Request.Cancel("notes"));
                api.call(new Request.Finish("cut-off", List.of(late)));
                cancelled.complete(null);
                site.takeReads();

                site.verify();

                assertThat(site.takeReads()).contains(archive(1));
            }
        }
    }
}
