package shardproof.input.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static shardproof.row.Encoding.HEADER_BYTES;

import java.util.List;
import org.jspecify.annotations.Nullable;
import shardproof.format.ColumnValues;
import shardproof.format.FileFault;
import shardproof.format.Misreading;
import shardproof.format.TableField;
import shardproof.job.QueryEngine;
import shardproof.row.Encoder;
import shardproof.row.Encoding;

/** Holds a column's values, at every depth, to what the table's schema {@link TableField.Declared declares}. */
final class DeclaredCheck implements ColumnCheck {
    private final int column;
    private final TableField top;
    private final List<QueryEngine> readers;
    private final Encoder encoder = new Encoder();

    /** Whether a value that is not NULL can contradict the schema. */
    private final boolean looksInside;

    private @Nullable FileFault fault;

    /** The fields of each struct in {@code top} must have the order of its encoding. */
    DeclaredCheck(int column, TableField top, List<QueryEngine> readers) {
        this.column = column;
        this.top = top;
        this.readers = readers;
        looksInside = declared(top).padded() > 0 || top.children().stream().anyMatch(DeclaredCheck::isNeeded);
    }

    static boolean isNeeded(TableField field) {
        return declared(field).required()
                || declared(field).padded() > 0
                || field.children().stream().anyMatch(DeclaredCheck::isNeeded);
    }

    @Override
    public int column() {
        return column;
    }

    @Override
    public void add(int rowGroup, ColumnValues values, boolean @Nullable [] unknown) {
        if (!looksInside && !values.hasNull()) {
            return;
        }
        for (int row = 0, index = 0; row < values.size() && fault == null; row++) {
            boolean present = index < values.count() && values.rows()[index] == row;
            if (unknown == null || !unknown[row]) {
                encoder.clear();
                if (present) {
                    values.entries().encode(values.indexes()[index], encoder);
                } else {
                    encoder.putNull();
                }
                check(top, encoder.array(), 0);
            }
            index += present ? 1 : 0;
        }
    }

    @Override
    public @Nullable FileFault fault() {
        return fault;
    }

    private void check(TableField field, byte[] encoded, int start) {
        if (Encoding.isNull(encoded, start)) {
            require(!declared(field).required(), Misreading.NULL_IN_REQUIRED, field);
            return;
        }
        int at = start + HEADER_BYTES;
        int end = start + Encoding.length(encoded, start);
        if (declared(field).padded() > 0) {
            String text = new String(encoded, at, end - at, UTF_8);
            require(text.codePointCount(0, text.length()) >= declared(field).padded(), Misreading.UNPADDED_CHAR, field);
        }
        // A list repeats its one child, and a map its two.
        List<TableField> children = field.children();
        for (int part = 0; !children.isEmpty() && at < end; part++, at += Encoding.length(encoded, at)) {
            check(children.get(part % children.size()), encoded, at);
        }
    }

    private void require(boolean holds, Misreading misreading, TableField field) {
        if (!holds && fault == null && misreading.misleads(readers)) {
            fault = misreading.fault(readers, top.name(), FileFault.quote(field.name()));
        }
    }

    private static TableField.Declared declared(TableField field) {
        return requireNonNullElse(field.declared(), TableField.Declared.NOTHING);
    }
}
