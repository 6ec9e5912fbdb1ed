package shardproof.ledger.upgrade;

import static shardproof.ledger.upgrade.OldPermissions.verifiedBasis;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Verdict;
import shardproof.rules.Bindings;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;
import shardproof.task.JobContext;

/**
 * What formats 1 to 5 knew of the sources that a job had let go.
 *
 * @param restored whether the ledger has been restored or recovered
 */
public record OldJob(JobContext context, List<ShardState> shards, OldPermissions old, boolean restored) {

    /** All that the job owed. */
    public Custody custody() {
        OldRecords records = new OldRecords(context);
        List<Permit> permits = old.permits();
        boolean checked = old.checked();
        ListMultimap<Integer, Permit> permitsByShard = Multimaps.index(permits, Permit::shard);
        Map<String, Home> homes = new HashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardState state = shards.get(shard);
            List<Permit> own = permitsByShard.get(shard);
            List<Obligation> released = records.addReleases(shard, state.releases());
            List<Obligation> permitted = own.stream()
                    .map(permit ->
                            records.addPermit(checked ? Obligation.Kind.CHECK : Obligation.Kind.CERTIFICATE, permit))
                    .toList();
            addHeirsOfPermits(records, permitted, released);
            addHeirsOfReleases(records, own, permitted, released);
            if (!released.isEmpty()) {
                addLaterRows(records, state, released.getLast(), own);
                homes.putAll(lastSeen(records, shard, state, released));
            }
            homes.putAll(lastSeen(state, permitted));
            if (checked && own.isEmpty() && (permits.isEmpty() || !old.isWitnessed(shard))) {
                addUnrecordedChecks(records, shard, state);
            }
            if (mayHaveLostRelease(shard, state)) {
                records.addBlank(shard);
            }
        }
        return records.custody().after(Proofs.ofHomes(homes));
    }

    private boolean mayHaveLostRelease(int shard, ShardState state) {
        return restored
                && shard < context.job().shardCount()
                && state.release() == null
                && !(old.isAccounted(shard) && state.verdict() == Verdict.VERIFIED);
    }

    /**
     * Earlier versions let any later verdict take a permit's place, even if its source had lost the permit's rows. Here it
     * does so only if it has read every file of the permit in the same way.
     */
    private static void addHeirsOfPermits(OldRecords records, List<Obligation> permitted, List<Obligation> released) {
        for (Obligation later :
                Stream.concat(permitted.stream(), released.stream()).toList()) {
            Digest rows = later.digest();
            List<Obligation> held = permitted.stream()
                    .filter(earlier -> !earlier.equals(later) && !earlier.hasRowsOf(later) && holds(later, earlier))
                    .toList();
            if (rows != null && !held.isEmpty()) {
                records.addHeir(later, rows, held);
            }
        }
    }

    /** A shard that had a release was VERIFIED, and so certified, only with all released rows. */
    private static void addHeirsOfReleases(
            OldRecords records, List<Permit> permits, List<Obligation> permitted, List<Obligation> released) {
        for (int index = 0; index < permits.size(); index++) {
            Obligation later = permitted.get(index);
            Digest before = permits.get(index).releasedRows();
            List<Obligation> held = released.stream()
                    .filter(release -> before != null && before.equals(release.digest()))
                    .toList();
            if (later.digest() != null && !held.isEmpty()) {
                records.addHeir(later, later.digest(), held);
            }
        }
    }

    private static boolean holds(Obligation later, Obligation earlier) {
        Terms outer = later.terms();
        Terms inner = earlier.terms();
        Decision.Source all = Objects.requireNonNull(later.basis()).source();
        Decision.Source some = Objects.requireNonNull(earlier.basis()).source();
        return Set.copyOf(all.pages()).containsAll(some.pages())
                && all.export()
                        .settings()
                        .names()
                        .equals(some.export().settings().names())
                && outer.columns().containsAll(inner.columns())
                && (outer.range() == null || outer.range().equals(inner.range()));
    }

    private static void addLaterRows(OldRecords records, ShardState state, Obligation last, List<Permit> own) {
        Digest released = Objects.requireNonNull(state.release()).source().rows();
        state.releases().stream()
                .filter(release -> release.source().rows().equals(released))
                .flatMap(release -> Stream.ofNullable(release.certifiedSince()))
                .filter(rows -> own.stream()
                        .noneMatch(permit -> permit.basis().source().rows().equals(rows)))
                .forEach(rows -> records.addCertifiedSince(last, rows));
    }

    /** The homes of a shard's releases. A VERIFIED since the last one has found all their rows, and so is their successor digest. */
    private Map<String, Home> lastSeen(OldRecords records, int shard, ShardState state, List<Obligation> released) {
        Obligation last = released.getLast();
        OldPermissions.Holding holding = old.holding(shard);
        Home home = last.home();
        Digest rows = Objects.requireNonNull(state.release()).source().rows();
        if (holding != null) {
            Decision.Basis basis = verifiedBasis(state);
            boolean known = basis != null && basis.manifest().equals(holding.manifest());
            home = known ? homeOfVerdict(state, home) : home.withNode(holding.archiveNode());
            Digest held = known ? Objects.requireNonNull(basis).source().rows() : rows;
            if (!held.equals(rows)) {
                records.addHeir(records.verdict(shard, holding.manifest(), held, home, basis), held, List.of(last));
                rows = held;
            }
        }
        Map<String, Home> homes = new HashMap<>();
        for (Obligation each : released) {
            boolean same = Objects.requireNonNull(each.basis()).source().rows().equals(rows);
            homes.put(each.id(), same ? home : home.withNode(each.home().node()));
        }
        return homes;
    }

    /** The last VERIFIED may have seen a permit's very rows in other files. */
    private Map<String, Home> lastSeen(ShardState state, List<Obligation> permitted) {
        Decision.Basis basis = verifiedBasis(state);
        Map<String, Home> homes = new HashMap<>();
        permitted.stream()
                .filter(each -> basis != null && basis.source().rows().equals(each.digest()))
                .forEach(each -> homes.put(each.id(), homeOfVerdict(state, each.home())));
        return homes;
    }

    /** The job may have been given another archive since its last VERIFIED, and only the certificate tells. */
    private Home homeOfVerdict(ShardState state, Home before) {
        Decision decision = Objects.requireNonNull(state.decision());
        String node = Objects.requireNonNull(decision.basis()).archiveNode();
        Job job = context.job();
        String path = state.verdict() == Verdict.VERIFIED ? job.archivePath() : archivePath(decision, before.path());
        return path.equals(job.archivePath())
                ? Home.of(job, null, node)
                : new Home(path, before.settings(), null, node);
    }

    private static String archivePath(Decision verified, String otherwise) {
        try {
            return Certificate.parse(Objects.requireNonNull(verified.statement()))
                    .archivePath();
        } catch (BadEvidenceException e) {
            return otherwise;
        }
    }

    /** Any VERIFIED of the shard may be the one that passed the check. */
    private void addUnrecordedChecks(OldRecords records, int shard, ShardState state) {
        ShardState.Verified verified = state.verified();
        if (verified == null) {
            return;
        }
        List<String> manifests = new ArrayList<>();
        for (OldPermissions.Former former : old.formers(shard)) {
            var cover = new Obligation.Cover(former.manifest(), former.export(), former.pages());
            records.addUnrecorded(shard, former.terms(), former.rows(), cover);
            manifests.add(former.manifest());
        }
        Decision.Basis basis = verifiedBasis(state);
        Digest rows = basis == null ? verified.rows() : basis.source().rows();
        Release release = state.release();
        if (manifests.contains(verified.manifest())
                || (release != null && (rows == null || release.source().rows().equals(rows)))) {
            return;
        }
        Decision decision = state.decision();
        if (basis != null && decision != null && isUnder(records.today(), state, decision)) {
            Terms terms = records.today();
            records.add(Obligation.Kind.CHECK, shard, terms, rows, basis, Objects.requireNonNull(decision.statement()));
        } else {
            Job.Source export = shard < context.job().shardCount()
                    ? context.job().sources().get(shard)
                    : new Job.Source(null, null, null);
            var cover = basis == null
                    ? new Obligation.Cover(verified.manifest(), export, null)
                    : new Obligation.Cover(
                            basis.manifest(),
                            basis.source().export(),
                            basis.source().pages());
            records.addUnrecorded(shard, records.today(), basis == null ? rows : null, cover);
        }
    }

    /** Whether a verdict's rows were hashed as the job hashes them today. */
    private static boolean isUnder(Terms today, ShardState state, Decision verified) {
        return state.verdict() == Verdict.VERIFIED
                || Objects.requireNonNull(verified.basis())
                        .source()
                        .encoding()
                        .equals(Bindings.ofEncoding(today.columns(), today.key()));
    }
}
