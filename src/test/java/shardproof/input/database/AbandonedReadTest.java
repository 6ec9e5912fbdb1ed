package shardproof.input.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.control.ControlService;
import shardproof.ledger.Ledger;
import shardproof.log.local.LocalLog;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.task.DatabaseResult;
import shardproof.worker.Worker;

/** A client of the API may send one request, with its id, again and again. */
class AbandonedReadTest extends OnNotes {
    @Test
    void theSlicesOfACallerWhoHasLeftServeNoLaterRequest() throws Exception {
        String url = url("postgres", "127.0.0.1", "?sslrootcert=" + server.certificate());
        jobWithSource("body: string", "database: '" + url + "', table: notes, rowsPerSecond: 50");
        run("verify", jobFile).expect(0);
        var release = new Request.Check(null, List.of(new Request.Claim(0, null, null)), true).withId("always");
        var ledger = new Ledger();
        try (Store store = Stores.open();
                LocalLog log = LocalLog.open(root.resolve("state/ledger"), ledger);
                var control = ControlService.start(
                        ledger, log, store, root.toRealPath().resolve("state/work") + "/", Duration.ZERO)) {
            Api api = new Api() {
                @Override
                public <R> R call(Request<R> request) {
                    return control.handle(Caller.staying("client"), request).join();
                }
            };
            try (var _ = Worker.start("local", api, store, root.resolve("spool"), 2)) {
                var left = new AtomicBoolean();
                var given = control.handle(new Caller("client", left::get), release);
                awaitThat(() -> hasSlices(ledger));
                left.set(true);
                awaitThat(() -> given.isDone() && !hasSlices(ledger));
                admin.execute("UPDATE notes SET body = 'edited' WHERE id = 0");

                assertThat(api.call(release).outcomes().getFirst().code()).isEqualTo(Code.DATABASE_DIFFERS);

                admin.execute("UPDATE notes SET body = 'note 0' WHERE id = 0");
                assertThat(api.call(release).outcomes().getFirst().refusal()).isNull();
            }
        }
    }

    private static boolean hasSlices(Ledger ledger) {
        return ledger.results("notes").values().stream()
                .anyMatch(kept -> kept.result() instanceof DatabaseResult.SliceRead);
    }
}
