package shardproof.control.custody.erase;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import shardproof.control.runtime.Futures;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.SharedCopyRule;

/** A loss keeps a home from following its archive to another path, names or units. It follows once the loss is accepted. */
final class AcceptedHomes {
    private AcceptedHomes() {}

    /** Only an accepted record that has the archive's files as its proof shows that nothing else is lost. */
    static CompletableFuture<?> follow(ErasureLog log, List<Heir> accepted) {
        JobState job = log.session().state();
        Home here = job.home(null);
        Set<String> whole = accepted.stream()
                .filter(heir -> heir.home().node() != null && heir.home().isArchiveOf(here))
                .map(Heir::id)
                .collect(Collectors.toSet());
        Set<String> proved = job.custody().forebears(heir -> whole.contains(heir.id()));
        var shared = new SharedCopyRule(
                job.job(), job.custody(), log.session().ledger.custodies());
        Map<String, Home> homes = job.custody().open().stream()
                .filter(owed -> proved.contains(owed.id()) && !ProofRule.readsAsHome(job.job(), owed))
                .filter(owed -> shared.ofMovedRows(owed.shard()) == null)
                .collect(Collectors.toMap(Obligation::id, _ -> here));
        return homes.isEmpty()
                ? Futures.done()
                : log.append(new CustodyCommand.Prove(job.job().name(), job.revision(), Proofs.ofHomes(homes)));
    }
}
