package shardproof.worker.custody;

import static shardproof.worker.custody.ArchiveProbes.ask;
import static shardproof.worker.custody.ArchiveProbes.refuse;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.manifest.Page;
import shardproof.store.FileChangedException;
import shardproof.store.Keyring;
import shardproof.store.ListedButAbsentException;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.store.UnknownExpiryException;
import shardproof.store.WorkerFaultException;
import shardproof.task.MirroredFolders;
import shardproof.task.ProbeResult;
import shardproof.task.ProbeTask;
import shardproof.task.Result;
import shardproof.worker.manifest.ArchiveListing;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.ReadAhead;

/**
 * Asks the store whether an archive's files will last: when they expire, whether their encryption keys work, and whether
 * they would follow their source's deletion. A file of which it does not tell hides no other file's date.
 */
final class ExpirySearch {
    /** The pages of so many files are held and asked about together. */
    private static final int FILES_AT_ONCE = 40_000;

    private final Store store;
    private final String archive;
    private final TaskContext context;
    private final Map<Integer, ProbeResult.Expiring> first = new TreeMap<>();
    private Result.@Nullable Refused untold;

    /** What the store has said of one file. */
    private record Told(@Nullable Instant expires, Result.@Nullable Refused untold) {}

    /** A request about one file, which may show when it expires. */
    private interface Question<T> {
        @Nullable
        Instant expires(T file) throws IOException;
    }

    private ExpirySearch(Store store, String archive, TaskContext context) {
        this.store = store;
        this.archive = archive;
        this.context = context;
    }

    /** Asks about every file with the shards' rows on this task's pages. */
    static ProbeResult.Expiries run(ProbeTask.Expiry task, TaskContext context) throws IOException {
        ProbeTask.AnyArchive other = task.archive();
        ExpirySearch search = other == null
                ? new ExpirySearch(context.store, context.layout.archiveRoot(), context)
                : new ExpirySearch(
                        context.reaching(other.layout().profiles()).store,
                        Locations.topFolder(other.layout().archivePath()),
                        context);
        try {
            search.search(task, other == null ? new ProbeTask.AnyArchive(context.job, List.of()) : other);
        } catch (ListedButAbsentException e) {
            return new ProbeResult.Expiries(Map.of(), e.path(), null);
        } catch (RefusalException e) {
            search.note((Result.Refused) e.trouble());
        } catch (WorkerFaultException e) {
            if (other == null) {
                throw e;
            }
            search.note(Result.Refused.of(new Refusal(e.code(), String.valueOf(e.getMessage()))));
        }
        // Another worker may have the rights that this one lacks, and gets a task that is refused.
        if (other == null && search.untold != null && search.first.isEmpty()) {
            throw new RefusalException(search.untold);
        }
        return new ProbeResult.Expiries(search.first, null, search.untold);
    }

    private void search(ProbeTask.Expiry task, ProbeTask.AnyArchive asked) throws IOException {
        if (!ask(() -> ProofRunner.isAt(store, archive, asked.places()))) {
            throw refuse(Code.PLACE_DIFFERS, archive + ": a worker finds it in another store");
        }
        Optional<String> memory = task.archive() == null ? Optional.empty() : ask(() -> store.memoryMount(archive));
        if (memory.isPresent()) {
            throw refuse(
                    Code.ARCHIVE_NOT_DURABLE, archive + " lies on " + memory.get() + ", which is lost at a restart");
        }
        LocalDate keptUntil = asked.layout().keptUntil();
        Retention retention = ask(() -> store.retention(archive))
                .neededUntil(
                        keptUntil == null
                                ? Instant.MAX
                                : keptUntil.atStartOfDay(ZoneOffset.UTC).toInstant());
        if (ask(() -> retention.mayDeleteIn(archive))) {
            askOfFiles(task, asked, retention);
        }
        Optional<Keyring> keyring = retention.keyring();
        if (keyring.isPresent()) {
            requireUsable(keyring.get());
        }
        if (task.part() == 0) {
            requireNoReplica(asked.layout().sources(), task);
        }
    }

    private void requireUsable(Keyring keyring) throws IOException {
        ReadAhead.forPath(archive)
                .forEach(
                        keyring.keys(),
                        _ -> 0,
                        key -> ask(() -> {
                            keyring.requireUsable(key);
                            return key;
                        }),
                        (_, _) -> {});
    }

    private void requireNoReplica(List<Job.Source> sources, ProbeTask.Expiry task) throws IOException {
        List<MirroredFolders> pairs = task.shards().stream()
                .filter(shard -> shard >= 0 && shard < sources.size())
                .flatMap(shard -> MirroredFolders.of(sources.get(shard).path(), archive).stream())
                .distinct()
                .toList();
        Optional<String> danger;
        try {
            danger = ask(() -> Optional.ofNullable(
                    new ReplicaSearch(store).find(pairs, List.of()).danger()));
        } catch (WorkerFaultException e) {
            if (task.looksAround()) {
                throw e;
            }
            // A released source may be gone for good, which must not hide what the archive's store has told.
            throw refuse(e.code(), String.valueOf(e.getMessage()));
        }
        if (danger.isPresent()) {
            throw refuse(Code.ARCHIVE_EXPIRES, danger.get());
        }
    }

    private void askOfFiles(ProbeTask.Expiry task, ProbeTask.AnyArchive asked, Retention retention) throws IOException {
        EvidenceStore evidence = context.evidence;
        Node node = Node.parse(evidence.get(task.node()));
        String below = node.facts().get(Node.ARCHIVE);
        List<Page> pages = (below == null ? node : Node.parse(evidence.get(below))).pages();
        List<Page> own = IntStream.iterate(task.part(), index -> index < pages.size(), index -> index + task.parts())
                .mapToObj(pages::get)
                .toList();
        Set<Integer> shards = Set.copyOf(task.shards());
        for (List<Page> batch : SameFiles.batches(own, FILES_AT_ONCE)) {
            List<List<FileEntry>> byPage = new ArrayList<>();
            evidence.readAhead()
                    .forEach(
                            batch,
                            page -> 0,
                            page -> FileEntry.parsePage(evidence.get(page.sha256())).stream()
                                    .filter(entry -> entry.rows() > 0)
                                    .filter(entry ->
                                            entry.shard() == FileEntry.ANY_SHARD || shards.contains(entry.shard()))
                                    .toList(),
                            (_, files) -> byPage.add(files));
            askOfPages(byPage, retention, task.eachKey());
        }
        if (task.part() == 0) {
            ask(() -> new ArchiveListing(context, asked.layout())
                            .askOfSupportingFiles(files -> tellAll(retention, files)))
                    .forEach((file, told) -> keep(FileEntry.unread(file), told));
        }
    }

    /** A page may need only two requests, so those of many pages go out together. */
    private void askOfPages(List<List<FileEntry>> pages, Retention retention, boolean eachKey) throws IOException {
        Keyring keyring = retention.keyring().orElse(null);
        Question<FileEntry> forDate = entry -> retention.expires(entry.file().physical());
        List<FileEntry> needingRequests = new ArrayList<>();
        for (FileEntry entry : Iterables.concat(pages)) {
            if (keyring == null || keyring.learnsAnyway(entry.file().physical())) {
                needingRequests.add(entry);
            } else {
                keep(entry, tell(forDate, entry));
            }
        }
        ReadAhead.forPath(archive).forEach(needingRequests, _ -> 0, entry -> tell(forDate, entry), this::keep);
        if (keyring != null) {
            List<RecordedKeys> keys = new ArrayList<>();
            for (List<FileEntry> page : pages) {
                keys.add(new RecordedKeys(keyring, page));
            }
            learn(keys, RecordedKeys::witnesses);
            learn(keys, eachKey ? RecordedKeys::unasked : RecordedKeys::doubted);
        }
    }

    private void learn(List<RecordedKeys> pages, Function<RecordedKeys, List<FileEntry>> chosen) throws IOException {
        Question<Map.Entry<RecordedKeys, FileEntry>> forKey = file -> {
            file.getKey().learn(file.getValue());
            return null;
        };
        ReadAhead.forPath(archive)
                .forEach(
                        pages.stream()
                                .flatMap(page -> chosen.apply(page).stream().map(entry -> Map.entry(page, entry)))
                                .toList(),
                        _ -> 0,
                        file -> tell(forKey, file),
                        (file, told) -> keep(file.getValue(), told));
    }

    /** Every shard's rows need a table's metadata and delete files. One that is gone may only have been superseded. */
    private Map<StoredFile, Told> tellAll(Retention retention, Set<StoredFile> files) throws IOException {
        Keyring keyring = retention.keyring().orElse(null);
        Question<StoredFile> question = file -> {
            if (keyring != null && !keyring.learnsAnyway(file)) {
                keyring.learn(file);
            }
            return retention.expires(file);
        };
        Map<StoredFile, Told> all = new LinkedHashMap<>();
        ReadAhead.forPath(archive).forEach(List.copyOf(files), _ -> 0, file -> tell(question, file), (file, told) -> {
            context.counters.listed(1);
            if (told.untold() != null && told.untold().refusals().getFirst().code() == Code.FILE_CHANGED) {
                throw new FileChangedException(file.path());
            }
            all.put(file, told);
        });
        return all;
    }

    private void keep(FileEntry entry, Told told) {
        context.counters.listed(1);
        if (told.untold() != null) {
            note(told.untold());
        }
        if (told.expires() != null) {
            first.merge(
                    entry.shard(),
                    new ProbeResult.Expiring(entry.path(), told.expires()),
                    BinaryOperator.minBy(Comparator.comparing(ProbeResult.Expiring::at)));
        }
    }

    /** A changed file is named before any other cause, since a new listing cures it. */
    private void note(Result.Refused cause) {
        if (untold == null || cause.refusals().getFirst().code() == Code.FILE_CHANGED) {
            untold = cause;
        }
    }

    /** Only a store that is out of reach ends the search. */
    private static <T> Told tell(Question<T> question, T file) throws IOException {
        try {
            return new Told(
                    ask(() -> Optional.ofNullable(question.expires(file))).orElse(null), null);
        } catch (RefusalException e) {
            if (e.getCause() instanceof StoreAccessException) {
                throw e;
            }
            Instant atLatest = e.getCause() instanceof UnknownExpiryException unknown ? unknown.atLatest() : null;
            return new Told(atLatest, (Result.Refused) e.trouble());
        }
    }
}
