package shardproof.input.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import shardproof.format.FileContent;
import shardproof.format.TableField;
import shardproof.input.Input;
import shardproof.input.RowSource;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.store.StoredFile;

/** A table as a job's archive. The formats differ only in how they plan. */
public interface TableInput<P> extends Input<P> {

    /** A new look at the table's folder. */
    TableFolder folder();

    /**
     * The same as {@link #plan}, but each split's file is only {@link TableFolder#named named}. A part's files lie all over
     * the table, so it is far cheaper to look them up once all parts have been merged.
     *
     * @return all the bytes on which the splits depend
     */
    Set<TableFolder.Read> planNames(P part, Predicate<Split> visitor) throws IOException;

    /** The metadata and delete files of a state. If one of them were lost, its rows would be lost too, or come back. */
    Set<StoredFile> supportingFiles(Snapshot<P> snapshot) throws IOException;

    /** Refuses a table of which a branch or a tag names a file outside its folder, since that may be a source's file. */
    default void requireOwnFiles(Snapshot<?> snapshot) throws IOException {}

    @Override
    default void plan(P part, Predicate<Split> visitor) throws IOException {
        List<Split> named = new ArrayList<>();
        planNames(part, named::add);
        List<StoredFile> files = folder().locate(Lists.transform(named, Split::file));
        var _ = Streams.zip(files.stream(), named.stream().map(Split::details), Split::new)
                .allMatch(visitor);
    }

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
