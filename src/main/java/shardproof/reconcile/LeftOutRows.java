package shardproof.reconcile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.job.ShardRule;
import shardproof.row.ColumnType;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;
import shardproof.scan.Extent;
import shardproof.scan.RowScanner;

/**
 * What tells whether a file would give rows under another range or a longer shard map.
 *
 * @param extent of all its rows; null if the job has no range, or the file was not read to its end
 * @param unmappedRows the rows in the range whose values the map lacks
 * @param unmappedValues those values as {@link Values#text} shows them, or none if they are too many
 */
public record LeftOutRows(@Nullable Extent extent, long unmappedRows, List<String> unmappedValues) {
    static final LeftOutRows NONE = new LeftOutRows(null, 0, List.of());

    private static final int MAX_VALUES = 1000;

    public static LeftOutRows of(RowScanner.Result read) {
        Extent extent = read.extent();
        return new LeftOutRows(
                extent != null && extent.rows() == read.rows() ? extent : null,
                read.unmappedRows(),
                read.unmapped().isEmpty() || read.unmapped().size() > MAX_VALUES
                        ? List.of()
                        : read.unmapped().keySet().stream().sorted().toList());
    }

    /** The rows that no range covers. */
    public long nullRows() {
        return extent == null ? 0 : extent.nulls();
    }

    /** False only if the rule gives none of the unmapped rows a shard. */
    public boolean mayBePlacedBy(ShardRule rule, ColumnType type) {
        try {
            return (unmappedRows > 0 && unmappedValues.isEmpty())
                    || unmappedValues.stream()
                            .map(text -> Values.fromDisplay(type, text))
                            .anyMatch(value -> rule.shardOf(value, 0, value.length) != ShardRule.UNPLACED);
        } catch (InvalidValueException e) {
            return true;
        }
    }

    void write(Packer out) {
        out.count(extent == null ? 0 : 1);
        if (extent != null) {
            out.count(extent.rows()).count(extent.nulls());
            out.sized(ByteBuffer.wrap(HexFormat.of().parseHex(extent.least())));
            out.sized(ByteBuffer.wrap(HexFormat.of().parseHex(extent.greatest())));
            out.word(extent.checksum());
        }
        out.count(unmappedRows);
        FileRecord.writeList(unmappedValues, out, text -> out.sized(UTF_8.encode(text)));
    }

    static LeftOutRows read(ByteBuffer in) {
        return new LeftOutRows(
                Packer.readInt(in) == 0
                        ? null
                        : new Extent(Packer.readCount(in), Packer.readCount(in), readHex(in), readHex(in), (int)
                                in.getLong()),
                Packer.readCount(in),
                FileRecord.readList(in, () -> UTF_8.decode(Packer.readSized(in)).toString()));
    }

    private static String readHex(ByteBuffer in) {
        return HexFormat.of().formatHex(Packer.toArray(Packer.readSized(in)));
    }
}
