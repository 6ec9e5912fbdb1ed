package shardproof.manifest;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.store.StoredFile;

/**
 * One line of a manifest page.
 *
 * @param sha256 null for a file that was passed over, or in a list of files that are yet to be read
 * @param rows its compared rows
 * @param shard the one shard to which the file's rows belong, or {@link #ANY_SHARD}
 * @param outside its rows outside the job's range; a page with such rows has format 2, whose lines have a seventh field
 * @param encryptionKey what the store named when an archive's file was read, which is an eighth field of format 2. It can
 *     change under the same version, so it is no part of the file's content.
 */
public record FileEntry(
        StoredFile file,
        @Nullable String sha256,
        long rows,
        int shard,
        long outside,
        @Nullable String encryptionKey) {
    public static final int ANY_SHARD = -1;

    static final String FORMAT = "shardproof-manifest-page 1";
    static final String FORMAT_WITH_RANGE = "shardproof-manifest-page 2";
    private static final String PASSED_OVER = "passed-over";
    private static final String IRREGULAR = "irregular";
    private static final String ANY = "*";

    public FileEntry(StoredFile file, @Nullable String sha256, long rows, int shard) {
        this(file, sha256, rows, shard, 0);
    }

    public FileEntry(StoredFile file, @Nullable String sha256, long rows, int shard, long outside) {
        this(file, sha256, rows, shard, outside, null);
    }

    public static FileEntry unread(StoredFile file) {
        return new FileEntry(file, null, 0, ANY_SHARD);
    }

    public String path() {
        return file.path();
    }

    /** Whether an obligation on this manifest covers the file. No release prints one that has rows outside its range. */
    public boolean isCovered() {
        return outside == 0;
    }

    public static byte[] page(List<FileEntry> entries) {
        boolean extended = entries.stream().anyMatch(entry -> entry.outside > 0 || entry.encryptionKey != null);
        Lines lines = new Lines(extended ? FORMAT_WITH_RANGE : FORMAT);
        for (FileEntry entry : entries) {
            String[] fields = {
                entry.sha256 == null ? PASSED_OVER : entry.sha256,
                entry.file.regular() ? Long.toString(entry.file.size()) : IRREGULAR,
                Long.toString(entry.rows),
                entry.shard == ANY_SHARD ? ANY : Integer.toString(entry.shard),
                entry.file.version(),
                entry.file.path(),
                Long.toString(entry.outside),
                String.valueOf(entry.encryptionKey)
            };
            lines.add(entry.encryptionKey != null ? fields : Arrays.copyOf(fields, extended ? 7 : 6));
        }
        return lines.bytes();
    }

    public static List<FileEntry> parsePage(byte[] page) {
        String format = Lines.hasFormat(FORMAT_WITH_RANGE, page) ? FORMAT_WITH_RANGE : FORMAT;
        return Lines.parse(format, page).stream().map(FileEntry::parse).toList();
    }

    private static FileEntry parse(String[] fields) {
        boolean regular = !fields[1].equals(IRREGULAR);
        return new FileEntry(
                new StoredFile(fields[5], regular ? Long.parseLong(fields[1]) : 0, fields[4], regular),
                fields[0].equals(PASSED_OVER) ? null : fields[0],
                Long.parseLong(fields[2]),
                fields[3].equals(ANY) ? ANY_SHARD : Integer.parseInt(fields[3]),
                fields.length > 6 ? Long.parseLong(fields[6]) : 0,
                fields.length > 7 ? fields[7].intern() : null);
    }
}
