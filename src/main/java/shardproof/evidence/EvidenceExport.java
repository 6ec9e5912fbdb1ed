package shardproof.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.FileTrees;
import shardproof.common.LostOutputException;
import shardproof.common.Parallel;
import shardproof.common.PrivateFiles;
import shardproof.common.TemporaryFolder;
import shardproof.manifest.Manifest;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Release;

/** Copies all that an auditor needs from the service to a folder. */
public final class EvidenceExport {
    private static final int BATCHES_AT_ONCE = 4;

    private final ServiceEvidence service;
    private final EvidenceFolder target;
    private final EvidenceObjects objects;
    private final Set<String> signers = new LinkedHashSet<>();
    private final Set<String> copiedArchives = new HashSet<>();
    private final List<Integer> uncertified = new ArrayList<>();

    EvidenceExport(ServiceEvidence service, EvidenceFolder target, EvidenceObjects objects) throws IOException {
        this.objects = objects;
        this.service = service;
        this.target = target;
        signers.add(service.publicKey());
        Files.createDirectories(target.nodes());
    }

    /**
     * Adds to a folder, or makes it, only once all the evidence has been fetched.
     *
     * @return the shards whose certificates are left out, since they have not passed the gate
     */
    public static List<Integer> save(Api api, String job, List<ShardStatus> shards, Path folder) throws IOException {
        Path nearest = FileTrees.nearestExisting(folder);
        if (!Files.isDirectory(nearest)) {
            throw new BadInputException(nearest + ": a file, where a folder is needed");
        }
        try (var drafts = TemporaryFolder.in(nearest)) {
            var draft = new EvidenceFolder(drafts.path());
            var export = new EvidenceExport(new ServiceEvidence(api), draft, draft);
            for (ShardStatus shard : shards) {
                export.copyShard(api, job, shard);
            }
            export.saveKeys();
            var saved = new EvidenceFolder(folder);
            Set<String> written = new HashSet<>();
            for (Path receipt : draft.receipts()) {
                written.add(EvidenceFolder.readText(receipt));
            }
            if (Files.isDirectory(folder)) {
                for (Path receipt : saved.receipts()) {
                    String name = EvidenceFolder.nameOf(receipt);
                    if (draft.hasCertificate(name) || shards.stream().anyMatch(shard -> isOutdated(shard, name))) {
                        saved.clear(name, written);
                    }
                }
                draft.addKeysOf(saved);
            }
            for (ShardStatus shard : shards) {
                if (shard.releases() != null && shard.released() == null) {
                    Files.deleteIfExists(saved.certificate(shard.shard()));
                }
            }
            // The nodes come first, so that no certificate is ever there without its tree.
            moveFiles(draft.nodes(), saved.nodes());
            moveFiles(draft.folder(), folder);
            return export.uncertified;
        } catch (IOException e) {
            throw LostOutputException.of(folder, e);
        }
    }

    /** What an earlier export saved under such a shard's own name is void, and is now saved as a release's. */
    private static boolean isOutdated(ShardStatus shard, String name) {
        return shard.releases() != null
                && shard.released() == null
                && name.equals(EvidenceFolder.nameOf(shard.shard()));
    }

    /** A shard's own certificate is that of its last release while that covers its source, and else the one that stands. */
    private void copyShard(Api api, String job, ShardStatus shard) throws IOException {
        int releases = Objects.requireNonNullElse(shard.releases(), 0);
        for (int release = 1; release <= releases; release++) {
            Reply.Signed documents = api.call(new Request.Documents(job, shard.shard(), release, false));
            copy(shard.shard(), release == releases && shard.released() != null ? null : release, documents);
        }
        if (releases == 0 && shard.verdict() != Verdict.VERIFIED && shard.code() != Code.RETIRED) {
            throw new BadInputException("shard " + shard.shard() + " is " + shard.verdict()
                    + " under this job file, and so has no certificate and no evidence");
        }
        if (shard.released() == null && shard.verdict() == Verdict.VERIFIED) {
            Reply.Signed standing = api.call(new Request.Documents(job, shard.shard(), null, true));
            if (standing.certificate() == null) {
                copyManifest(requireNonNull(shard.manifest()));
                uncertified.add(shard.shard());
                return;
            }
            if (!(Manifest.PREFIX + service.certificate(standing).manifestSha256()).equals(shard.manifest())) {
                throw new UnavailableException(
                        "the verdict of shard " + shard.shard() + " changed during the export; try again");
            }
            copy(shard.shard(), null, standing);
        }
    }

    /** Saves documents with their manifest, as the shard's own or as those of an earlier release. */
    private void copy(int shard, @Nullable Integer earlierRelease, Reply.Signed documents) throws IOException {
        if (documents.certificate() == null) {
            throw new BadInputException("shard " + shard + " has no certificate, and so no evidence");
        }
        copyManifest(service.certificate(documents).manifestSha256());
        saveDocuments(shard, earlierRelease, documents);
    }

    private void copyManifest(String root) throws IOException {
        var manifest = new Manifest(root, this::copyNode);
        manifest.forEachSourceFile(_ -> {});
        if (copiedArchives.add(manifest.archive())) {
            manifest.forEachArchiveFile(_ -> {});
        }
    }

    /** Copies those parts of a manifest that the service still has. */
    void copyWhatIsLeft(Decision.Basis basis) throws IOException {
        copyIfKept(basis.manifest());
        copyPages(basis.source().pages());
        copyArchive(basis.archiveNode());
    }

    /** The same for an archive's node, or for the archive of a manifest. */
    void copyArchive(String name) throws IOException {
        Node node = copiedArchives.add(name) ? copyIfKept(name).map(Node::parse).orElse(null) : null;
        String archive = node == null ? null : node.facts().get(Node.ARCHIVE);
        if (archive != null) {
            copyArchive(archive);
        } else if (node != null) {
            copyPages(node.pages());
        }
    }

    private void copyPages(List<Page> pages) throws IOException {
        copyEach(Lists.transform(pages, Page::sha256));
    }

    /** Copies those of the objects that the service still has. */
    void copyEach(List<String> names) throws IOException {
        List<String> lacking =
                names.stream().distinct().filter(name -> !objects.has(name)).toList();
        var _ = Parallel.map(Lists.partition(lacking, ServiceEvidence.BATCH), BATCHES_AT_ONCE, this::copyBatch);
    }

    private boolean copyBatch(List<String> names) throws IOException {
        for (int done = 0; done < names.size(); ) {
            ServiceEvidence.Some some = service.readSome(names.subList(done, names.size()));
            for (String name : names.subList(done, done + some.count())) {
                byte[] content = some.found().get(name);
                if (content != null) {
                    objects.put(name, content);
                } else {
                    askLeader(name);
                }
            }
            done += some.count();
        }
        return true;
    }

    /** The leader must learn of a loss, so that the next run rebuilds the object. */
    private void askLeader(String sha256) throws IOException {
        try {
            copyNode(sha256);
        } catch (BadInputException e) {
            if (e.code() != Code.MANIFEST_LOST) {
                throw e;
            }
        }
    }

    Optional<byte[]> copyIfKept(String sha256) throws IOException {
        if (!objects.has(sha256)) {
            copyBatch(List.of(sha256));
        }
        return objects.find(sha256);
    }

    void saveDocuments(int shard, @Nullable Integer earlierRelease, Reply.Signed documents) throws IOException {
        signers.add(Objects.requireNonNullElse(documents.signer(), service.publicKey()));
        if (earlierRelease == null) {
            target.save(shard, documents);
        } else {
            target.saveEarlier(shard, earlierRelease, documents);
        }
    }

    /** Saves a signed release that no shard lists any more. */
    void saveShelved(Release release) throws IOException {
        Release.Origin origin = Objects.requireNonNull(release.origin());
        var documents = new Reply.Signed(origin.certificate(), origin.receipt(), origin.publicKey());
        copyWhatIsLeft(release.basis());
        signers.add(Objects.requireNonNull(origin.publicKey()));
        target.saveShelved(service.certificate(documents).shard(), documents);
    }

    private byte[] copyNode(String sha256) throws IOException {
        // Manifests share nodes, as do a shard's releases.
        Optional<byte[]> copied = objects.find(sha256);
        if (copied.isPresent()) {
            return copied.get();
        }
        byte[] node = service.read(sha256);
        objects.put(sha256, node);
        return node;
    }

    /** The deployment's own key comes first, and then those that signed its restored releases. */
    void saveKeys() throws IOException {
        target.write(target.publicKey(), String.join("", signers).getBytes(UTF_8));
    }

    private static void moveFiles(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(from, Files::isRegularFile)) {
            for (Path file : files) {
                Files.move(file, to.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
        PrivateFiles.sync(to);
    }
}
