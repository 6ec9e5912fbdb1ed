package shardproof.evidence;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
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
import shardproof.control.custody.export.JobExport;
import shardproof.job.ShardSet;
import shardproof.manifest.Page;
import shardproof.rules.Placing;
import shardproof.rules.Release;

/** A ZIP file that holds an {@link EvidenceFolder} of a job's releases, and their {@link SealedExport}. */
public final class Bundle implements AutoCloseable {
    private static final int PARALLEL_UPLOADS = 8;
    private static final int UPLOAD_BYTES = 1 << 20;

    private final Path file;
    private final FileSystem zip;

    /** What a service has taken, and how many files were damaged and so left out. */
    public record Restored(Reply.Imported imported, int damagedFiles) {}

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
        if (whole.holdsNothing()) {
            throw new BadInputException(job + ": the ledger knows of no release, check, certificate or act to save");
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
            var folder = new EvidenceFolder(drafts.path().resolve("files"), false);
            copyEvidence(
                    export, new EvidenceExport(new ServiceEvidence(api), folder, new SealedObjects(folder, export)));
            new BundledKeys(folder, export).save(api);
            new CustodyEvidence(export).warnOfLosses(folder, warnings);
            new BundleContents(folder).moveInto(draft, contents -> {
                byte[] sealed = SealedExport.seal(export, contents, passphrase);
                SealedExport.heapAdvice(sealed.length).ifPresent(warnings);
                return sealed;
            });
            // The cluster may be switched off on the strength of this file.
            PrivateFiles.sync(draft);
            readBack(draft);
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

    private static void readBack(Path draft) throws IOException {
        try (var written = new Bundle(draft, openZip(draft))) {
            SortedSet<Path> damaged = written.damagedFiles();
            if (!damaged.isEmpty()) {
                throw new IOException("the disk does not return " + damaged.first() + " as it was written");
            }
        }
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
            return new Bundle(file, openZip(file));
        } catch (ZipException | ProviderNotFoundException e) {
            throw new BadInputException(file + ": not a bundle, or cut short");
        }
    }

    private static FileSystem openZip(Path file) throws IOException {
        return FileSystems.newFileSystem(file, Map.of("accessMode", "readOnly"));
    }

    /** See {@link BundleContents#damagedFiles}. */
    public SortedSet<Path> damagedFiles() throws IOException {
        return new BundleContents(folder()).damagedFiles();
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
        return restore(export, api, false);
    }

    /** See {@link Request.Import} for {@code keyStolen}. */
    public Restored restore(JobExport export, Api api, boolean keyStolen) throws IOException {
        return new Restored(hand(export, api, false, keyStolen), damagedFiles().size());
    }

    /** The same for a service that only audits the bundle, and so has no history of its own to be in doubt about. */
    public void lend(JobExport export, Api api) throws IOException {
        hand(export, api, true, false);
    }

    private Reply.Imported hand(JobExport export, Api api, boolean temporary, boolean keyStolen) throws IOException {
        if (export.map() != null) {
            api.call(new Request.ImportNode(export.map()));
        }
        // The service needs the shelved acts to tell whose history is the longer.
        var objects = new SealedObjects(folder(), export);
        var _ = ActVolume.read(export.owed().actVolumes(), name -> upload(objects, name, api));
        Reply.Imported imported;
        try {
            imported = api.call(new Request.Import(Json.bytes(export.withoutMap()), temporary, keyStolen));
        } catch (BadInputException conflict) {
            // A restore that conflicts still adds the obligations, whose gates and audits need their evidence.
            uploadEvidence(export, objects, api);
            throw conflict;
        }
        uploadEvidence(export, objects, api);
        return imported;
    }

    private void uploadEvidence(JobExport export, SealedObjects objects, Api api) throws IOException {
        var _ = Parallel.map(
                Lists.partition(List.copyOf(objects.names()), ServiceEvidence.BATCH),
                PARALLEL_UPLOADS,
                names -> upload(objects, names, api));
        new BundledKeys(folder(), export).upload(api);
    }

    /** Small objects share their requests. */
    private static boolean upload(SealedObjects objects, List<String> names, Api api) throws IOException {
        List<byte[]> small = new ArrayList<>();
        long bytes = 0;
        for (String name : names) {
            byte[] content = objects.find(name).orElse(null);
            if (content != null && content.length > UPLOAD_BYTES) {
                api.call(new Request.ImportNode(content));
            } else if (content != null) {
                small.add(content);
                bytes += content.length;
            }
            if (!small.isEmpty() && (bytes > UPLOAD_BYTES || name.equals(names.getLast()))) {
                api.call(new Request.ImportNodes(List.copyOf(small)));
                small.clear();
                bytes = 0;
            }
        }
        return true;
    }

    private static Optional<byte[]> upload(SealedObjects objects, String name, Api api) throws IOException {
        Optional<byte[]> content = objects.find(name);
        content.ifPresent(bytes -> api.call(new Request.ImportNode(bytes)));
        return content;
    }

    /** Tells what the bundle lacks of the evidence that its export names. */
    public void warnOfLosses(JobExport export, Consumer<String> warnings) throws IOException {
        new CustodyEvidence(export).warnOfLosses(folder(), warnings);
    }

    @Override
    public void close() throws IOException {
        zip.close();
    }

    private static void copyEvidence(JobExport export, EvidenceExport target) throws IOException {
        // One request for each shard would take minutes.
        target.copyEach(export.releases().values().stream()
                .flatMap(List::stream)
                .map(Release::basis)
                .flatMap(basis -> Stream.concat(
                        Stream.of(basis.manifest()),
                        basis.source().pages().stream().map(Page::sha256)))
                .toList());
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
        for (Release release : export.shelvedReleases()) {
            target.saveShelved(release);
        }
        Set<String> earlierMaps = new HashSet<>();
        for (Placing placing : placings) {
            String map = placing == null ? null : placing.mapSha256();
            if (map != null && !map.equals(export.job().mapSha256()) && earlierMaps.add(map)) {
                target.copyIfKept(map);
            }
        }
        new CustodyEvidence(export).copyTo(target);
        target.saveKeys();
    }
}
