package shardproof.evidence;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Envelope;
import shardproof.certificate.ManyDocuments;
import shardproof.certificate.Sealed;
import shardproof.common.Json;
import shardproof.common.Sha256;
import shardproof.control.custody.export.JobExport;
import shardproof.control.service.HeapBudget;
import shardproof.rules.Release;

/** The encrypted {@link JobExport} in a bundle, which must be about exactly the receipts that lie beside it. */
public record SealedExport(EvidenceFolder folder) {

    private static final int SMALL_HEAP_MIB = 512;
    static final String NAME = "audit-state.sealed";
    private static final String OTHER_RECEIPTS =
            "its sealed digests belong to other releases than the receipts beside them";

    public boolean exists() {
        return Files.exists(file());
    }

    /**
     * The export, once its digests have proved to be those that the folder's certificates commit to.
     *
     * @param trustedKeys as PEM; null to trust the folder's own keys
     */
    public JobExport open(String passphrase, @Nullable String trustedKeys) throws IOException, BadEvidenceException {
        if (!exists()) {
            throw new BadEvidenceException("not a bundle: it lacks " + NAME);
        }
        HeapBudget.requireRoomToRestore(Files.size(file()));
        String ownKeys = EvidenceFolder.readText(folder.publicKey());
        String keys = Objects.requireNonNullElse(trustedKeys, ownKeys);
        JobExport export = JobExport.parse(Sealed.open(Files.readAllBytes(file()), passphrase));
        // The signatures of the export's own receipts are checked below.
        Set<String> exported = export.releases().values().stream()
                .flatMap(List::stream)
                .flatMap(release -> Stream.ofNullable(release.origin()))
                .flatMap(origin -> Stream.ofNullable(origin.receipt()))
                .collect(Collectors.toSet());
        if (!label(export).equals(labelOfReceipts(keys, exported))) {
            throw new BadEvidenceException(OTHER_RECEIPTS);
        }
        Map<Integer, Release.Origin> beside = new HashMap<>();
        for (int shard : export.releases().keySet()) {
            beside.put(
                    shard,
                    new Release.Origin(
                            ownKeys,
                            EvidenceFolder.readText(folder.certificate(shard)),
                            EvidenceFolder.readText(folder.receipt(shard))));
        }
        JobExport signed = export.withOrigins(beside::get);
        signed.verify(keys);
        return signed;
    }

    /** What can be tested without the passphrase: that the file does not say itself that it is another bundle's. */
    public void testLabel(String keys) throws IOException, BadEvidenceException {
        String expected = labelOfReceipts(keys, Set.of());
        if (!Sealed.label(Files.readAllBytes(file())).orElse(expected).equals(expected)) {
            throw new BadEvidenceException(OTHER_RECEIPTS);
        }
    }

    /** Tells what the folder lacks of the evidence that its export names. */
    public void warnOfLosses(JobExport export, Consumer<String> warnings) throws IOException {
        new CustodyEvidence(export).warnOfLosses(folder, warnings);
    }

    public Path file() {
        return folder.folder().resolve(NAME);
    }

    /** What to say of a sealed file of this size, which a restore holds several times over; empty if a small heap will do. */
    static Optional<String> heapAdvice(long sealedBytes) {
        long heapMiB = HeapBudget.restoreMiB(sealedBytes);
        return heapMiB <= SMALL_HEAP_MIB
                ? Optional.empty()
                : Optional.of("The bundle is large. To restore or audit it, set -Xmx" + heapMiB
                        + "m or more in SHARDPROOF_JAVA_OPTS, also on every control node that is to take it.");
    }

    static byte[] seal(JobExport export, String contentsSha256, String passphrase) {
        return Sealed.seal(Json.bytes(export), label(export), contentsSha256, passphrase);
    }

    /** The hash of the list of {@link BundleContents}; empty if this is no bundle, or one from before format 11. */
    Optional<String> contentsSha256() throws IOException {
        if (!exists()) {
            return Optional.empty();
        }
        try (InputStream in = Files.newInputStream(file())) {
            return Sealed.contents(in.readNBytes(Sealed.OVERHEAD_BYTES));
        }
    }

    private String labelOfReceipts(String keys, Set<String> checkedElsewhere) throws IOException, BadEvidenceException {
        List<Map.Entry<Path, String>> receipts = new ArrayList<>();
        for (Path receipt : folder.receipts()) {
            receipts.add(Map.entry(receipt.getFileName(), EvidenceFolder.readText(receipt)));
        }
        return label(ManyDocuments.check(receipts, receipt -> {
                    try {
                        return checkedElsewhere.contains(receipt.getValue())
                                ? Envelope.claimed(receipt.getValue())
                                : Envelope.open(receipt.getValue(), keys);
                    } catch (BadEvidenceException e) {
                        throw new BadEvidenceException(receipt.getKey() + ": " + e.getMessage());
                    }
                })
                .stream());
    }

    private static String label(JobExport export) {
        return label(Stream.concat(
                        export.releases().values().stream().flatMap(List::stream), export.shelvedReleases().stream())
                .map(Release::receipt));
    }

    private static String label(Stream<String> receiptStatements) {
        return Sha256.hex(receiptStatements.map(Sha256::hex).sorted().distinct().collect(joining()));
    }
}
