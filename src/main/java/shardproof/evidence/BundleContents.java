package shardproof.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import shardproof.common.Sha256;

/**
 * The files of a bundle, and the list by which a missing one is noticed. The list has the form of {@code sha256sum}, and the
 * {@link SealedExport} names its hash.
 */
public record BundleContents(EvidenceFolder folder) {
    private static final String NAME = "contents.sha256";
    private static final String SEPARATOR = "  ";

    /**
     * Moves the files into a new ZIP file. It uses a stream, since the JDK's ZIP file system only prints a failed write, and
     * leaves that entry out.
     *
     * @param sealedExport makes that file's bytes from the list's hash
     */
    void moveInto(Path file, Function<String, byte[]> sealedExport) throws IOException {
        try (OutputStream out = Files.newOutputStream(file);
                var zip = new ZipOutputStream(new BufferedOutputStream(out, 1 << 16))) {
            var list = new StringBuilder();
            for (Path each : files()) {
                String name = folder.folder().relativize(each).toString();
                MessageDigest digest = Sha256.digest();
                begin(zip, name, !each.startsWith(folder.sealed()));
                Files.copy(each, new DigestOutputStream(zip, digest));
                Files.delete(each);
                list.append(HexFormat.of().formatHex(digest.digest()) + SEPARATOR + name + "\n");
            }
            byte[] listed = list.toString().getBytes(UTF_8);
            begin(zip, NAME, true);
            zip.write(listed);
            begin(zip, SealedExport.NAME, false);
            zip.write(sealedExport.apply(Sha256.hex(listed)));
        }
    }

    /** The files that are missing, or do not have the content that the list, their names or a ZIP file's checksums state. */
    public SortedSet<Path> damagedFiles() throws IOException {
        var sealed = new SealedExport(folder);
        SortedSet<Path> damaged = new TreeSet<>();
        if (folder.isZipped()) {
            try (Stream<Path> files = Files.list(folder.folder())) {
                for (Path file : Stream.concat(files.filter(Files::isRegularFile), Stream.of(sealed.file()))
                        .distinct()
                        .toList()) {
                    if (!hasItsCrc(file)) {
                        damaged.add(file);
                    }
                }
            }
        }
        Map<Path, String> expected = new HashMap<>();
        for (Path parent : List.of(folder.nodes(), folder.keys(), folder.sealed())) {
            EvidenceFolder.namedByContentIn(parent)
                    .forEach(file -> expected.put(file, EvidenceFolder.sha256InNameOf(file)));
        }
        Optional<String> listSha256 = damaged.contains(sealed.file()) ? Optional.empty() : sealed.contentsSha256();
        Path list = folder.folder().resolve(NAME);
        if (listSha256.isPresent() && !EvidenceFolder.hasContent(list, listSha256.get())) {
            damaged.add(list);
        } else if (listSha256.isPresent()) {
            for (String line : Files.readAllLines(list)) {
                String[] fields = line.split(SEPARATOR, 2);
                expected.put(folder.folder().resolve(fields[1]), fields[0]);
            }
        }
        for (Map.Entry<Path, String> file : expected.entrySet()) {
            if (!EvidenceFolder.hasContent(file.getKey(), file.getValue())) {
                damaged.add(file.getKey());
            }
        }
        return damaged;
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.walk(folder.folder())) {
            return all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    /** Encrypted bytes do not compress, and the attempt would take seconds. */
    private static void begin(ZipOutputStream zip, String name, boolean compress) throws IOException {
        zip.putNextEntry(new ZipEntry(name));
        zip.setLevel(compress ? Deflater.DEFAULT_COMPRESSION : Deflater.NO_COMPRESSION);
    }

    private static boolean hasItsCrc(Path entry) throws IOException {
        try {
            return Files.getAttribute(entry, "zip:crc")
                    .equals(MoreFiles.asByteSource(entry).hash(Hashing.crc32()).padToLong());
        } catch (NoSuchFileException | ZipException | EOFException e) {
            return false;
        }
    }
}
