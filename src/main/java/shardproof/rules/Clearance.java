package shardproof.rules;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.reconcile.Verdict;
import shardproof.row.Column;

/**
 * Sources of one job that may have been deleted, or may be at any time, all on the same grounds and terms. Their files
 * count as no archive, and their archive may be the only copy of their rows.
 *
 * @param job as it is now
 */
public record Clearance(Job job, Kind kind, List<Source> sources) {
    /** Why a source may go. */
    public enum Grounds {
        RELEASE("has released"),
        /** A certificate was handed out, or passed a check. */
        PERMIT("has certified for deletion"),
        /** Nobody is known to have asked for the certificate, but any reader can have it. */
        VERDICT("has verified");

        final String deed;

        Grounds(String deed) {
            this.deed = deed;
        }
    }

    /**
     * What some cleared sources have in common.
     *
     * @param exact false if the terms were not recorded, so that today's stand in for them
     * @param settings those under which the source was read
     */
    public record Kind(Grounds grounds, Terms terms, boolean exact, SideSettings settings) {}

    /**
     * One shard's source.
     *
     * @param pages null if only the manifest knows them
     * @param archiveNodes of the archive as it was last seen with these rows. A manifest stands for its archive's node.
     */
    public record Source(
            String manifest,
            @Nullable List<Page> pages,
            List<String> archiveNodes,
            @Nullable String certificate) {}

    /**
     * All that a job has cleared.
     *
     * @param checked whether any shard has passed a check. Up to 0.5.0, nothing recorded which.
     */
    public static List<Clearance> of(Job job, List<ShardState> shards, List<Permit> permits, boolean checked) {
        Map<Integer, List<Permit>> permitsByShard = permits.stream().collect(Collectors.groupingBy(Permit::shard));
        Terms today = Terms.of(job, Column.names(job.columns()));
        Map<Kind, List<Source>> found = new LinkedHashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardState state = shards.get(shard);
            List<Permit> own = permitsByShard.getOrDefault(shard, List.of());
            SideSettings settings = shard < job.shardCount() ? job.settingsOf(shard) : SideSettings.NONE;
            var unrecorded =
                    new Kind(checked && own.isEmpty() ? Grounds.PERMIT : Grounds.VERDICT, today, true, settings);
            Stream.of(releases(state, today), permits(state, own), lastVerified(state, own, unrecorded))
                    .flatMap(each -> each)
                    .forEach(entry -> found.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                            .add(entry.getValue()));
        }
        return found.entrySet().stream()
                .map(entry -> new Clearance(job, entry.getKey(), entry.getValue()))
                .toList();
    }

    /** The pages that list the source files, as far as the ledger has them. */
    public List<Page> pages() {
        return sources.stream()
                .flatMap(source -> Stream.ofNullable(source.pages()).flatMap(List::stream))
                .toList();
    }

    /** The manifests that list the other source files. */
    public List<String> manifests() {
        return sources.stream()
                .filter(source -> source.pages() == null)
                .map(Source::manifest)
                .toList();
    }

    public List<String> archiveNodes() {
        return sources.stream()
                .flatMap(source -> source.archiveNodes().stream())
                .distinct()
                .toList();
    }

    /** The archive's path today, and as it was when the sources were cleared. */
    public List<String> archivePaths() {
        return Stream.concat(Stream.of(job.archivePath()), archivePathsThen().stream())
                .distinct()
                .toList();
    }

    /** Empty if neither the terms nor a certificate tell. */
    List<String> archivePathsThen() {
        return kind.exact()
                ? List.of(kind.terms().archivePath())
                : sources.stream()
                        .flatMap(source -> certificate(source).stream())
                        .map(Certificate::archivePath)
                        .toList();
    }

    /** A time by which every source file had been made. {@code lastListing} serves where a certificate is unknown. */
    public Instant madeBefore(Instant lastListing) {
        return sources.stream()
                .map(source -> certificate(source)
                        .map(certificate -> Instant.parse(certificate.verifiedAt()))
                        .orElse(lastListing))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** As in "files that the job notes has released". */
    String deed() {
        return "the job " + job.name() + " " + kind.grounds().deed;
    }

    private static Optional<Certificate> certificate(Source source) {
        try {
            return source.certificate() == null
                    ? Optional.empty()
                    : Optional.of(Certificate.parse(source.certificate()));
        } catch (BadEvidenceException e) {
            // Earlier versions imported releases without looking at them.
            return Optional.empty();
        }
    }

    private static Stream<Map.Entry<Kind, Source>> releases(ShardState state, Terms today) {
        Release last = state.release();
        if (last == null) {
            return Stream.empty();
        }
        ShardState.Holding holding = state.holding();
        String archive = holding != null ? holding.archiveNode() : last.basis().archiveNode();
        return state.releases().stream()
                .map(release -> Map.entry(
                        new Kind(
                                Grounds.RELEASE,
                                Objects.requireNonNullElse(release.terms(), today),
                                release.terms() != null,
                                release.source().export().settings()),
                        source(release.basis(), archives(state, archive), release.certificate())));
    }

    /** A release of the same files, under the same columns, says all that their permit does. */
    private static Stream<Map.Entry<Kind, Source>> permits(ShardState state, List<Permit> permits) {
        return permits.stream()
                .filter(permit -> !state.hasReleased(permit.basis().source()))
                .map(permit -> Map.entry(
                        new Kind(
                                Grounds.PERMIT,
                                permit.terms(),
                                true,
                                permit.basis().source().export().settings()),
                        source(permit.basis(), archives(state, permit.basis().archiveNode()), permit.certificate())));
    }

    private static Stream<Map.Entry<Kind, Source>> lastVerified(ShardState state, List<Permit> permits, Kind kind) {
        ShardState.Verified verified = state.verified();
        if (verified == null
                || EarlierRows.onlyReleasedRows(state)
                || permits.stream().anyMatch(permit -> permit.basis().manifest().equals(verified.manifest()))) {
            return Stream.empty();
        }
        Decision decision = state.decision();
        if (decision == null || decision.verdict() != Verdict.VERIFIED) {
            String manifest = verified.manifest();
            return Stream.of(Map.entry(kind, new Source(manifest, null, archives(state, manifest), null)));
        }
        Decision.Basis basis = Objects.requireNonNull(decision.basis());
        return state.hasReleased(basis.source())
                ? Stream.empty()
                : Stream.of(Map.entry(kind, source(basis, List.of(basis.archiveNode()), decision.statement())));
    }

    private static Source source(Decision.Basis basis, List<String> archiveNodes, @Nullable String certificate) {
        return new Source(basis.manifest(), basis.source().pages(), archiveNodes, certificate);
    }

    /** The last verdict may have seen the same rows in rewritten files. */
    private static List<String> archives(ShardState state, String node) {
        Decision.Basis last = state.decision() == null ? null : state.decision().basis();
        return last == null ? List.of(node) : List.of(node, last.archiveNode());
    }
}
