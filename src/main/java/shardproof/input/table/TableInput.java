package shardproof.input.table;

import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import shardproof.format.FileContent;
import shardproof.format.TableField;
import shardproof.input.Input;
import shardproof.input.RowSource;
import shardproof.input.Split;
import shardproof.job.FileRole;

/** A table as a job's archive. The formats differ only in how they plan. */
public interface TableInput<P> extends Input<P> {

    @Override
    default FileRole roleOf(Split split) {
        return FileRole.Data.inTable();
    }

    @Override
    default RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
        return new TableRows(TableFile.of(split), content, this::transform);
    }

    /** One of the format's partition transforms other than the identity, from and to canonical values that are not NULL. */
    default UnaryOperator<byte[]> transform(TableField field, String name) {
        throw new IllegalArgumentException("no transform is named " + name);
    }
}
