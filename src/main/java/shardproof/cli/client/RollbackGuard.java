package shardproof.cli.client;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Checkpoint;
import shardproof.api.Request;
import shardproof.api.UnavailableException;

/**
 * Keeps a command from passing a gate or an audit on a ledger that lacks an obligation, an act, a move or a revocation which this
 * account has seen, there or elsewhere. It shows the ledger the saved checkpoints before the command's first request, and again after each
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

    /** The ledger's first checkpoint in this command. */
    private @Nullable Checkpoint first;

    /** The job whose file this command has submitted. */
    private volatile @Nullable String submitted;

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
        if (request instanceof Request.Verify verify) {
            submitted = verify.job().name();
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
            case Request.Check _,
                    Request.Forget _,
                    Request.Ending _,
                    Request.Erase _,
                    Request.Import _,
                    Request.Export _ -> true;
            // Without a job file it is a poll or a summary, of which one command may ask for thousands.
            case Request.Status status -> status.job() != null;
            default -> false;
        };
    }

    /** Returns whether the ledger has only now learnt of a rollback. */
    private synchronized boolean exchange(boolean afterChange) {
        Map<Path, Checkpoint> seen = SavedCheckpoints.read(saved.folder(), this::discard, this::miss);
        if (unsaved != null) {
            seen.put(saved.fileOf(unsaved), unsaved);
        }
        List<Path> files = List.copyOf(seen.keySet());
        Checkpoint.Compared compared = service.call(new Request.Checkpoints(List.copyOf(seen.values()), List.of()));
        if (compared.seen().contains(Checkpoint.Comparison.UNRECORDED)) {
            throw new UnavailableException("the ledger is older than this account has seen it, so its verdicts may be"
                    + " out of date. Run any command of this account as an operator, which voids them. If the account"
                    + " has only used a clone of the cluster, delete " + saved.folder());
        }
        Checkpoint current = compared.current();
        boolean kept = (unsaved == null && seen.containsValue(current)) || saved.save(current);
        if (compared.rolledBack()) {
            tell(
                    "The ledger is older than this account has seen it, so it has voided every verdict, and counts as restored.");
        }
        first = Objects.requireNonNullElse(first, current);
        if (!wantsPass && !linksOfSubmitted(first).equals(linksOfSubmitted(current))) {
            tell("Save a new bundle of " + submitted + ", since what it owes, or where, has changed.");
        }
        if (!kept && afterChange) {
            tell("Later commands cannot notice a rollback of this one, since " + saved.folder()
                    + " cannot be written. Set XDG_STATE_HOME to a folder that lasts.");
        }
        var loss = new LostHistory();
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
                // This place has had another ledger, whose jobs are lost unless it had forgotten them.
                case FOREIGN -> {
                    if (!comparison.jobs().isEmpty()) {
                        loss.add(file, comparison);
                    }
                }
            }
        }
        if (!begun || wantsPass) {
            addOtherPlaces(current, loss);
        }
        if (!loss.isEmpty() && wantsPass) {
            throw new UnavailableException("no gate or audit can pass. " + loss.adviceForLedger());
        }
        unsaved = kept ? null : current;
        if (!loss.isEmpty() && !begun) {
            tell(loss.adviceForLedger());
        }
        return compared.rolledBack();
    }

    private List<String> linksOfSubmitted(Checkpoint checkpoint) {
        return checkpoint.heads().stream()
                .filter(head -> head.job().equals(submitted))
                .flatMap(head -> head.links().stream())
                .toList();
    }

    /** Costs a request only if another place has had one of these jobs, and has not come just as far with it. */
    private void addOtherPlaces(Checkpoint current, LostHistory loss) {
        Map<Path, Checkpoint> others =
                new LinkedHashMap<>(Maps.transformValues(saved.elsewhere(), seen -> seen.beyond(current)));
        others.values()
                .removeIf(seen -> seen.heads().isEmpty() && seen.revoked().isEmpty());
        if (others.isEmpty()) {
            return;
        }
        Checkpoint.Compared compared = service.call(new Request.Checkpoints(List.of(), List.copyOf(others.values())));
        Streams.forEachPair(others.keySet().stream(), compared.seen().stream(), (file, comparison) -> {
            if (comparison.standing() == Checkpoint.Standing.AHEAD) {
                loss.addElsewhere(file, comparison);
            }
        });
    }

    /** The file may be the only witness of a lost release, so it stays. */
    private void miss(Path file) {
        String trouble = "The checkpoint " + file + " cannot be read. Make it readable, or else delete it.";
        if (wantsPass) {
            throw new UnavailableException("no gate or audit can pass. " + trouble);
        }
        tell(trouble);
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
}
