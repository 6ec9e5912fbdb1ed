package shardproof.control.service;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Event;
import shardproof.job.FileRole;
import shardproof.ledger.JobState;
import shardproof.ledger.KeptResult;
import shardproof.ledger.Ledger;
import shardproof.manifest.Manifest;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.ShardState;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ProofRule;
import shardproof.rules.custody.Provable;
import shardproof.task.CompareResult;
import shardproof.task.ManifestResult;
import shardproof.task.ProofSums;
import shardproof.task.ScanResult;

/**
 * The parts of manifests that the ledger names itself. The nodes name more.
 *
 * @param roots newer ones first
 * @param tallies to which no node leads. A list that 0.8.0 stored has them among its pages.
 */
public record EvidenceNames(Set<String> roots, Set<String> archiveNodes, Set<String> pages, Set<String> tallies) {
    public EvidenceNames {
        tallies = Objects.requireNonNullElse(tallies, Set.of());
    }

    static EvidenceNames empty() {
        return new EvidenceNames(new LinkedHashSet<>(), new LinkedHashSet<>(), new HashSet<>(), new HashSet<>());
    }

    /** It loads the job's results. A job that is gone names nothing. */
    static EvidenceNames of(Ledger ledger, @Nullable JobState state) {
        EvidenceNames names = empty();
        if (state != null) {
            String job = state.job().name();
            Stream.ofNullable(state.job().mapSha256()).forEach(names.pages::add);
            state.shards().forEach(names::add);
            names.add(state.custody());
            state.audits().forEach(report -> names.pages.addAll(report.damage().values()));
            ledger.results(job)
                    .values()
                    .forEach(kept -> names.add(kept, state.job().live()));
            for (Event event : ledger.history(job).reversed()) {
                if (event.manifest() != null) {
                    names.roots.add(event.manifest().substring(Manifest.PREFIX.length()));
                }
            }
        }
        return names;
    }

    static EvidenceNames of(Custody custody) {
        EvidenceNames names = empty();
        names.add(custody);
        return names;
    }

    public static EvidenceNames ofRecords(List<Provable> records) {
        EvidenceNames names = empty();
        records.forEach(names::add);
        return names;
    }

    void addAll(EvidenceNames other) {
        roots.addAll(other.roots);
        archiveNodes.addAll(other.archiveNodes);
        pages.addAll(other.pages);
        tallies.addAll(other.tallies);
    }

    EvidenceNames without(EvidenceNames other) {
        return new EvidenceNames(
                Sets.difference(roots, other.roots).immutableCopy(),
                // A sealed node that is still a root needs no search.
                Sets.difference(archiveNodes, Sets.union(other.archiveNodes, other.roots))
                        .immutableCopy(),
                Sets.difference(pages, other.pages).immutableCopy(),
                Sets.difference(tallies, other.tallies).immutableCopy());
    }

    boolean isEmpty() {
        return roots.isEmpty() && archiveNodes.isEmpty() && pages.isEmpty() && tallies.isEmpty();
    }

    private void add(ShardState shard) {
        if (shard.decision() != null && shard.decision().basis() != null) {
            add(shard.decision().basis());
        }
        shard.releases().forEach(release -> add(release.basis()));
        if (shard.verified() != null) {
            roots.add(shard.verified().manifest());
        }
    }

    private void add(Custody custody) {
        custody.tallies().forEach(counted -> tallies.add(counted.tally()));
        custody.obligations().forEach(this::add);
        custody.heirs().forEach(this::add);
    }

    private void add(Provable record) {
        Optional.ofNullable(record.terms().placing()).map(Placing::mapSha256).ifPresent(pages::add);
        Stream.ofNullable(record.basis()).forEach(this::add);
        Stream.ofNullable(ProofRule.coverOf(record)).forEach(cover -> roots.add(cover.manifest()));
        Stream.ofNullable(record.home().node()).forEach(archiveNodes::add);
    }

    private void add(Decision.Basis basis) {
        roots.add(basis.manifest());
        archiveNodes.add(basis.archiveNode());
        basis.source().pages().forEach(page -> pages.add(page.sha256()));
    }

    private void add(KeptResult kept, boolean liveArchive) {
        switch (kept.result()) {
            // The page of a live archive's scan is scratch.
            case ScanResult.ScanOutcome outcome
            when !(liveArchive && kept.owner() == FileRole.ARCHIVE) ->
                pages.add(outcome.scan().page());
            case ManifestResult.Paged paged -> paged.objects().forEach(pages::add);
            case CompareResult.Compared compared ->
                Stream.ofNullable(compared.tally()).forEach(tallies::add);
            case ProofSums sums -> sums.objects().forEach(pages::add);
            case ManifestResult.Sealed sealed -> archiveNodes.add(sealed.sha256());
            default -> {}
        }
    }
}
