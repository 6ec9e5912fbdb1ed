package shardproof.input.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.format.FileContent;
import shardproof.input.InputException;
import shardproof.input.RowSource;
import shardproof.input.Snapshot;
import shardproof.input.Split;
import shardproof.input.Splits;
import shardproof.input.delta.DeltaInput;
import shardproof.input.iceberg.IcebergInput;
import shardproof.input.iceberg.RestCatalog;
import shardproof.input.table.TableFolder;
import shardproof.input.table.TableInput;
import shardproof.input.table.TableProjection;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.TableSettings;
import shardproof.store.FileChangedException;
import shardproof.store.ListedButAbsentException;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import tools.jackson.databind.JsonNode;

/**
 * One look at an Iceberg or Delta table, whose parts are plain JSON. It remembers metadata that it has read, so each
 * look needs a new one.
 */
public final class ArchiveTable implements TableInput<JsonNode> {
    /** An expiry or a vacuum that removes a file under a reader looks like damage, until the table is resolved again. */
    private static final int MOST_RESOLUTIONS = 4;

    /** A writer removes the version hint before it puts the next one in place, and a catalog may be busy. */
    private static final Duration PAUSE = Duration.ofMillis(200);

    private final Typed<?> table;
    private final Set<TableFolder.Read> repeated = ConcurrentHashMap.newKeySet();

    /** Reads something of one state. */
    public interface Reading<T> {
        T of(Snapshot<JsonNode> snapshot) throws IOException;
    }

    private record Typed<P>(TableInput<P> input, Class<P> partType) {
        Set<TableFolder.Read> planNames(JsonNode part, Predicate<Split> visitor) throws IOException {
            return input.planNames(parse(part), visitor);
        }

        Set<StoredFile> supportingFiles(Snapshot<JsonNode> snapshot) throws IOException {
            return input.supportingFiles(snapshot.map(this::parse));
        }

        private P parse(JsonNode part) {
            return Json.MAPPER.treeToValue(part, partType);
        }
    }

    /** Sends no request yet. {@code store} must have the archive's profile. */
    public ArchiveTable(TableSettings settings, TableProjection projection, Store store) {
        table = switch (settings.format()) {
            case ICEBERG ->
                new Typed<>(
                        new IcebergInput(
                                projection,
                                store,
                                catalog(settings, projection.folder(), store),
                                IcebergInput.PART_BYTES),
                        IcebergInput.ManifestRun.class);
            case DELTA ->
                new Typed<>(new DeltaInput(projection, store, DeltaInput.PART_BYTES), DeltaInput.LogPiece.class);
        };
    }

    /** Empty if the job's archive is plain folders. */
    public static Optional<ArchiveTable> of(Job job, Store store) {
        return Optional.ofNullable(job.archiveSettings().table())
                .map(settings -> new ArchiveTable(settings, TableProjection.of(job), store));
    }

    /** Whether a concurrent writer could have caused this failure. */
    public static boolean mayBeRace(IOException failure) {
        return failure instanceof FileChangedException
                || failure instanceof ListedButAbsentException
                || (failure instanceof InputException input
                        && Set.of(Code.TABLE_DAMAGED, Code.ARCHIVE_ABSENT)
                                .contains(input.refusal().code()));
    }

    @Override
    public Snapshot<JsonNode> snapshot() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return table.input().snapshot().map(Json.MAPPER::valueToTree);
            } catch (IOException e) {
                if (attempt == MOST_RESOLUTIONS || e instanceof StoreAccessException) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(PAUSE.multipliedBy(attempt));
            }
        }
    }

    /** Reads the present state. A failure counts only if the table still has that state afterwards. */
    public <T> T read(Reading<T> reading) throws IOException {
        Snapshot<JsonNode> snapshot = snapshot();
        for (int attempt = 1; ; attempt++) {
            try {
                return reading.of(snapshot);
            } catch (IOException e) {
                String failed = snapshot.id();
                snapshot = mayBeRace(e) ? snapshot() : snapshot;
                if (attempt == MOST_RESOLUTIONS || snapshot.id().equals(failed)) {
                    throw e;
                }
            }
        }
    }

    /** See {@link Splits#select}. It plans twice, so that it can look up all files together and hold no file's details. */
    public <T> List<T> select(Function<Split, Optional<T>> selector) throws IOException {
        return read(snapshot -> {
            List<StoredFile> named = Splits.select(this::planNames, snapshot, split -> Optional.of(split.file()));
            Map<String, StoredFile> files = Maps.uniqueIndex(folder().locate(named), StoredFile::path);
            return Splits.select(
                    this::planNames,
                    snapshot,
                    split -> selector.apply(
                            new Split(requireNonNull(files.get(split.file().path())), split.details())));
        });
    }

    @Override
    public Set<StoredFile> supportingFiles(Snapshot<JsonNode> snapshot) throws IOException {
        return table.supportingFiles(snapshot);
    }

    @Override
    public void requireOwnFiles(Snapshot<?> snapshot) throws IOException {
        table.input().requireOwnFiles(snapshot);
    }

    @Override
    public Set<TableFolder.Read> planNames(JsonNode part, Predicate<Split> visitor) throws IOException {
        return table.planNames(part, visitor);
    }

    /** Whether a plan that rested on these reads would come out the same. A new plan names any fault that this meets. */
    public boolean readsAs(Collection<TableFolder.Read> earlier) throws StoreAccessException {
        try {
            TableFolder look = folder();
            return new TableFolder(look.store(), look.listing(), look.root(), repeated).readsAs(earlier);
        } catch (StoreAccessException e) {
            throw e;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public TableFolder folder() {
        return table.input().folder();
    }

    @Override
    public RowSource open(Split split, FileRole.Data role, Supplier<FileContent> content) {
        return table.input().open(split, role, content);
    }

    private static @Nullable RestCatalog catalog(TableSettings settings, String folder, Store store) {
        if (settings.catalog() == null) {
            return null;
        }
        URI url = URI.create(settings.catalog());
        String service = settings.signAs();
        return new RestCatalog(
                url,
                () -> service != null
                        ? store.sign(folder, url, service)
                        : CatalogTokens.headers(System.getenv(CatalogTokens.VARIABLE), url));
    }
}
