package shardproof.control.custody.release;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.certificate.ActRecord;
import shardproof.common.Refusal;
import shardproof.control.scans.ListingSnapshot;
import shardproof.ledger.JobState;
import shardproof.rules.Decision;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.DoubtfulAct;
import shardproof.rules.custody.GoneRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Risk;

/** Stops a shard whose source may still hold rows that {@code erase --gone} has accepted as lost. */
public final class LossStep {
    private static final String NAME_THE_TABLE =
            ". If the source's table no longer has those rows, give check a job file that names it, with --job";

    private final Candidates candidates;
    private final DatabaseStep databases;

    LossStep(Candidates candidates, DatabaseStep databases) {
        this.candidates = candidates;
        this.databases = databases;
    }

    /** The ids of the obligations whose loss an act has accepted, or may have hidden. */
    public static Set<String> unproved(Custody custody, List<Custody> all) {
        List<ActRecord> acts = Statements.erasures(custody);
        return Stream.concat(
                        acts.stream().flatMap(act -> act.unproved().stream()),
                        DoubtfulAct.among(acts, custody, all).stream()
                                .flatMap(act -> act.obligations().stream().map(Obligation::id)))
                .collect(Collectors.toSet());
    }

    /** {@code listing} is the gate's own. */
    void inspect(Custody custody, ListingSnapshot listing) {
        Set<String> unproved = unproved(custody, candidates.session.ledger.custodies());
        for (int shard : unproved.isEmpty() ? Set.<Integer>of() : candidates.shards()) {
            GoneRule.Loss loss = GoneRule.lossOf(
                    custody, unproved, shard, candidates.standing(shard).source());
            boolean unread = omitsTable(listing, shard);
            if (loss == null
                    || loss.isWaived(custody, candidates.certificate(shard))
                    || !(unread || letsGo(listing, shard, loss))) {
                continue;
            }
            Refusal plain = refusal(custody, loss);
            Refusal refusal = unread ? plain.withReason(plain.reason() + NAME_THE_TABLE) : plain;
            candidates.waiver.add(
                    shard,
                    new Risk(
                            Risk.Kind.ACCEPTED_LOSS,
                            "",
                            loss.releases(),
                            List.of(),
                            refusal,
                            acceptances(custody, loss)));
        }
    }

    /** The ids of the acts that have given up rows of these releases. */
    private static List<String> acceptances(Custody custody, GoneRule.Loss loss) {
        Set<String> releases = loss.releases().stream().map(Obligation::id).collect(Collectors.toSet());
        return Statements.erasures(custody).stream()
                .filter(act -> !Collections.disjoint(releases, act.unproved()))
                .map(ActRecord::id)
                .toList();
    }

    private Refusal refusal(Custody custody, GoneRule.Loss loss) {
        Refusal plain = loss.refusal();
        return DoubtfulAct.among(Statements.erasures(custody), custody, candidates.session.ledger.custodies()).stream()
                .filter(act -> !Collections.disjoint(act.obligations(), loss.releases()))
                .findFirst()
                .map(act -> plain.withReason(plain.reason() + ". Note that " + act.finding()))
                .orElse(plain);
    }

    /** Whether the gate would license any row that was not compared after the loss. */
    private boolean letsGo(ListingSnapshot listing, int shard, GoneRule.Loss loss) {
        Decision.Source source = candidates.standing(shard).source();
        JobState listed = listing.state();
        boolean noneLeft = Long.valueOf(0)
                .equals(listed.trails()
                        .of(shard)
                        .deletableFiles(source, listed.shard(shard).dataFiles(), listing.digest(shard)));
        return (!noneLeft && loss.mayBeIn(source.rows())) || loss.mayBeIn(databases.rowsOf(shard));
    }

    /**
     * Whether this is a check whose job leaves out a table that may hold released rows. Unlike a receipt, its answer does not say
     * that it covers no table. A certificate has to pass, since a read of the table needs it.
     */
    private boolean omitsTable(ListingSnapshot listing, int shard) {
        return !candidates.request.release()
                && !candidates.request.certificateOnly()
                && !databases.concerns(shard)
                && GoneRule.mayHaveTable(
                        candidates.session.job.sources().get(shard),
                        listing.state().shard(shard));
    }
}
