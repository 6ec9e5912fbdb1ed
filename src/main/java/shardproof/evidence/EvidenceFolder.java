package shardproof.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import shardproof.api.Reply;
import shardproof.common.AtomicFiles;
import shardproof.common.BadInputException;
import shardproof.common.LostOutputException;
import shardproof.common.PrivateFiles;
import shardproof.common.Sha256;
import shardproof.manifest.Manifest;

/**
 * A folder of shards' documents and manifest nodes, and what each is called there. A bundle has the same layout.
 *
 * @param flushed whether each file is to outlast a power loss. A bundle's draft is flushed as a whole.
 */
public record EvidenceFolder(Path folder, boolean flushed) implements Manifest.Nodes, EvidenceObjects {
    private static final String CERTIFICATE_SUFFIX = ".certificate.json";
    private static final String RECEIPT_SUFFIX = ".receipt.json";

    private static final String STALE_SUFFIX = ".stale";
    private static final int MAX_DOCUMENT_BYTES = 16 << 20;

    private static final int KEPT_NAME_DIGITS = 12;
    private static final Pattern RECORD = Pattern.compile("(act|audit)-[0-9a-f]+\\.json");
    private static final Pattern NAMED_BY_CONTENT = Pattern.compile("([0-9a-f]{64}-)?[0-9a-f]{64}");
    private static final Pattern PEM = Pattern.compile("-----BEGIN [^-]+-----[^-]+-----END [^-]+-----");

    public EvidenceFolder(Path folder) {
        this(folder, true);
    }

    /** To be called before anything costly or final is asked for, so that a wrong path is noticed first. */
    public static EvidenceFolder create(Path folder) throws IOException {
        try {
            return new EvidenceFolder(Files.createDirectories(folder));
        } catch (IOException e) {
            throw LostOutputException.of(folder, e);
        }
    }

    /** Reads a certificate, receipt or key, wherever it lies. */
    public static String readText(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new BadInputException(file + ": a folder, where a file is needed");
        }
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MAX_DOCUMENT_BYTES + 1);
            if (bytes.length > MAX_DOCUMENT_BYTES) {
                throw new BadInputException(file + ": too large for a certificate, a receipt or a key");
            }
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
        } catch (CharacterCodingException e) {
            throw BadInputException.unreadable(file, e);
        }
    }

    public Path certificate(int shard) {
        return folder.resolve("shard-" + shard + CERTIFICATE_SUFFIX);
    }

    Path receipt(int shard) {
        return folder.resolve("shard-" + shard + RECEIPT_SUFFIX);
    }

    /** Every certificate, receipt and record of an act or an audit, each certificate before its receipt. */
    public List<Path> documents() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> Stream.of(CERTIFICATE_SUFFIX, RECEIPT_SUFFIX)
                                    .anyMatch(file.toString()::endsWith)
                            || RECORD.matcher(file.getFileName().toString()).matches())
                    .sorted(Comparator.comparing((Path file) -> file.toString().endsWith(RECEIPT_SUFFIX))
                            .thenComparing(Comparator.naturalOrder()))
                    .toList();
        }
    }

    /** Saves an act's envelope under the act's id, and returns the file. */
    public Path saveAct(Reply.Acted acted) throws IOException {
        Path file = folder.resolve("act-" + requireNonNull(acted.act()).id() + ".json");
        write(file, requireNonNull(acted.signed()).getBytes(UTF_8));
        return file;
    }

    List<Path> receipts() throws IOException {
        return documents().stream()
                .filter(file -> file.toString().endsWith(RECEIPT_SUFFIX))
                .toList();
    }

    Path publicKey() {
        return folder.resolve("public-key.pem");
    }

    public Path nodes() {
        return folder.resolve("manifest");
    }

    @Override
    public byte[] read(String sha256) throws IOException {
        return Files.readAllBytes(nodes().resolve(sha256));
    }

    /** Where a bundle has its {@link BundledKeys}. */
    Path keys() {
        return folder.resolve("keys");
    }

    /** Where a bundle has its {@link SealedObjects}. */
    Path sealed() {
        return folder.resolve("sealed");
    }

    /** Whether this is the root of a ZIP file. */
    public boolean isZipped() {
        return !folder.getFileSystem().equals(FileSystems.getDefault());
    }

    @Override
    public boolean has(String sha256) {
        return Files.exists(nodes().resolve(sha256));
    }

    @Override
    public void put(String sha256, byte[] content) throws IOException {
        write(nodes().resolve(sha256), content);
    }

    @Override
    public Optional<byte[]> find(String sha256) throws IOException {
        return findNamedByContent(nodes().resolve(sha256));
    }

    /** The files whose names end in the SHA-256 of their content. A file manager's own files are passed over. */
    static List<Path> namedByContentIn(Path parent) throws IOException {
        try (Stream<Path> files = Files.exists(parent) ? Files.list(parent) : Stream.empty()) {
            return files.filter(file -> NAMED_BY_CONTENT
                            .matcher(file.getFileName().toString())
                            .matches())
                    .sorted()
                    .toList();
        }
    }

    static Optional<byte[]> findNamedByContent(Path file) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(file))
                    .filter(content -> file.toString().endsWith(Sha256.hex(content)));
        } catch (NoSuchFileException | ZipException | EOFException e) {
            return Optional.empty();
        }
    }

    static String sha256InNameOf(Path namedByContent) {
        String name = namedByContent.toString();
        return name.substring(name.length() - 2 * Sha256.BYTES);
    }

    /** For a file of any size, which may be absent. */
    static boolean hasContent(Path file, String sha256) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            var digesting = new DigestInputStream(in, Sha256.digest());
            ByteStreams.exhaust(digesting);
            return sha256.equals(
                    HexFormat.of().formatHex(digesting.getMessageDigest().digest()));
        } catch (NoSuchFileException | ZipException | EOFException e) {
            return false;
        }
    }

    static String nameOf(int shard) {
        return "shard-" + shard;
    }

    /** What a receipt's file and its certificate's begin with. */
    static String nameOf(Path receipt) {
        String file = receipt.getFileName().toString();
        return file.substring(0, file.length() - RECEIPT_SUFFIX.length());
    }

    boolean hasCertificate(String name) {
        return Files.exists(folder.resolve(name + CERTIFICATE_SUFFIX));
    }

    /**
     * Removes the receipt of this name. The ledger may have lost its release, so unless it is among those being {@code
     * written}, it is first kept under another name, with its certificate.
     */
    void clear(String name, Set<String> written) throws IOException {
        Path receipt = folder.resolve(name + RECEIPT_SUFFIX);
        if (!Files.exists(receipt)) {
            return;
        }
        String text = readText(receipt);
        if (!text.isEmpty() && !written.contains(text)) {
            String certificate = hasCertificate(name) ? readText(folder.resolve(name + CERTIFICATE_SUFFIX)) : null;
            write(
                    name + ".kept-" + Sha256.hex(text).substring(0, KEPT_NAME_DIGITS),
                    new Reply.Signed(certificate, text));
        }
        Files.delete(receipt);
    }

    /** Adds the keys that signed another folder's documents, after this one's own. */
    void addKeysOf(EvidenceFolder other) throws IOException {
        if (Files.exists(other.publicKey())) {
            String keys = PEM.matcher(readText(publicKey()) + readText(other.publicKey()))
                    .results()
                    .map(key -> key.group() + "\n")
                    .distinct()
                    .collect(Collectors.joining());
            write(publicKey(), keys.getBytes(UTF_8));
        }
    }

    /** Saves a shard's certificate, and its receipt if it has one. */
    public void save(int shard, Reply.Signed documents) throws IOException {
        save(nameOf(shard), documents);
    }

    /** Saves an audit's signed record, and returns its file. */
    public Path saveAudit(String id, byte[] envelope) throws IOException {
        Path file = folder.resolve("audit-" + id + ".json");
        write(file, envelope);
        return file;
    }

    /** Saves the documents of a release that a later certificate has replaced. Releases are counted from 1. */
    void saveEarlier(int shard, int release, Reply.Signed documents) throws IOException {
        save("shard-" + shard + ".release-" + release, documents);
    }

    void saveShelved(int shard, Reply.Signed documents) throws IOException {
        save(
                nameOf(shard) + ".shelved-"
                        + Sha256.hex(requireNonNull(documents.receipt())).substring(0, KEPT_NAME_DIGITS),
                documents);
    }

    private void save(String name, Reply.Signed documents) throws IOException {
        Path receipt = folder.resolve(name + RECEIPT_SUFFIX);
        if (documents.certificate() != null
                && Files.exists(receipt)
                && !readText(receipt).equals(documents.receipt())) {
            clear(name, Set.of());
        }
        write(name, documents);
    }

    private void write(String name, Reply.Signed documents) throws IOException {
        if (documents.certificate() != null) {
            write(
                    folder.resolve(name + CERTIFICATE_SUFFIX),
                    documents.certificate().getBytes(UTF_8));
        }
        if (documents.receipt() != null) {
            write(folder.resolve(name + RECEIPT_SUFFIX), documents.receipt().getBytes(UTF_8));
        }
    }

    /** Ends each name with a NUL. An earlier version could release a key that holds one, which would name two files. */
    public void saveSourceFiles(int shard, List<String> files) throws IOException {
        for (String file : files) {
            if (file.indexOf('\0') >= 0) {
                throw new BadInputException("shard " + shard + " has no list, since a name holds a NUL: " + file);
            }
        }
        var text = new StringBuilder();
        files.forEach(file -> text.append(file).append('\0'));
        write(sourceFiles(shard), text.toString().getBytes(UTF_8));
    }

    public void saveScript(int shard, byte[] sql) throws IOException {
        write(script(shard, ""), sql);
        Files.deleteIfExists(script(shard, STALE_SUFFIX));
    }

    /**
     * To be called before these shards are checked again: a list may name files that have changed since it was saved. A
     * script does not look at the archive, so it must not run after a failed check either. It is only renamed, since it may
     * be the last copy.
     */
    public void removeSourceFiles(List<Integer> shards) throws IOException {
        if (Files.isDirectory(folder)) {
            for (int shard : shards) {
                Files.deleteIfExists(sourceFiles(shard));

                if (Files.exists(script(shard, ""))) {
                    Files.move(script(shard, ""), script(shard, STALE_SUFFIX), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
    }

    private Path script(int shard, String suffix) {
        return folder.resolve(nameOf(shard) + ".sql" + suffix);
    }

    private Path sourceFiles(int shard) {
        return folder.resolve("shard-" + shard + ".files0");
    }

    /**
     * Replaces a file in one step: a list that was cut short in the middle of a name would name another file.
     * A source may be deleted on the strength of it, so it is flushed.
     */
    void write(Path file, byte[] content) throws IOException {
        try {
            AtomicFiles.replace(file, draft -> {
                Files.write(draft, content, StandardOpenOption.CREATE_NEW);
                if (flushed) {
                    PrivateFiles.sync(draft);
                }
            });
            if (flushed) {
                PrivateFiles.sync(file.toAbsolutePath().resolveSibling(""));
            }
        } catch (IOException e) {
            throw LostOutputException.of(file, e);
        }
    }
}
