package shardproof.survey;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import shardproof.common.Parallel;
import shardproof.format.FileFormat;
import shardproof.store.Store;
import shardproof.store.StoredFile;

/**
 * Some files of one side, read whole. Of a large CSV file, only the start is read.
 *
 * @param faults the files that could not be fetched, as {@code path: cause}
 * @param complete whether every offered file was read
 */
record Sample(List<Item> items, List<String> faults, boolean complete) {
    private static final int MAX_FILES = 64;
    private static final long BUDGET_BYTES = 256L << 20;

    /** Where every file is over the budget, one up to this size is read all the same. */
    static final long LONE_FILE_BYTES = 1L << 30;

    private static final long CSV_START_BYTES = 16L << 20;

    /** A file, and how many times its content it stands for. */
    record Item(StoredFile file, FileFormat format, double weight, MemorySegment content) {}

    private record Ticket(SampledListing.Entry entry, double priority) {}

    /**
     * Draws by priority sampling: a file's chance grows with its size, since a few large files can hold most rows among
     * millions of tiny ones, and its weight makes up for that chance.
     */
    static Sample draw(
            Store store,
            List<SampledListing.Entry> offered,
            Function<StoredFile, FileFormat> formats,
            Random random,
            Arena arena)
            throws IOException {
        List<SampledListing.Entry> readable = offered.stream()
                .filter(entry -> !entry.storage().needsRestore())
                .toList();
        List<Ticket> tickets = readable.stream()
                .map(entry -> new Ticket(entry, entry.weight() * bytes(entry) / (1 - random.nextDouble())))
                .sorted(Comparator.comparingDouble(Ticket::priority).reversed())
                .toList();
        List<SampledListing.Entry> chosen = new ArrayList<>();
        long left = BUDGET_BYTES;
        double threshold = 0;
        for (Ticket ticket : tickets) {
            long size = bytesToRead(ticket.entry().file(), formats);
            if (chosen.size() == MAX_FILES) {
                threshold = ticket.priority();
                break;
            }
            if (size <= left) {
                chosen.add(ticket.entry());
                left -= size;
            }
        }
        if (chosen.isEmpty()) {
            readable.stream()
                    .filter(entry -> bytes(entry) <= LONE_FILE_BYTES)
                    .min(Comparator.comparingLong(Sample::bytes))
                    .ifPresent(chosen::add);
        }
        return read(store, chosen, formats, threshold, offered.size(), arena);
    }

    private static Sample read(
            Store store,
            List<SampledListing.Entry> chosen,
            Function<StoredFile, FileFormat> formats,
            double threshold,
            int offered,
            Arena arena)
            throws IOException {
        List<Sample> singles = Parallel.map(chosen, Folders.REQUESTS, entry -> {
            MemorySegment content = arena.allocate(bytesToRead(entry.file(), formats));
            boolean whole = content.byteSize() == entry.file().size();
            try {
                if (whole) {
                    store.read(entry.file(), content);
                } else {
                    store.read(entry.file(), 0, content);
                }
            } catch (IOException e) {
                return new Sample(List.of(), List.of(String.valueOf(e.getMessage())), false);
            }
            double weight = Math.max(entry.weight(), threshold / bytes(entry));
            FileFormat format = formats.apply(entry.file());
            Item item = !whole && format instanceof FileFormat.Csv csv
                    ? new Item(
                            entry.file(),
                            new FileFormat.Csv(csv.dialect(), csv.compression(), true),
                            weight * bytes(entry) / CSV_START_BYTES,
                            content)
                    : new Item(entry.file(), format, weight, content);
            return new Sample(List.of(item), List.of(), whole);
        });
        List<Item> items = singles.stream()
                .flatMap(single -> single.items().stream())
                .sorted(Comparator.comparing(item -> item.file().path()))
                .toList();
        List<String> faults =
                singles.stream().flatMap(single -> single.faults().stream()).toList();
        return new Sample(
                items, faults, items.size() == offered && singles.stream().allMatch(Sample::complete));
    }

    private static long bytesToRead(StoredFile file, Function<StoredFile, FileFormat> formats) {
        return file.size() > BUDGET_BYTES && formats.apply(file) instanceof FileFormat.Csv
                ? CSV_START_BYTES
                : file.size();
    }

    private static long bytes(SampledListing.Entry entry) {
        return Math.max(1, entry.file().size());
    }
}
