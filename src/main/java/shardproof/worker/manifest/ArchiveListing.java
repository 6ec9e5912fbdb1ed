package shardproof.worker.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.input.Input;
import shardproof.input.InputException;
import shardproof.input.Split;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.folder.FolderInput;
import shardproof.input.table.TableFile;
import shardproof.input.table.TableProjection;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.Surroundings;
import shardproof.job.TableFormat;
import shardproof.job.TableSettings;
import shardproof.store.FileChangedException;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.worker.runtime.ProgressCounters;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.Target;

/** A fresh look at any job's archive, from one worker. In a table, only the current snapshot's logical files show. */
public final class ArchiveListing {
    private final Store store;
    private final Job job;
    private final Layout layout;
    private final ProgressCounters counters;
    private final @Nullable ArchiveTable table;

    /** Asks something about a table's metadata and delete files. */
    public interface Question<T> {
        T about(Set<StoredFile> files) throws IOException;
    }

    /** {@code job} says where the archive lies, and how it is read. */
    public ArchiveListing(TaskContext context, Job job) {
        this(context, job, job);
    }

    /** The same, but a table is read in the columns of {@code terms}, under their names there. */
    public ArchiveListing(TaskContext context, Job job, Job terms) {
        this.job = job;
        store = context.reaching(job.profiles()).store;
        layout = new Layout(job);
        counters = context.counters;
        TableSettings settings = job.archiveSettings().table();
        table = settings == null ? null : new ArchiveTable(settings, TableProjection.ignoringOthers(job, terms), store);
    }

    public Input<?> input() {
        return table != null ? table : new FolderInput(layout, store::listing);
    }

    /**
     * What a thread-safe {@code selector} takes of each split in a range, in the order of their paths. A folder that has since become
     * part of a table is refused, because the table may have deleted rows and left their files.
     *
     * @param range all of a table
     * @param known some paths of an earlier listing, at which a remote folder is cut so that it is listed sooner
     */
    public <T> List<T> select(PathRange range, Collection<String> known, Function<Split, Optional<T>> selector)
            throws IOException {
        Function<Split, Optional<T>> counted = split -> {
            counters.listed(1);
            return selector.apply(split);
        };
        if (table != null) {
            Preconditions.checkArgument(range.equals(PathRange.ALL), "a table is planned whole");
            return table.select(counted);
        }
        List<String> tableFiles = new CopyOnWriteArrayList<>(
                range.after() == null
                        ? new Surroundings(store, job.profiles(), layout.archiveRoot()).tableFiles()
                        : List.of());
        List<T> selected = new ParallelListing<>(
                        store.listing(),
                        layout.archiveRoot(),
                        known,
                        file -> {
                            if (TableFormat.of(file.path()) != null) {
                                tableFiles.add(file.path());
                            }
                            return counted.apply(Split.of(file));
                        },
                        tableFiles::isEmpty)
                .select(range);
        if (!tableFiles.isEmpty()) {
            String path = tableFiles.getFirst();
            throw InputException.at(
                    Code.TABLE_FORMAT,
                    path,
                    requireNonNull(TableFormat.of(path)).cause());
        }
        return selected;
    }

    /** Scanned files, in this listing's columns. Those of a table must still be there, with the same rows deleted. */
    public List<Target> bind(List<Target> targets) throws IOException {
        if (table == null) {
            return targets;
        }
        Map<StoredFile, Target> scanned = Maps.uniqueIndex(targets, Target::file);
        List<Target> bound = select(
                PathRange.ALL,
                List.of(),
                split -> Optional.ofNullable(scanned.get(split.file()))
                        .filter(target -> Objects.equals(
                                TableFile.of(target.split()).deleted(),
                                TableFile.of(split).deleted()))
                        .map(target -> new Target(target.page(), target.scanned(), split, target.wantedRows())));
        if (bound.size() < targets.size()) {
            throw new FileChangedException(layout.archiveRoot());
        }
        return bound;
    }

    /** Plain folders have no such files. The question is asked again if it fails because the table has moved on. */
    public <T> T askOfSupportingFiles(Question<T> question) throws IOException {
        ArchiveTable own = table;
        return own == null
                ? question.about(Set.of())
                : own.read(snapshot -> question.about(own.supportingFiles(snapshot)));
    }
}
