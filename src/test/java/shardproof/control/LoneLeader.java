package shardproof.control;

import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import shardproof.ledger.Ledger;
import shardproof.log.Log;
import shardproof.log.local.LocalLog;
import shardproof.store.Store;

/** A control service on a site's own log, for tests that bring their workers. */
public final class LoneLeader implements AutoCloseable {
    public final ControlService control;

    private final LocalLog log;

    public LoneLeader(Site site) throws IOException {
        this(site, site.store, site.path("work") + "/");
    }

    public LoneLeader(Site site, Store store, String work) throws IOException {
        this(site, store, work, UnaryOperator.identity());
    }

    /** The leader sees its log through {@code view}. */
    public LoneLeader(Site site, Store store, String work, UnaryOperator<Log> view) throws IOException {
        Ledger ledger = new Ledger();
        log = LocalLog.open(site.path("ledger"), ledger);
        control = ControlService.start(ledger, view.apply(log), store, work, Duration.ZERO);
    }

    @Override
    public void close() throws IOException {
        control.close();
        log.close();
    }
}
