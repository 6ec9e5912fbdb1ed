package shardproof.input.folder;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import shardproof.format.FileContent;
import shardproof.format.FileFormat;
import shardproof.input.Input;
import shardproof.input.RowSource;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.job.CsvDialect;
import shardproof.job.FileRole;
import shardproof.job.Layout;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.StoredFile;

/**
 * The folders of a job. Each listed file is a split, in the store's order. Nothing pins a folder, so only listing it again
 * shows that its parts were of one state.
 */
public record FolderInput(Layout layout, Supplier<Listing> listing) implements Input<FolderInput.Range> {
    /** Some paths below a top folder. A visit that stops can go on with the ranges of {@link PathRange#split}. */
    public record Range(String folder, PathRange paths) {}

    @Override
    public Snapshot<Range> snapshot() {
        return Snapshot.of(layout.roots().stream()
                .map(root -> new Range(root, PathRange.ALL))
                .toList());
    }

    @Override
    public void plan(Range part, Predicate<Split> visitor) throws IOException {
        listing.get().visit(part.folder(), part.paths(), file -> visitor.test(Split.of(file)));
    }

    @Override
    public FileRole roleOf(Split split) {
        return layout.classify(split.file());
    }

    @Override
    public RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
        return new FileRows(role, formatOf(layout, split.file()), content);
    }

    /** By the job that lists the file, even if it is read under the terms of a release whose files had another format. */
    public static FileFormat formatOf(Layout layout, StoredFile file) {
        int owner = layout.ownerOf(file);
        SideSettings side = layout.job().settingsOf(owner);
        Set<String> supplied = new HashSet<>();
        // The dialect's fields allow for an archive's pattern and a source's origin, but each source file has its own
        // folders.
        if (owner >= 0 && CsvDialect.lacksHeader(side) && layout.classify(file) instanceof FileRole.Data role) {
            supplied.addAll(role.pathValues().keySet());
            if (ShardScheme.originOf(layout.job(), owner) != null) {
                supplied.remove(layout.job().shardColumn());
            }
        }
        return FileFormat.of(side, file.path(), supplied);
    }
}
