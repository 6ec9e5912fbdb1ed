package shardproof.format;

import java.util.List;

/**
 * Where a file's rows lie. To read some row groups again, fetch their bytes and those from {@code footerStart} on, and
 * pass them to {@link FileContent}.
 */
public record FileLayout(long footerStart, List<RowGroup> rowGroups) {
    /** A row group's number of rows, and the bytes from {@code start} to before {@code end} that hold them. */
    public record RowGroup(long rows, long start, long end) {}
}
