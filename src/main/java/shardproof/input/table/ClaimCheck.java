package shardproof.input.table;

import static shardproof.row.Encoding.HEADER_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.format.Misreading;
import shardproof.format.TableField;
import shardproof.job.TableSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/** Holds one field's live values to what the table claims of them. One thread uses it, for one read. */
final class ClaimCheck implements ColumnCheck {
    private static final HexFormat HEX = HexFormat.of();

    private final int column;
    private final FieldClaim claim;
    private final ColumnType type;

    /** For each struct on the way to the field, the place of the next one in its encoding. */
    private final int[] places;

    private final ClaimedBounds bounds;
    private final List<Partition> partitions = new ArrayList<>();
    private final boolean claimsOnlyNulls;
    private final boolean claimsOnlyNans;
    private final Map<Integer, Nulls> nullsByRowGroup = new HashMap<>();
    private final Encoder encoder = new Encoder();
    private final TableSettings.Format format;
    private final Set<Misreading> misreadings = EnumSet.noneOf(Misreading.class);
    private @Nullable FileFault fault;

    /** Whether every value within the bounds meets all other claims too. */
    private final boolean onlyBounds;

    private @Nullable Object dictionary;
    private boolean dictionaryIsWithin;

    /** The entries of that dictionary which some row has held. */
    private final BitSet checkedEntries = new BitSet();

    /** How many of a row group's rows were looked at, and how many of those are NULL. */
    record Nulls(long rows, long nulls) {
        Nulls plus(Nulls other) {
            return new Nulls(rows + other.rows, nulls + other.nulls);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Partition(UnaryOperator<byte[]> transform, byte[] value) {
        boolean holds(byte[] encoded) {
            byte[] found = transform.apply(encoded);
            // The tags may differ, since the job may read text as bytes.
            return Encoding.isNull(value, 0) == Encoding.isNull(found, 0)
                    && Arrays.equals(found, 1, found.length, value, 1, value.length);
        }
    }

    ClaimCheck(
            int column,
            TableField top,
            FieldClaim claim,
            TableFile file,
            BiFunction<TableField, String, UnaryOperator<byte[]>> transforms) {
        this.column = column;
        this.claim = claim;
        format = file.binding().format();
        TableField field = top;
        places = new int[claim.path().size() - 1];
        for (int depth = 0; depth < places.length; depth++) {
            String name = claim.path().get(depth + 1);
            places[depth] = Column.names(field.column().children()).indexOf(name);
            field = TableField.named(field.children(), name);
        }
        type = field.type();
        bounds = new ClaimedBounds(type, claim.lower(), claim.upper());
        for (FieldClaim.Partition partition : claim.partitions()) {
            partitions.add(new Partition(
                    partition.transform().equals(FieldClaim.Partition.IDENTITY)
                            ? UnaryOperator.identity()
                            : transforms.apply(field, partition.transform()),
                    HEX.parseHex(partition.value())));
        }
        Long values = claim.values() != null ? claim.values() : file.records();
        claimsOnlyNulls = values != null && values.equals(claim.nulls());
        claimsOnlyNans = values != null && values.equals(claim.nans());
        onlyBounds = places.length == 0
                && !claimsOnlyNulls
                && !claimsOnlyNans
                && (partitions.isEmpty() || boundsLieInPartitions());
    }

    @Override
    public int column() {
        return column;
    }

    FieldClaim claim() {
        return claim;
    }

    /** Whether the claimed number of NULLs must be exact. Writers count those of nested values in several ways. */
    boolean countsExactly() {
        return places.length == 0 && !type.isNested() && claim.nulls() != null;
    }

    Map<Integer, Nulls> nullsByRowGroup() {
        return nullsByRowGroup;
    }

    @Override
    public void add(int rowGroup, ColumnValues values, boolean @Nullable [] unknown) {
        int nulls = values.size() - values.count();
        boolean allWithin = isAllWithin(values) && unknown == null;
        int known = allWithin ? values.count() : 0;
        for (int index = 0; !allWithin && index < values.count(); index++) {
            int entry = values.indexes()[index];
            if (unknown != null && unknown[values.rows()[index]]) {
                continue;
            }
            known++;
            // Only a dictionary repeats an entry, and none of its entries is NULL.
            if (!checkedEntries.get(entry) && !(onlyBounds && bounds.plainlyContain(values.entries(), entry))) {
                if (dictionary != null) {
                    checkedEntries.set(entry);
                }
                encoder.clear();
                values.entries().encode(entry, encoder);
                nulls += Encoding.isNull(encoder.array(), 0) ? 1 : 0;
                checkRow(encoder.array());
            }
        }
        if (known < values.size() - count(unknown, values.size())) {
            checkNull(places.length == 0);
        }
        nullsByRowGroup.merge(rowGroup, new Nulls(values.size(), nulls), Nulls::plus);
    }

    @Override
    public @Nullable FileFault fault() {
        return fault;
    }

    /** What misleads an engine, although the claims hold. */
    List<Flaw> flaws() {
        return misreadings.stream()
                .map(each -> new Flaw(String.join(".", claim.path()), each))
                .toList();
    }

    static FileFault readBack(String cause) {
        return new FileFault(
                Code.READ_BACK,
                cause + ", so query engines skip or miscount rows. Have an engine rewrite the whole file, and keep the"
                        + " original until verify or audit passes");
    }

    static FileFault readBack(FieldClaim claim, String cause) {
        return readBack(cause).inColumn(String.join(".", claim.path()));
    }

    /** Looks at each dictionary once. */
    @SuppressWarnings("ReferenceEquality") // The very object stands for a dictionary.
    private boolean isAllWithin(ColumnValues values) {
        if (values.dictionary() == null || values.dictionary() != dictionary) {
            dictionary = values.dictionary();
            checkedEntries.clear();
            dictionaryIsWithin = onlyBounds && bounds.plainlyContainAll(values.entries());
        }
        return dictionaryIsWithin;
    }

    /** A transform that keeps the order gives all values between two others the partition that those share. */
    private boolean boundsLieInPartitions() {
        return claim.partitions().stream().allMatch(FieldClaim.Partition::keepsOrder)
                && partitions.stream()
                        .allMatch(partition ->
                                holdsBound(partition, claim.lower()) && holdsBound(partition, claim.upper()));
    }

    /** A text's bound may be cut within a character, which no transform takes. */
    private boolean holdsBound(Partition partition, @Nullable String bound) {
        return bound != null && type != ColumnType.STRING && partition.holds(HEX.parseHex(bound));
    }

    private static int count(boolean @Nullable [] marks, int size) {
        int count = 0;
        for (int row = 0; marks != null && row < size; row++) {
            count += marks[row] ? 1 : 0;
        }
        return count;
    }

    private void checkRow(byte[] encoded) {
        int at = 0;
        for (int place : places) {
            if (Encoding.isNull(encoded, at)) {
                checkNull(false);
                return;
            }
            at += HEADER_BYTES;
            for (int passed = 0; passed < place; passed++) {
                at += Encoding.length(encoded, at);
            }
        }
        if (Encoding.isNull(encoded, at)) {
            checkNull(true);
        } else {
            checkValue(encoded, at);
        }
    }

    /** Some writers leave the NULL of a struct out of the counts of its fields, so only a field's {@code own} must count. */
    private void checkNull(boolean own) {
        require(!own || claim.nulls() == null || claim.nulls() != 0, "a row is NULL, and the table counts no NULLs");
        require(!own || !claimsOnlyNans, "a row is NULL, and the table counts only NaNs");
        for (Partition partition : partitions) {
            require(Encoding.isNull(partition.value, 0), "a row lies outside its file's partition");
        }
    }

    private void checkValue(byte[] encoded, int at) {
        require(!claimsOnlyNulls, "a row has a value, and the table counts only NULLs");
        if (type == ColumnType.FLOAT && Double.isNaN(ClaimedBounds.floatAt(encoded, at))) {
            require(claim.nans() == null || claim.nans() != 0, "a row is NaN, and the table counts no NaNs");
            // Iceberg keeps NaN out of its bounds, and Delta's engines order it above all numbers.
            require(format == TableSettings.Format.ICEBERG || bounds.contain(encoded, at), Misreading.BOUNDED_NAN);
        } else {
            require(!claimsOnlyNans, "a row is a number, and the table counts only NaNs");
            require(bounds.contain(encoded, at), "a row lies outside the bounds that the table gives for its file");
            require(type != ColumnType.UUID || bounds.containAsSigned(encoded, at), Misreading.SIGNED_UUID);
        }
        for (Partition partition : partitions) {
            require(
                    partition.holds(Arrays.copyOfRange(encoded, at, at + Encoding.length(encoded, at))),
                    "a row lies outside its file's partition");
        }
    }

    private void require(boolean holds, String cause) {
        if (!holds && fault == null) {
            fault = readBack(claim, cause);
        }
    }

    private void require(boolean holds, Misreading misreading) {
        if (!holds) {
            misreadings.add(misreading);
        }
    }
}
