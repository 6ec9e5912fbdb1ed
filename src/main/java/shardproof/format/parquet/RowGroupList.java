package shardproof.format.parquet;

import com.google.common.primitives.ImmutableIntArray;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;

/**
 * A footer's row groups. Parsed, they take several times their stored size, so beyond the first megabyte only their
 * places are kept, and each is parsed again when it is asked for. One thread uses it.
 */
final class RowGroupList extends AbstractList<Footer.RowGroup> {
    private static final int KEPT_BYTES = 1 << 20;

    interface Parser {
        Footer.RowGroup parse(Thrift in) throws FileFault;
    }

    private final Cursor bytes;
    private final Parser parser;
    private final List<Footer.RowGroup> kept = new ArrayList<>();
    private final ImmutableIntArray laterStarts;
    private int lastIndex = -1;
    private Footer.@Nullable RowGroup last;

    /** Parses each row group once, so that any fault shows now. */
    RowGroupList(Thrift in, Parser parser) throws FileFault {
        this.parser = parser;
        bytes = in.cursor.copy();
        ImmutableIntArray.Builder starts = ImmutableIntArray.builder(0);
        for (int left = in.list(Thrift.STRUCT); left > 0; left--) {
            int start = in.cursor.position;
            Footer.RowGroup group = parser.parse(in);
            if (start - bytes.position < KEPT_BYTES) {
                kept.add(group);
            } else {
                starts.add(start);
            }
        }
        laterStarts = starts.build();
    }

    @Override
    public int size() {
        return kept.size() + laterStarts.length();
    }

    @Override
    public Footer.RowGroup get(int index) {
        if (index < kept.size()) {
            return kept.get(index);
        }
        if (last == null || index != lastIndex) {
            Cursor cursor = bytes.copy();
            cursor.position = laterStarts.get(index - kept.size());
            try {
                last = parser.parse(new Thrift(cursor));
            } catch (FileFault e) {
                throw new IllegalStateException("the same bytes were parsed before", e);
            }
            lastIndex = index;
        }
        return last;
    }
}
