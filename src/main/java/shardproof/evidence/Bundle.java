package shardproof.evidence;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActVolume;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.ComparedTable;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.LostOutputException;
import shardproof.common.Parallel;
import shardproof.common.PrivateFiles;
import shardproof.common.TemporaryFolder;
import shardproof.control.export.JobExport;
import shardproof.job.ShardSet;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;
import shardproof.rules.custody.VanishedSourceRule;

/** A ZIP file that holds an {@link EvidenceFolder} of a job's releases, and their {@link SealedExport}. */
public final class Bundle implements AutoCloseable {
    private static final int PARALLEL_UPLOADS = 8;

    private final Path file;
    private final FileSystem zip;

    /** What a service has taken, and how many parts of manifests were damaged and so left out. */
    public record Restored(Reply.Imported imported, int damagedNodes) {}

    private Bundle(Path file, FileSystem zip) {
        this.file = file;
        this.zip = zip;
    }

    /**
     * Writes a job's releases and obligations as they are at one moment, and returns their shards. Their digests are what nothing
     * can rebuild, so they are saved even if other evidence is missing.
     *
     * @param map the job file's shard map, which stands in for one that the work store has lost
     * @param warnings is told what the bundle lacks
     */
    public static List<Integer> write(
            Path file, Api api, String job, byte @Nullable [] map, String passphrase, Consumer<String> warnings)
            throws IOException {
        JobExport whole;
        try {
            whole = JobExport.parse(api.call(new Request.Export(job)).bytes());
            whole.verify(null);
        } catch (BadEvidenceException e) {
            throw new BadInputException(job + " cannot be bundled: " + e.getMessage());
        }
        if (whole.shards().isEmpty()) {
            throw new BadInputException(job + ": the ledger knows of no release, check or certificate to save");
        }
        JobExport export = whole.signedOnly().orWithMap(map);
        if (export.map() == null && export.job().mapSha256() != null) {
            warnings.accept("The bundle lacks the shard map, which the work store has lost and the job file no longer"
                    + " names. An audit needs a job file with that map, so keep it, or a bundle that has it.");
        }
        List<Integer> unsigned = whole.releases().keySet().stream()
                .filter(shard -> !Objects.equals(
                        whole.releases().get(shard), export.releases().get(shard)))
                .toList();
        if (!unsigned.isEmpty()) {
            String lack =
                    "releases of the shards " + ShardSet.format(unsigned) + " were imported without their signatures."
                            + " Keep this state, or restore a bundle that has them";
            if (export.releases().isEmpty()) {
                throw new BadInputException(job + " cannot be bundled: the " + lack);
            }
            warnings.accept("The bundle is incomplete: " + lack + ".");
        }
        try (var drafts = TemporaryFolder.in(file.toAbsolutePath().resolveSibling(""))) {
            Path draft = drafts.path().resolve("bundle.zip");
            // Without temporary files, every entry would stay in memory until the end.
            try (FileSystem zip = FileSystems.newFileSystem(draft, Map.of("create", true, "useTempFile", true))) {
                var folder = new EvidenceFolder(zip.getPath("/"));
                copyEvidence(export, new EvidenceExport(new ServiceEvidence(api), folder));
                new SealedExport(folder).write(export, passphrase);
                warnOfLostManifests(export, folder, warnings);
            }
            // The cluster may be switched off on the strength of this file.
            PrivateFiles.sync(draft);
            // Of two commands with one name, only one can create the file, and each replaces only its own.
            Files.createFile(file);
            PrivateFiles.rename(draft, file);
        } catch (FileAlreadyExistsException e) {
            throw nameTaken(file);
        } catch (IOException e) {
            throw LostOutputException.of(file, e);
        }
        return export.shards();
    }

    /** The refusal to write over a file. */
    public static BadInputException nameTaken(Path file) {
        return new BadInputException(file + ": exists, and may be the only evidence of a deletion; choose a new name");
    }

    /** Tells a bundle from a single document, whatever its name. A pipe is not looked into, which would use it up. */
    public static boolean isZip(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        try (InputStream in = Files.newInputStream(file)) {
            return in.read() == 'P' && in.read() == 'K';
        }
    }

    public static Bundle open(Path file) throws IOException {
        try {
            return new Bundle(file, FileSystems.newFileSystem(file, Map.of("accessMode", "readOnly")));
        } catch (ZipException | ProviderNotFoundException e) {
            throw new BadInputException(file + ": not a bundle, or cut short");
        }
    }

    public EvidenceFolder folder() {
        return new EvidenceFolder(zip.getPath("/"));
    }

    /** See {@link SealedExport#open}. */
    public JobExport export(String passphrase, @Nullable String trustedKeys) throws IOException {
        try {
            return new SealedExport(folder()).open(passphrase, trustedKeys);
        } catch (BadEvidenceException | ZipException e) {
            throw new BadInputException(file + ": " + e.getMessage());
        }
    }

    /**
     * Hands a service the releases, and the manifests by which an audit names the files that have changed since. A
     * damaged part of a manifest is left out, since the releases matter more.
     */
    public Restored restore(JobExport export, Api api) throws IOException {
        return hand(export, api, false);
    }

    /** The same for a service that only audits the bundle, and so has no history of its own to be in doubt about. */
    public void lend(JobExport export, Api api) throws IOException {
        hand(export, api, true);
    }

    private Restored hand(JobExport export, Api api, boolean temporary) throws IOException {
        if (export.map() != null) {
            api.call(new Request.ImportNode(export.map()));
        }
        Reply.Imported imported = api.call(new Request.Import(Json.bytes(export.withoutMap()), temporary));
        try (Stream<Path> nodes = Files.exists(folder().nodes()) ? Files.list(folder().nodes()) : Stream.empty()) {
            List<Boolean> sound = Parallel.map(nodes.toList(), PARALLEL_UPLOADS, node -> {
                Optional<byte[]> content = folder().find(node.getFileName().toString());
                content.ifPresent(bytes -> api.call(new Request.ImportNode(bytes)));
                return content.isPresent();
            });
            return new Restored(imported, Collections.frequency(sound, false));
        }
    }

    /** Names the shards of which the folder lacks a part of a manifest. */
    public static void warnOfLostManifests(JobExport export, EvidenceFolder folder, Consumer<String> warnings)
            throws IOException {
        Map<String, Boolean> wholeArchives = new HashMap<>();
        Set<Integer> lacking = new TreeSet<>();
        for (Map.Entry<Integer, List<Release>> shard : export.releases().entrySet()) {
            for (Release release : shard.getValue()) {
                String archive = release.basis().archiveNode();
                if (!wholeArchives.containsKey(archive)) {
                    wholeArchives.put(archive, hasNodeAndPages(folder, archive));
                }
                if (!wholeArchives.get(archive)
                        || !hasNodeAndPages(folder, release.basis().manifest())) {
                    lacking.add(shard.getKey());
                }
            }
        }
        if (!lacking.isEmpty()) {
            warnings.accept(
                    "The bundle lacks parts of the manifests of the shards " + ShardSet.format(List.copyOf(lacking))
                            + ", which can still be audited. Keep any other bundle or export that has those manifests.");
        }
    }

    private static boolean hasNodeAndPages(EvidenceFolder folder, String name) throws IOException {
        return folder.find(name)
                .filter(node -> Node.parse(node).pages().stream()
                        .allMatch(page -> Files.exists(folder.nodes().resolve(page.sha256()))))
                .isPresent();
    }

    @Override
    public void close() throws IOException {
        zip.close();
    }

    private static void copyEvidence(JobExport export, EvidenceExport target) throws IOException {
        List<@Nullable Placing> placings = new ArrayList<>();
        for (Map.Entry<Integer, List<Release>> shard : export.releases().entrySet()) {
            List<Release> releases = shard.getValue();
            for (int number = 1; number <= releases.size(); number++) {
                Release release = releases.get(number - 1);
                Release.Origin origin = Objects.requireNonNull(release.origin());
                target.copyWhatIsLeft(release.basis());
                // After a restore, these show what a half-run script has left.
                for (ComparedTable table : release.tables()) {
                    target.copyIfKept(table.slicesSha256());
                }
                target.saveDocuments(
                        shard.getKey(),
                        number == releases.size() ? null : number,
                        new Reply.Signed(origin.certificate(), origin.receipt(), origin.publicKey()));
                // After a restore, these show whether an edited map moves a released row.
                placings.add(release.placing());
            }
        }
        Custody custody = export.owed();
        for (Obligation obligation : custody.open()) {
            for (Provable record : custody.lineage(obligation)) {
                // The files of the last proof tell owed rows from later ones, and a map gives them their shard.
                if (record.home().node() != null) {
                    target.copyArchive(record.home().node());
                }
                placings.add(record.terms().placing());
            }
        }
        Set<String> earlierMaps = new HashSet<>();
        for (Placing placing : placings) {
            String map = placing == null ? null : placing.mapSha256();
            if (map != null && !map.equals(export.job().mapSha256()) && earlierMaps.add(map)) {
                target.copyIfKept(map);
            }
        }
        for (VanishedSourceRule.Watched source : custody.watched()) {
            Optional<byte[]> manifest =
                    source.manifest() == null ? Optional.empty() : target.copyIfKept(source.manifest());
            for (Page page : manifest.map(Node::parse).map(Node::pages).orElse(List.of())) {
                target.copyIfKept(page.sha256());
            }
        }
        for (Custody.Counted counted : custody.tallies()) {
            target.copyIfKept(counted.tally());
        }
        Deque<String> volumes = new ArrayDeque<>(custody.actVolumes());
        while (!volumes.isEmpty()) {
            target.copyIfKept(volumes.pop())
                    .ifPresent(volume ->
                            volumes.addAll(Json.parse(volume, ActVolume.class).earlier()));
        }
        target.saveKeys();
    }
}
