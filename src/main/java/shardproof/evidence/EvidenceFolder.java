package shardproof.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import shardproof.api.Reply;
import shardproof.common.AtomicFiles;
import shardproof.common.BadInputException;
import shardproof.manifest.Manifest;

/** A folder of shards' documents and manifest nodes, and what each is called there. A bundle has the same layout. */
public record EvidenceFolder(Path folder) implements Manifest.Nodes {
    private static final String CERTIFICATE_SUFFIX = ".certificate.json";
    private static final String RECEIPT_SUFFIX = ".receipt.json";
    private static final int MAX_DOCUMENT_BYTES = 16 << 20;

    /** To be called before anything costly or final is asked for, so that a wrong path is noticed first. */
    public static EvidenceFolder create(Path folder) throws IOException {
        return new EvidenceFolder(Files.createDirectories(folder));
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

    /** Every certificate and receipt, each certificate before its receipt. */
    public List<Path> documents() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file ->
                            Stream.of(CERTIFICATE_SUFFIX, RECEIPT_SUFFIX).anyMatch(file.toString()::endsWith))
                    .sorted(Comparator.comparing((Path file) -> file.toString().endsWith(RECEIPT_SUFFIX))
                            .thenComparing(Comparator.naturalOrder()))
                    .toList();
        }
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

    /** Saves a shard's certificate, and its receipt if it has one. */
    public void save(int shard, Reply.Signed documents) throws IOException {
        save("shard-" + shard, documents);
    }

    /** Saves the documents of a release that a later certificate has replaced. Releases are counted from 1. */
    void saveEarlier(int shard, int release, Reply.Signed documents) throws IOException {
        save("shard-" + shard + ".release-" + release, documents);
    }

    private void save(String name, Reply.Signed documents) throws IOException {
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

    /** To be called before these shards are checked again: a list may name files that have changed since it was saved. */
    public void removeSourceFiles(List<Integer> shards) throws IOException {
        if (Files.isDirectory(folder)) {
            for (int shard : shards) {
                Files.deleteIfExists(sourceFiles(shard));
            }
        }
    }

    private Path sourceFiles(int shard) {
        return folder.resolve("shard-" + shard + ".files0");
    }

    /**
     * Replaces a file in one step: a list that was cut short in the middle of a name would name another file.
     */
    static void write(Path file, byte[] content) throws IOException {
        try {
            AtomicFiles.replace(file, draft -> Files.write(draft, content, StandardOpenOption.CREATE_NEW));
        } catch (IOException e) {
            throw naming(file, e);
        }
    }

    /** Adds the path to a failed write, whose own message is only the cause, such as a full disk. */
    static IOException naming(Path path, IOException failure) {
        return failure instanceof FileSystemException
                ? failure
                : new IOException(path + ": " + failure.getMessage(), failure);
    }
}
