package shardproof.cli.client;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Checkpoint;
import shardproof.api.Request;
import shardproof.api.UnavailableException;

/**
 * Keeps a command from passing a gate or an audit on a ledger that lacks an obligation, an act or a revocation which this
 * account has seen. It shows the ledger the saved checkpoints before the command's first request, and again after each
 * reply that an operator may act on. The files are read before the ledger is, and the ledger's reads are linearizable, so
 * a sound one has all that they hold, whichever node leads.
 */
public final class RollbackGuard implements Api {
    private final Api service;
    private final SavedCheckpoints saved;
    private final Consumer<String> warn;
    private final Set<String> warnings = new HashSet<>();
    private volatile boolean wantsPass;
    private volatile boolean begun;

    /** Guards the rest of this command even if no file can be written. */
    private @Nullable Checkpoint unsaved;

    public RollbackGuard(Api service, SavedCheckpoints saved, Consumer<String> warn) {
        this.service = service;
        this.saved = saved;
        this.warn = warn;
    }

    @Override
    public <R> R call(Request<R> request) {
        boolean asksForPass = asksForPass(request);
        if (asksForPass) {
            wantsPass = true;
        }
        if (!begun || asksForPass) {
            var _ = exchange(false);
            begun = true;
        }
        R reply = service.call(request);
        if (isActedOn(request) && exchange(!(request instanceof Request.Read))) {
            throw new UnavailableException("the ledger was rolled back during this command, so run it again");
        }
        return reply;
    }

    private static boolean asksForPass(Request<?> request) {
        return request instanceof Request.Check
                || request instanceof Request.Audit
                || (request instanceof Request.Verify verify && verify.release());
    }

    private static boolean isActedOn(Request<?> request) {
        return switch (request) {
            case Request.Check _, Request.Ending _, Request.Erase _, Request.Import _, Request.Export _ -> true;
            // Without a job file it is a poll or a summary, of which one command may ask for thousands.
            case Request.Status status -> status.job() != null;
            default -> false;
        };
    }

    /** Returns whether the ledger has only now learnt of a rollback. */
    private synchronized boolean exchange(boolean afterChange) {
        Map<Path, Checkpoint> seen = saved.read(this::discard);
        if (unsaved != null) {
            seen.put(saved.fileOf(unsaved), unsaved);
        }
        List<Path> files = List.copyOf(seen.keySet());
        Checkpoint.Compared compared = service.call(new Request.Checkpoints(List.copyOf(seen.values())));
        Checkpoint current = compared.current();
        boolean kept = (unsaved == null && seen.containsValue(current)) || saved.save(current);
        if (compared.rolledBack()) {
            tell(
                    "The ledger is older than this account has seen it, so it has voided every verdict, and counts as restored.");
        }
        if (!kept && afterChange) {
            tell("Later commands cannot notice a rollback of this one, since " + saved.folder()
                    + " cannot be written. Set XDG_STATE_HOME to a folder that lasts.");
        }
        Loss loss = new Loss();
        for (int i = 0; i < files.size(); i++) {
            Path file = files.get(i);
            Checkpoint.Comparison comparison = compared.seen().get(i);
            switch (comparison.standing()) {
                case SUPERSEDED -> {
                    if (kept && !file.equals(saved.fileOf(current))) {
                        saved.remove(file);
                    }
                }
                case AHEAD -> loss.add(file, comparison);
                case FORGED -> discard(file);
                case FOREIGN -> {}
            }
        }
        if (!loss.files.isEmpty() && wantsPass) {
            throw new UnavailableException("no gate or audit can pass. " + loss.advice());
        }
        unsaved = kept ? null : current;
        if (!loss.files.isEmpty() && !begun) {
            tell(loss.advice());
        }
        return compared.rolledBack();
    }

    private void discard(Path file) {
        tell("The checkpoint " + file
                + " is damaged, and is dropped. If the ledger may have been rolled back since this"
                + " account last used it, restore the latest bundles.");
        saved.remove(file);
    }

    private void tell(String warning) {
        if (warnings.add(warning)) {
            warn.accept(warning);
        }
    }

    /** What the ledger lacks, and the files that show it. */
    private static final class Loss {
        final SortedSet<String> jobs = new TreeSet<>();
        final SortedSet<String> revoked = new TreeSet<>();
        final List<String> files = new ArrayList<>();

        void add(Path file, Checkpoint.Comparison comparison) {
            jobs.addAll(comparison.jobs());
            revoked.addAll(comparison.revoked());
            files.add(file.toString());
        }

        String advice() {
            List<String> cures = new ArrayList<>();
            if (!jobs.isEmpty()) {
                cures.add("restore the latest bundle of " + String.join(" and of ", jobs));
            }
            if (!revoked.isEmpty()) {
                cures.add("revoke " + String.join(" and ", revoked) + " again");
            }
            return "The ledger lacks obligations, acts or revocations that this account has seen, so "
                    + String.join(", and ", cures) + ". If that cannot be done, delete " + String.join(" and ", files)
                    + " to go on without them. No audit then covers the rows of a lost release.";
        }
    }
}
