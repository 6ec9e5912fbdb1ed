package shardproof.ledger.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Heir;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Obligation.Kind;
import shardproof.rules.custody.Obligation.State;
import shardproof.rules.custody.Provable;
import shardproof.task.JobContext;

/**
 * Collects the obligations and successor digests that one job's releases and permits amount to. Their ids come from their statements,
 * so a ledger and a bundle that know the same release convert it to the same obligation.
 */
final class OldRecords {
    /** That of 0.6.0. It stands for every earlier reader too, since releases did not record theirs. */
    static final int READER = 3;

    private final JobContext context;
    private final List<Obligation> obligations = new ArrayList<>();
    private final List<Heir> heirs = new ArrayList<>();

    OldRecords(JobContext context) {
        this.context = context;
    }

    Custody custody() {
        return Custody.of(obligations, heirs);
    }

    Job job() {
        return context.job();
    }

    Terms today() {
        return Terms.of(job(), context.slots()).withFormerMeanings(context.formerMeanings());
    }

    /** Adds a shard's releases, of which each holds the rows of those before it, and returns their obligations. */
    List<Obligation> addReleases(int shard, List<Release> releases) {
        List<Obligation> added = new ArrayList<>();
        for (Release release : releases) {
            Terms terms = release.terms();
            added.add(add(
                    Kind.RELEASE,
                    shard,
                    Objects.requireNonNullElseGet(terms, this::today),
                    terms == null ? null : release.source().rows(),
                    release.basis(),
                    release.certificate()));
        }
        for (int later = 1; later < added.size(); later++) {
            // Its digest counts even while its terms are unknown, since rows that give it under any terms are its rows.
            Obligation next = added.get(later);
            addHeir(next, releases.get(later).source().rows(), List.of(added.get(later - 1)));
        }
        return added;
    }

    /** The digest of a permit under a former hash key is useless, since that key was not kept. */
    Obligation addPermit(Kind kind, Permit permit) {
        Digest rows = permit.formerHashKey() ? null : permit.basis().source().rows();
        return add(kind, permit.shard(), permit.terms(), rows, permit.basis(), permit.certificate());
    }

    /** Of rows that were certified after a release, a bundle kept only the digest. */
    void addCertifiedSince(Obligation release, Digest rows) {
        obligations.add(new Obligation(
                Obligation.idOf(release.id(), rows),
                Kind.CHECK,
                job().name(),
                release.shard(),
                release.terms(),
                context.hashKey(),
                rows,
                READER,
                release.home().withNode(null),
                null,
                null,
                null,
                null,
                State.UNPROVED));
    }

    /** A check that was not recorded. Without its digest, it becomes a placeholder obligation that covers the files of its manifest. */
    void addUnrecorded(int shard, Terms terms, @Nullable Digest rows, Obligation.Cover cover) {
        obligations.add(new Obligation(
                Obligation.idOf(job().name(), shard, cover.manifest()),
                Kind.CHECK,
                job().name(),
                shard,
                terms,
                context.hashKey(),
                rows,
                READER,
                Home.of(terms, cover.manifest()),
                null,
                cover,
                null,
                null,
                rows == null ? State.BLANK : State.PROVED));
    }

    void addBlank(int shard) {
        String id = Obligation.idOf(context.id(), shard);
        obligations.add(Obligation.blank(id, job().name(), shard, today(), context.hashKey()));
    }

    Obligation add(Kind kind, int shard, Terms terms, @Nullable Digest rows, Decision.Basis basis, String certificate) {
        var obligation = new Obligation(
                Obligation.idOf(kind == Kind.RELEASE, job().name(), shard, certificate),
                kind,
                job().name(),
                shard,
                terms,
                context.hashKey(),
                rows,
                READER,
                Home.of(terms, basis.archiveNode()),
                basis,
                null,
                certificate,
                null,
                State.PROVED);
        obligations.add(obligation);
        return obligation;
    }

    /** Lets {@code later}, which has these rows, stand in for the earlier records, and through its own successor digests too. */
    void addHeir(Provable later, Digest rows, List<? extends Provable> earlier) {
        List<String> ids = earlier.stream().map(Provable::id).toList();
        heirs.add(new Heir(
                later.id(),
                later.shard(),
                later.terms(),
                context.hashKey(),
                rows,
                READER,
                later.home(),
                later.basis(),
                Set.copyOf(ids)));
    }

    /** A verdict as a record that can become a successor digest. */
    Heir verdict(int shard, String manifest, Digest rows, Home home, Decision.@Nullable Basis basis) {
        String id = Obligation.idOf(context.hashKey(), shard, manifest, rows);
        return new Heir(id, shard, today(), context.hashKey(), rows, READER, home, basis, Set.of());
    }
}
