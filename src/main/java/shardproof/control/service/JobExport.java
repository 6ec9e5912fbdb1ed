package shardproof.control.service;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.Receipt;
import shardproof.certificate.SigningKey;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.AuditRule;
import shardproof.rules.Permit;
import shardproof.rules.PermitRule;
import shardproof.rules.Release;
import shardproof.rules.ReleaseOrder;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.task.JobContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * All that another deployment needs to audit a job's released shards, or to take them over. It holds the hash key, but no
 * signing key.
 *
 * @param map the job's shard map, if it has one that is not lost
 * @param releases by shard, oldest first
 * @param certified the shards that were certified for deletion and have no release, where the job's digests can be held
 *     against theirs
 * @param unaccounted why no audit covers rows that were certified, by shard
 */
@SuppressWarnings("ArrayRecordComponent")
public record JobExport(
        int version,
        JobContext context,
        byte @Nullable [] map,
        Map<Integer, List<Release>> releases,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Permit> certified,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Refusal> unaccounted) {
    /** Format 1 has only each shard's last release, and no envelopes. */
    private static final int SIGNED = 2;

    /** Written only if a release has {@link Release#certifiedSince}, whose loss an earlier reader would pass. */
    private static final int LATER_ROWS = 3;

    /** Likewise written only if a shard is {@link #certified} or {@link #unaccounted}. */
    private static final int VERSION = 4;

    private record Header(int version) {}

    public JobExport {
        Objects.requireNonNull(context.job());
        Objects.requireNonNull(context.hashKey());
        releases = ImmutableSortedMap.copyOf(Maps.transformValues(releases, List::copyOf));
        certified = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(certified, Map.of()));
        unaccounted = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(unaccounted, Map.of()));
    }

    public JobExport(int version, JobContext context, byte @Nullable [] map, Map<Integer, List<Release>> releases) {
        this(version, context, map, releases, Map.of(), Map.of());
    }

    /**
     * Gives this deployment's own releases their envelopes, so that whoever imports them need sign nothing.
     *
     * @param uncovered see {@link shardproof.rules.PermitCoverage}
     */
    public static JobExport of(JobState state, byte @Nullable [] map, SigningKey key, Map<Integer, Refusal> uncovered) {
        Map<Integer, List<Release>> releases = new TreeMap<>();
        state.lastReleases()
                .keySet()
                .forEach(shard -> releases.put(
                        shard,
                        state.shard(shard).releases().stream()
                                .map(release -> release.origin() != null
                                        ? release
                                        : release.withOrigin(new Release.Origin(
                                                key.publicKeyPem(),
                                                key.sign(release.certificate()),
                                                key.sign(release.receipt()))))
                                .map(release -> withLaterRows(release, state.permitRule(shard)))
                                .toList()));
        Map<Integer, Permit> certified = new TreeMap<>();
        Map<Integer, Refusal> unaccounted = new TreeMap<>(uncovered);
        Terms today = state.terms();
        Set<Integer> permitted = Set.copyOf(state.certifiedShards());
        for (int shard : state.job().shards()) {
            boolean mayBeForgotten =
                    state.restored() && state.shard(shard).release() == null && !state.isUnaccounted(shard);
            boolean unrecorded = mayBeForgotten
                    || (state.checked()
                            && PermitRule.isOfEarlierVersion(
                                    state.shard(shard), state.trails().of(shard)));
            Permit permit = unrecorded || permitted.contains(shard)
                    ? state.permitRule(shard)
                            .unreleased(isVerifiedUnder(today, state.shard(shard)) ? today : null, unrecorded)
                    : null;
            if (permit != null && permit.isAuditedBy(state.job(), today)) {
                certified.put(shard, permit);
            } else if (permit != null) {
                unaccounted.putIfAbsent(shard, PermitRule.UNSEEN_IN_BUNDLE);
            }
            if (state.isUnaccounted(shard)
                    || (permit == null && AuditRule.mayHideRelease(mayBeForgotten, state.shard(shard)))) {
                unaccounted.putIfAbsent(shard, PermitRule.UNKNOWN_TO_BUNDLE);
            }
        }
        int version = certified.isEmpty() && unaccounted.isEmpty() ? versionFor(releases) : VERSION;
        return new JobExport(version, state.context(), map, releases, certified, unaccounted);
    }

    public static JobExport parse(byte[] bytes) throws BadEvidenceException {
        try {
            int version = Optional.ofNullable(Json.parse(bytes, Header.class))
                    .orElseThrow(() -> new BadEvidenceException("it is not the export of a job"))
                    .version();
            if (version < 1 || version > VERSION) {
                throw new BadEvidenceException("it has format " + version + ", which needs a later shardproof");
            }
            return Json.MAPPER
                    .readerFor(JobExport.class)
                    .with(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
                    .readValue(bytes);
        } catch (JacksonException e) {
            // Jackson's message could quote the hash key.
            throw new BadEvidenceException("it is not the export of a job");
        }
    }

    public Job job() {
        return context.job();
    }

    /** The same export without its map, which is large and can travel by itself. */
    public JobExport withoutMap() {
        return with(version, null, releases);
    }

    /** The same export, with this map if it lacks its own and this is the one that its job names. */
    public JobExport orWithMap(byte @Nullable [] other) {
        return map == null && other != null && Sha256.hex(other).equals(job().mapSha256())
                ? with(version, other, releases)
                : this;
    }

    /** The same export without the releases that were imported without their signatures. */
    public JobExport signedOnly() {
        Map<Integer, List<Release>> signed = Maps.transformValues(
                releases, all -> all.stream().filter(Release::isSigned).toList());
        return with(version, map, Maps.filterValues(signed, all -> !all.isEmpty()));
    }

    /** The same export, with envelopes, given by shard, for the releases that lack them. */
    public JobExport withOrigins(Function<Integer, Release.@Nullable Origin> origins) {
        Map<Integer, List<Release>> signed = new TreeMap<>();
        releases.forEach((shard, all) -> signed.put(
                shard,
                all.stream()
                        .map(release -> release.origin() == null
                                ? release.withOrigin(
                                        Objects.requireNonNullElse(origins.apply(shard), Release.Origin.UNSIGNED))
                                : release)
                        .toList()));
        return with(version == VERSION ? VERSION : versionFor(signed), map, signed);
    }

    /** The same export, with what the job of its name has certified beyond the releases that it lacks. */
    public JobExport knowing(@Nullable JobState kept) {
        if (kept == null) {
            return this;
        }
        boolean oneHashKey = kept.context().hashKey().equals(context.hashKey());
        Map<Integer, List<Release>> known = new TreeMap<>();
        releases.forEach((shard, all) -> {
            List<Release> marked = new ArrayList<>(all);
            if (shard < kept.shards().size()
                    && ReleaseOrder.twin(all.getLast(), kept.shard(shard).releases()) == null) {
                marked.add(kept.permitRule(shard).beforeRestore(marked.removeLast(), oneHashKey));
            }
            known.put(shard, marked);
        });
        return with(version, map, known);
    }

    /**
     * The export for a service that only audits it, where each certificate stands in for an unsigned release. No state that
     * lasts may get this, since nothing of those shards was released.
     */
    public JobExport withStandIns() {
        Map<Integer, List<Release>> all = new TreeMap<>(releases);
        certified.forEach((shard, permit) -> {
            try {
                String receipt = Receipt.statementFor(permit.certificate(), null, "audit", Instant.EPOCH.toString());
                all.putIfAbsent(shard, List.of(permit.asRelease(receipt)));
            } catch (BadEvidenceException e) {
                throw new BadInputException("the certificate of shard " + shard + " is malformed: " + e.getMessage());
            }
        });
        return with(version, map, all);
    }

    /**
     * Throws unless every release is signed, and its digest is the one that its certificate commits to.
     *
     * @param trustedKeys as PEM; null to take each release's own word for its signer, or for having none
     */
    public void verify(@Nullable String trustedKeys) throws BadEvidenceException {
        for (Map.Entry<Integer, List<Release>> entry : releases.entrySet()) {
            int shard = entry.getKey();
            if (shard < 0 || shard >= job().shardCount() || entry.getValue().isEmpty()) {
                throw new BadEvidenceException("its job has no released shard " + shard);
            }
            for (Release release : entry.getValue()) {
                try {
                    verify(shard, release, trustedKeys);
                } catch (BadEvidenceException e) {
                    throw new BadEvidenceException(
                            "a release of shard " + shard + " is not genuine: " + e.getMessage());
                }
            }
        }
    }

    private void verify(int shard, Release release, @Nullable String trustedKeys) throws BadEvidenceException {
        Release.Origin origin = release.origin();
        if (origin == null || origin.publicKey() == null || origin.certificate() == null || origin.receipt() == null) {
            throw new BadEvidenceException("its signed certificate and receipt are missing");
        }
        if (trustedKeys != null || release.isSigned()) {
            String keys = Objects.requireNonNullElse(trustedKeys, origin.publicKey());
            require(
                    Envelope.open(origin.certificate(), keys).equals(release.certificate()),
                    "the signed certificate is another one");
            require(
                    Envelope.open(origin.receipt(), keys).equals(release.receipt()),
                    "the signed receipt is another one");
        }
        Certificate certificate = Certificate.parse(release.certificate());
        require(
                certificate.job().equals(job().name()) && certificate.shard() == shard,
                "its certificate is for another job or shard");
        require(
                Receipt.parse(release.receipt()).certificateSha256().equals(Sha256.hex(release.certificate())),
                "its receipt is for another certificate");
        require(
                certificate.manifestSha256().equals(release.basis().manifest())
                        && certificate
                                .digestCommitment()
                                .equals(Certificates.commitment(
                                        context.hashKey(),
                                        shard,
                                        release.source().rows())),
                "its digests are not those that its certificate commits to");
        Terms terms = release.terms();
        require(
                terms == null || Certificates.states(certificate, terms),
                "its terms are not those that its certificate states");
    }

    private JobExport with(int format, byte @Nullable [] otherMap, Map<Integer, List<Release>> others) {
        return new JobExport(format, context, otherMap, others, certified, unaccounted);
    }

    /** Whether the last verdict, void or not, is a VERIFIED under these columns, this key and this range. */
    private static boolean isVerifiedUnder(Terms terms, ShardState state) {
        String statement = state.decision() == null ? null : state.decision().statement();
        try {
            return statement != null && Certificates.statesRowsOf(Certificate.parse(statement), terms);
        } catch (BadEvidenceException e) {
            return false;
        }
    }

    /** A later release has the rows that were certified before it. */
    private static Release withLaterRows(Release release, PermitRule permits) {
        Digest rows = release.source().rows();
        boolean last = Objects.requireNonNull(permits.state().release())
                .source()
                .rows()
                .equals(rows);
        return release.withCertifiedSince(last ? permits.certifiedSince(rows) : null);
    }

    private static int versionFor(Map<Integer, List<Release>> releases) {
        return releases.values().stream().flatMap(List::stream).allMatch(release -> release.certifiedSince() == null)
                ? SIGNED
                : LATER_ROWS;
    }

    private static void require(boolean holds, String otherwise) throws BadEvidenceException {
        if (!holds) {
            throw new BadEvidenceException(otherwise);
        }
    }
}
