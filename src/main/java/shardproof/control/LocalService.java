package shardproof.control;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import shardproof.api.Api;
import shardproof.api.Caller;
import shardproof.api.ClientPlaces;
import shardproof.api.Request;
import shardproof.api.UnavailableException;
import shardproof.common.PrivateFiles;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.Stakes;
import shardproof.ledger.Deployment;
import shardproof.ledger.Ledger;
import shardproof.log.NotLeaderException;
import shardproof.log.local.FolderMark;
import shardproof.log.local.LocalLog;
import shardproof.log.local.RollbackWitness;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.worker.Worker;
import shardproof.workstore.EvidenceStore;

/** The whole service in this process, with its ledger and its work store in one folder. */
public final class LocalService implements Api, AutoCloseable {
    private static final String LEDGER = "ledger";
    private static final String COPIED =
            "the state folder is a copy or has been rolled back, and may be an older backup";

    private final String caller = "local:" + System.getProperty("user.name");
    private final Path ledgerFolder;
    private final Ledger ledger = new Ledger();
    private final LocalLog log;
    private final Store store;
    private final ControlService control;
    private final Worker worker;

    private LocalService(Path folder, Store store, int slots) throws IOException {
        PrivateFiles.createFolder(folder.resolve("work"));
        this.store = store;
        ledgerFolder = folder.resolve(LEDGER);
        log = LocalLog.open(ledgerFolder, ledger);
        try {
            var witness = new RollbackWitness(ledgerFolder);
            boolean diverged = FolderMark.showsCopy(ledgerFolder) || witness.showsRollback(owner(ledger));
            if (diverged) {
                LoggerFactory.getLogger(LocalService.class).warn("Voiding every verdict, since {}", COPIED);
                log.append(ledger.recoveryEntry(COPIED)).join();
            }
            // Evidence is written only after a deployment, whose releases this ledger does not know.
            if (ledger.deployment() == null && Files.isDirectory(folder.resolve("work/evidence"))) {
                log.append(ledger.doubtEntry("the state folder holds evidence, but had lost its ledger"))
                        .join();
            }
            // A copy must have a branch of its own before it stops looking like a copy.
            witness.begin(diverged);
            FolderMark.renew(ledgerFolder);
            witness.renew(owner(ledger));
            log.beforeEachReply(() -> witness.renew(owner(ledger)));
            log.witnessedBy(witness);
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
        // Do not resume the run of a command that was killed. The next verify reuses its finished tasks.
        control = new ControlService(ledger, log, store, workFolder(folder.toRealPath()), Duration.ZERO, false);
        worker = Worker.start("local", this, store, folder.resolve("spool"), slots);
    }

    /** Waits until no other process has the folder open. */
    public static LocalService open(Path folder) throws IOException {
        return open(folder, Stores.open(), Runtime.getRuntime().availableProcessors());
    }

    /** The same with a given store, which is closed with the service, and number of cores. */
    public static LocalService open(Path folder, Store store, int slots) throws IOException {
        return new LocalService(folder, store, slots);
    }

    /** Answers {@link Request.Read}s from what is committed now, without waiting for a process that has the folder. */
    public static Api read(Path folder) throws IOException {
        Ledger ledger = new Ledger();
        boolean copied = isState(folder) && FolderMark.showsCopy(folder.resolve(LEDGER));
        var witness = new RollbackWitness(folder.resolve(LEDGER));
        LocalLog.read(folder.resolve(LEDGER), ledger);
        if (copied || witness.showsRollback(owner(ledger))) {
            ledger.apply(ledger.recoveryEntry(COPIED));
        }
        Views views = new Views(ledger, new EvidenceStore(Stores.open(), workFolder(folder)), Views.Live.NOTHING);
        return new Api() {
            @Override
            public <R> R call(Request<R> request) {
                return views.read((Request.Read<R>) request);
            }
        };
    }

    /** Whether a service has ever been opened on the folder. */
    public static boolean isState(Path folder) {
        return Files.isDirectory(folder.resolve(LEDGER));
    }

    /** Where the work store of a state folder lies. */
    public static String workFolder(Path folder) {
        return folder.toAbsolutePath().normalize().resolve("work") + "/";
    }

    @Override
    public <R> R call(Request<R> request) {
        return call(Caller.staying(caller), request);
    }

    /** The same for a caller that may leave. */
    public <R> R call(Caller asking, Request<R> request) {
        try {
            Stakes.requireNoRecovery(log, Stakes.of(request)).join();
            return control.handle(asking, ClientPlaces.addTo(request, this, store))
                    .join();
        } catch (CompletionException e) {
            Throwable cause = Futures.cause(e);
            if (cause instanceof NotLeaderException) {
                throw new UnavailableException(String.valueOf(cause.getMessage()));
            }
            Throwables.throwIfUnchecked(cause);
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        control.close();
        worker.close();
        try {
            FolderMark.renew(ledgerFolder);
        } catch (IOException e) {
            // What the command has done is committed, and the mark from its start still stands.
            LoggerFactory.getLogger(LocalService.class).debug("The state folder's mark was not renewed", e);
        }
        log.close();
        store.close();
    }

    private static @Nullable String owner(Ledger ledger) {
        Deployment deployment = ledger.deployment();
        return deployment == null ? null : deployment.id();
    }
}
