package shardproof.control.custody.export;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.Envelope;
import shardproof.certificate.ManyDocuments;
import shardproof.certificate.Receipt;
import shardproof.certificate.SigningKey;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.control.custody.audit.VanishedSources;
import shardproof.control.service.Certificates;
import shardproof.job.Job;
import shardproof.ledger.Deployment;
import shardproof.ledger.HashChain;
import shardproof.ledger.JobState;
import shardproof.ledger.RemovedJobs;
import shardproof.ledger.upgrade.OldExports;
import shardproof.ledger.upgrade.Permit;
import shardproof.rules.Release;
import shardproof.rules.Terms;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.ForgottenRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.RevivedRemainders;
import shardproof.task.JobContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * All that another deployment needs to audit a job's obligations, or to take them over. It holds the hash key, but no
 * signing key.
 *
 * @param map the job's shard map, if it has one that is not lost
 * @param releases by shard, oldest first
 * @param custody null before format 5
 * @param certified only in format 4: the shards that were certified for deletion and had no release
 * @param unaccounted only in format 4: why no audit covered rows that were certified, by shard
 */
@SuppressWarnings("ArrayRecordComponent")
public record JobExport(
        int version,
        JobContext context,
        byte @Nullable [] map,
        Map<Integer, List<Release>> releases,
        @Nullable SignedCustody custody,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Permit> certified,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Refusal> unaccounted) {
    /**
     * Format 1 has only each shard's last release, and no envelopes. Format 3 added {@link Release#certifiedSince}.
     * Format 6 signs the job too. Format 7 names watched sources, format 8 the erasures that the job has finished, and
     * format 9 all of its acts. Format 10 has the job's hash chain, and format 11 has its moves among the links, and the forgotten jobs.
     * A later version that adds anything by which an audit could fail must write a higher number.
     */
    private static final int VERSION = 11;

    private static final int FIRST_WITH_CUSTODY = 5;
    private static final int FIRST_MENDED = 9;
    private static final int FIRST_WITH_LASTING_MARKS = 10;
    private static final int FIRST_WITH_REMOVED_JOBS = 11;

    private record Header(int version) {}

    public JobExport {
        Objects.requireNonNull(context.job());
        Objects.requireNonNull(context.hashKey());
        releases = ImmutableSortedMap.copyOf(Maps.transformValues(releases, List::copyOf));
        certified = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(certified, Map.of()));
        unaccounted = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(unaccounted, Map.of()));
    }

    /** Gives this deployment's own releases their envelopes, so that whoever imports them need sign nothing. */
    public static JobExport of(
            JobState state,
            Custody forgotten,
            HashChain chain,
            RemovedJobs removed,
            byte @Nullable [] map,
            Deployment deployment,
            String at) {
        SigningKey key = SigningKey.decode(deployment.signingKey());
        Map<Integer, List<Release>> releases = List.copyOf(state.lastReleases().keySet()).parallelStream()
                .collect(
                        Collectors.toMap(shard -> shard, shard -> signed(state.shard(shard).releases().stream(), key)));
        // A shelved release that 0.7.0 has restored does not say that it came from elsewhere.
        List<Release> shelved =
                signed(state.custody().shelvedReleases().stream().filter(release -> isOf(deployment, release)), key);
        Custody owed = withShelved(state.custody(), shelved).watching(new VanishedSources(state).forBundle());
        var custody = SignedCustody.of(
                owed, ForgottenRule.forBundle(forgotten), chain, removed, state.context(), deployment.id(), at, key);
        return new JobExport(VERSION, state.context(), map, releases, custody, Map.of(), Map.of());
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

    /** Whether 0.7.0 or an earlier version has made it. */
    @JsonIgnore
    public boolean isFormer() {
        return version < FIRST_MENDED;
    }

    /** What the job owes. An earlier format owes exactly what the ledger that wrote it would, once it is converted. */
    public Custody owed() {
        if (custody == null) {
            return OldExports.custody(context, releases, certified, unaccounted.keySet());
        }
        Custody signed = isFormer() ? custody.mended() : custody.content();
        return version < FIRST_WITH_LASTING_MARKS ? RevivedRemainders.marked(signed) : signed;
    }

    /** The same for a ledger, which signs each release that has no origin. */
    public Custody owedAsRestored() {
        Custody owed = owed();
        return withShelved(
                owed,
                owed.shelvedReleases().stream()
                        .filter(release -> release.origin() == null)
                        .map(release -> release.withOrigin(Release.Origin.UNSIGNED))
                        .toList());
    }

    /** What the deployment's forgotten jobs still owe or cover. */
    public Custody forgotten() {
        return custody == null ? Custody.NONE : custody.left();
    }

    /** Before format 11, only their obligations name them. */
    public RemovedJobs removedJobs() {
        return custody != null && version >= FIRST_WITH_REMOVED_JOBS
                ? custody.removedJobs()
                : new RemovedJobs(
                        forgotten().obligations().stream().map(Obligation::job).collect(Collectors.toSet()),
                        List.of(),
                        Set.of());
    }

    /** Empty before format 10. */
    public HashChain chain() {
        return custody == null ? HashChain.EMPTY : custody.links();
    }

    /** The id of the deployment that has made it; null before format 5. */
    public @Nullable String deployment() {
        return custody == null ? null : custody.claimed().deployment();
    }

    /** The retired and conflicting releases whose documents lie beside the others'. */
    public List<Release> shelvedReleases() {
        return isFormer()
                ? List.of()
                : owed().shelvedReleases().stream()
                        .filter(release -> release.origin() != null && release.isSigned())
                        .toList();
    }

    /** The shards that have had a release, a check or a certificate. */
    public List<Integer> shards() {
        return owed().obligations().stream()
                .filter(each -> !each.isBlank())
                .map(Obligation::shard)
                .distinct()
                .sorted()
                .toList();
    }

    /** Whether the job has had neither an obligation nor an act. */
    public boolean holdsNothing() {
        return shards().isEmpty() && owed().actIds().isEmpty();
    }

    /** The same export without its map, which is large and can travel by itself. */
    public JobExport withoutMap() {
        return with(null, releases);
    }

    /** The same export, with this map if it lacks its own and this is the one that its job names. */
    public JobExport orWithMap(byte @Nullable [] other) {
        return map == null && other != null && Sha256.hex(other).equals(job().mapSha256())
                ? with(other, releases)
                : this;
    }

    /** The same export without the releases that were imported without their signatures. */
    public JobExport signedOnly() {
        Map<Integer, List<Release>> signed = Maps.transformValues(
                releases, all -> all.stream().filter(Release::isSigned).toList());
        return with(map, Maps.filterValues(signed, all -> !all.isEmpty()));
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
        return with(map, signed);
    }

    /**
     * Throws unless the obligations and every release are signed, and each release's digest is the one that its
     * certificate commits to.
     *
     * @param trustedKeys as PEM; null to take each release's own word for its signer, or for having none
     */
    public void verify(@Nullable String trustedKeys) throws BadEvidenceException {
        for (Map.Entry<Integer, List<Release>> entry : releases.entrySet()) {
            int shard = entry.getKey();
            if (shard < 0 || shard >= job().shardCount() || entry.getValue().isEmpty()) {
                throw new BadEvidenceException("its job has no released shard " + shard);
            }
        }
        var _ = ManyDocuments.check(List.copyOf(releases.entrySet()), entry -> {
            for (Release release : entry.getValue()) {
                try {
                    verify(entry.getKey(), release, trustedKeys);
                } catch (BadEvidenceException e) {
                    throw new BadEvidenceException(
                            "a release of shard " + entry.getKey() + " is not genuine: " + e.getMessage());
                }
            }
            return entry.getKey();
        });
        require(
                (custody != null) == (version >= FIRST_WITH_CUSTODY),
                "its format and its obligations do not go together");
        require(
                custody != null || trustedKeys == null || isOfAnEarlierVersion(),
                "its signed obligations have been removed");
        try {
            if (custody != null) {
                custody.verify(context, trustedKeys);
            }
        } catch (BadEvidenceException e) {
            throw new BadEvidenceException(
                    "its obligations are not genuine: " + e.getMessage()
                            + ". They are signed by the deployment that made the bundle, also where its releases were restored from another");
        }
    }

    /** No version before format 5 wrote a bundle without a release, or a certificate that states its archive's place. */
    private boolean isOfAnEarlierVersion() throws BadEvidenceException {
        for (Release release : Iterables.concat(releases.values())) {
            if (Certificate.parse(release.certificate()).terms().has("archiveAt")) {
                return false;
            }
        }
        return !releases.isEmpty();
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
                                        release.basis().rows())),
                "its digests are not those that its certificate commits to");
        Terms terms = release.terms();
        require(
                terms == null || Certificates.states(certificate, terms),
                "its terms are not those that its certificate states");
    }

    private static List<Release> signed(Stream<Release> releases, SigningKey key) {
        return releases.map(release -> release.origin() != null
                        ? release
                        : release.withOrigin(new Release.Origin(
                                key.publicKeyPem(), key.sign(release.certificate()), key.sign(release.receipt()))))
                .toList();
    }

    private static boolean isOf(Deployment deployment, Release release) {
        try {
            return Certificate.parse(release.certificate()).deployment().equals(deployment.id());
        } catch (BadEvidenceException e) {
            return false;
        }
    }

    /** Each of these takes the place of the one with its certificate. */
    private static Custody withShelved(Custody custody, List<Release> shelved) {
        return shelved.isEmpty() ? custody : Custody.NONE.shelving(shelved).union(custody);
    }

    private JobExport with(byte @Nullable [] otherMap, Map<Integer, List<Release>> others) {
        return new JobExport(version, context, otherMap, others, custody, certified, unaccounted);
    }

    private static void require(boolean holds, String otherwise) throws BadEvidenceException {
        if (!holds) {
            throw new BadEvidenceException(otherwise);
        }
    }
}
