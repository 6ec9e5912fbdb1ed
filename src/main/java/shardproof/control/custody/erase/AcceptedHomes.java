package shardproof.control.custody.erase;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.control.tasks.Session;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.JobState;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.SharedCopyRule;

/** A loss keeps a home from following its archive to another path, names or units. It follows in the entry that accepts the loss. */
final class AcceptedHomes {
    private AcceptedHomes() {}

    /** Only an accepted record that has the archive's files as its proof shows that nothing else is lost. Null if no home follows. */
    static CustodyCommand.@Nullable Prove of(Session session, List<Heir> accepted) {
        JobState job = session.state();
        Custody custody = job.custody().after(Proofs.ofHeirs(accepted));
        Home here = job.home(null);
        Set<String> whole = accepted.stream()
                .filter(heir -> heir.home().node() != null && heir.home().isArchiveOf(here))
                .map(Heir::id)
                .collect(Collectors.toSet());
        Set<String> proved = custody.forebears(heir -> whole.contains(heir.id()));
        var shared = new SharedCopyRule(job.job(), custody, session.ledger.custodies());
        Map<String, Home> homes = custody.open().stream()
                .filter(owed -> proved.contains(owed.id()) && !ProofRule.readsAsHome(job.job(), owed))
                .filter(owed -> shared.ofMovedRows(owed.shard()) == null)
                .collect(Collectors.toMap(Obligation::id, _ -> here));
        return homes.isEmpty()
                ? null
                : new CustodyCommand.Prove(job.job().name(), job.revision(), Proofs.ofHomes(homes));
    }
}
