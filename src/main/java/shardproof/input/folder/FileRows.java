package shardproof.input.folder;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileContent;
import shardproof.format.FileFault;
import shardproof.format.FileFormat;
import shardproof.format.PathValues;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.input.RowSource;
import shardproof.job.FileRole;

/** All rows of a file in a folder, with the values that its path gives them. */
public record FileRows(FileRole.Data role, FileFormat format, Supplier<FileContent> content) implements RowSource {
    @Override
    public RowReader.Result read(
            RowReader reader,
            ReadOptions options,
            RowReader.RowGroups groups,
            RowReader.@Nullable RowChoice choice,
            RowReader.BatchSink sink)
            throws FileFault {
        if (choice == null) {
            PathValues path = new PathValues(role.pathValues(), role.folderValues(), role.pathFault());
            return reader.read(content.get(), options.in(format), path, groups, sink);
        }
        return reader.readAgain(
                content.get(), options.in(format), new PathValues(role.pathValues(), Map.of()), groups, choice, sink);
    }
}
