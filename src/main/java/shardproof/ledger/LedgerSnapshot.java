package shardproof.ledger;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.ledger.upgrade.ForgottenSources;
import shardproof.ledger.upgrade.OldSnapshot;
import shardproof.manifest.PageList;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;

/**
 * The whole ledger as it is stored. Earlier formats lack the later components.
 *
 * @param custody null until the first entry of format 6
 * @param lineage null until an entry of format 12 has taken effect or added an obligation. The first builds of that format kept no timeline.
 */
record LedgerSnapshot(
        int version,
        @Nullable Deployment deployment,
        Map<String, JobLedger.Stored> jobs,
        List<String> workers,
        List<String> revoked,
        List<TableSketch> forgotten,
        boolean restored,
        long firstNumber,
        List<String> removed,
        Map<String, String> unswept,
        Deliveries.Stored deliveries,
        List<ForgottenSources> bequeathed,
        EvidenceLists evidenceLists,
        CustodyLedger.@Nullable Stored custody,
        @Nullable Lineage lineage) {

    /** More than a parser reads ahead to find the version, which comes first. */
    private static final int HEAD_BYTES = 64 << 10;

    static final LedgerSnapshot EMPTY = new LedgerSnapshot(
            Entry.VERSION,
            null,
            Map.of(),
            List.of(),
            List.of(),
            List.of(),
            false,
            0,
            List.of(),
            Map.of(),
            Deliveries.Stored.NONE,
            List.of(),
            EvidenceLists.NONE,
            null,
            null);

    LedgerSnapshot {
        workers = requireNonNullElse(workers, List.of());
        revoked = requireNonNullElse(revoked, List.of());
        forgotten = requireNonNullElse(forgotten, List.of());
        removed = requireNonNullElse(removed, List.of());
        unswept = requireNonNullElse(unswept, Map.of());
        deliveries = requireNonNullElse(deliveries, Deliveries.Stored.NONE);
        bequeathed = requireNonNullElse(bequeathed, List.of());
        evidenceLists = requireNonNullElse(evidenceLists, EvidenceLists.NONE);
    }

    static LedgerSnapshot read(InputStream given) {
        try {
            InputStream in = new BufferedInputStream(given);
            int version = peekVersion(in);
            Entry.checkVersion(version);
            return version >= Entry.OBLIGED ? parse(in, LedgerSnapshot.class) : readOld(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void write(OutputStream out) {
        Json.MAPPER
                .writer()
                .withAttribute(PageList.IN_SNAPSHOT, true)
                .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                .writeValue(out, this);
    }

    private static int peekVersion(InputStream in) throws IOException {
        in.mark(HEAD_BYTES);
        byte[] head = in.readNBytes(HEAD_BYTES);
        in.reset();
        try (JsonParser parser = Json.MAPPER.createParser(head)) {
            parser.nextToken();
            return "version".equals(parser.nextName()) ? parser.nextIntValue(0) : 0;
        }
    }

    /**
     * Reads it twice, since its jobs' states hold more than today's do. The copy may be too large for the heap, and has
     * the keys, so it lies in a file that loses its name at once.
     */
    private static LedgerSnapshot readOld(InputStream in) throws IOException {
        Path path = Files.createTempFile("shardproof-", ".ledger");
        try (FileChannel copy = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE)) {
            in.transferTo(Channels.newOutputStream(copy));
            LedgerSnapshot snapshot = parse(Channels.newInputStream(copy.position(0)), LedgerSnapshot.class);
            parse(Channels.newInputStream(copy.position(0)), OldSnapshot.class)
                    .jobs()
                    .forEach((name, old) ->
                            snapshot.jobs.computeIfPresent(name, (_, job) -> job.with(old.permissions())));
            return snapshot;
        }
    }

    private static <T> T parse(InputStream in, Class<T> type) {
        return Json.MAPPER
                .readerFor(type)
                .withAttribute(PageList.IN_SNAPSHOT, true)
                .without(StreamReadFeature.AUTO_CLOSE_SOURCE)
                .readValue(in);
    }
}
