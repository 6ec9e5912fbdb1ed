package shardproof.format.parquet;

import static shardproof.format.parquet.Footer.MAGIC_BYTES;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;

/**
 * Finds pages that a file holds and its footer does not list, as when a second file was appended to the first. No reader
 * returns their rows, so the file would be deleted with rows that were never compared.
 */
final class UnlistedPages {
    private static final int STEP_BYTES = 64 << 10;

    /** Thrift's header for the next field of the type i32. A page header starts with two such fields. */
    private static final int NEXT_I32 = 0x15;

    private record Extent(long start, long end) {}

    private UnlistedPages() {}

    /** Looks at the bytes outside all chunks. Writers also put indexes, padding and copies of metadata there. */
    static @Nullable FileFault between(FileWindow file, Footer footer) throws FileFault {
        long listed = MAGIC_BYTES;
        for (Footer.RowGroup group : footer.rowGroups()) {
            for (StoredChunk chunk : group.chunks()) {
                listed += chunk.listedBytes();
            }
        }
        return listed == footer.start() ? null : search(file, footer);
    }

    /** The true cause of some damage: the footer of a second file places its pages within the first. */
    static FileFault explain(FileWindow file, FileFault damage) throws FileFault {
        for (long at = magicAfter(file, MAGIC_BYTES, file.size()); at > 0; at = magicAfter(file, at + 1, file.size())) {
            if (file.intAt(at - MAGIC_BYTES) == Footer.PAR1) {
                return endToEnd();
            }
        }
        return damage;
    }

    private static @Nullable FileFault search(FileWindow file, Footer footer) throws FileFault {
        List<Extent> chunks = new ArrayList<>();
        for (Footer.RowGroup group : footer.rowGroups()) {
            group.chunks().forEach(chunk -> chunks.add(new Extent(chunk.start, chunk.end)));
        }
        chunks.sort(Comparator.comparingLong(chunk -> chunk.start));
        FileFault fault = null;
        long from = MAGIC_BYTES;
        for (int i = 0; i <= chunks.size(); i++) {
            long to = i < chunks.size() ? chunks.get(i).start : footer.start();
            for (long at = magicAfter(file, from, to); at > 0; at = magicAfter(file, at + 1, to)) {
                if (isPage(file, at + MAGIC_BYTES, to)) {
                    return endToEnd();
                }
            }
            if (isPage(file, from, to)) {
                fault = FileFault.damaged(
                        "the file holds pages that its footer does not list, so no reader sees their rows");
            }
            from = i < chunks.size() ? Math.max(from, chunks.get(i).end) : from;
        }
        return fault;
    }

    /** Where {@code PAR1} first lies within a range, or -1. */
    private static long magicAfter(FileWindow file, long from, long to) throws FileFault {
        for (long start = from; start + MAGIC_BYTES <= to; start += STEP_BYTES) {
            Cursor part = file.read(start, (int) Math.min(to - start, STEP_BYTES + MAGIC_BYTES - 1), "the file");
            for (int at = part.position; at + MAGIC_BYTES <= part.end; at++) {
                if (LittleEndian.intAt(part.bytes, at) == Footer.PAR1) {
                    return start + at - part.position;
                }
            }
        }
        return -1;
    }

    private static boolean isPage(FileWindow file, long offset, long end) {
        try {
            return end - offset > Integer.BYTES
                    && (file.intAt(offset) & 0xff00ff) == NEXT_I32 * 0x010001
                    && StoredPage.read(file, offset, end).values > 0;
        } catch (FileFault e) {
            return false;
        }
    }

    private static FileFault endToEnd() {
        return FileFault.damaged(
                "the file is two or more Parquet files end to end, and readers see only some of their rows; split it");
    }
}
