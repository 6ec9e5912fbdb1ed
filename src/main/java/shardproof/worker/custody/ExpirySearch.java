package shardproof.worker.custody;

import static shardproof.worker.custody.ArchiveProbes.ask;
import static shardproof.worker.custody.ArchiveProbes.refuse;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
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
    /**
     * The pages of so many files are held and asked about together, and a task that has asked about as many leaves the rest to
     * another. When 64 tasks share the request rate of one prefix, that takes two minutes.
     */
    private static final int FILES_AT_ONCE = 10_000;

    private final Store store;
    private final String archive;
    private final TaskContext context;
    private final Map<Integer, ProbeResult.Expiring> first = new TreeMap<>();
    private Result.@Nullable Refused untold;
    private int filesAsked;
    private @Nullable Integer stoppedAfter;

    /** What the store has said of one file. */
    private record Told(Retention.Outlook outlook, Result.@Nullable Refused untold) {}

    private ExpirySearch(Store store, String archive, TaskContext context) {
        this.store = store;
        this.archive = archive;
        this.context = context;
    }

    /** Asks about every file with the shards' rows on this task's pages, or says how far it has come. */
    static ProbeResult.Expiries run(ProbeTask.Expiry task, TaskContext context) throws IOException {
        ProbeTask.AnyArchive other = task.archive();
        ExpirySearch search = other == null
                ? new ExpirySearch(context.store, context.layout.archiveRoot(), context)
                : new ExpirySearch(
                        context.reaching(other.layout().profiles()).store,
                        Locations.topFolder(other.layout().archivePath()),
                        context);
        return search.answer(task);
    }

    private ProbeResult.Expiries answer(ProbeTask.Expiry task) throws IOException {
        ProbeTask.AnyArchive other = task.archive();
        stoppedAfter = null;
        try {
            search(task, other == null ? new ProbeTask.AnyArchive(context.job, List.of()) : other);
        } catch (ListedButAbsentException e) {
            return new ProbeResult.Expiries(Map.of(), e.path(), null);
        } catch (RefusalException e) {
            note((Result.Refused) e.trouble());
        } catch (WorkerFaultException e) {
            if (other == null) {
                throw e;
            }
            note(Result.Refused.of(new Refusal(e.code(), String.valueOf(e.getMessage()))));
        }
        // Another worker may have the rights that this one lacks, and gets a task that is refused.
        if (other == null && untold != null && first.isEmpty()) {
            if (stoppedAfter == null) {
                throw new RefusalException(untold);
            }
            // No task follows one that is refused, so it would hide the dates on the later pages.
            return answer(task.after(stoppedAfter));
        }
        return new ProbeResult.Expiries(first, null, untold, stoppedAfter);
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
        Retention retention = ask(() -> store.retention(archive));
        if (ask(() -> retention.mayDeleteIn(archive))) {
            askOfFiles(task, asked, retention);
        }
        Optional<Keyring> keyring = retention.keyring();
        if (keyring.isPresent()) {
            requireUsable(keyring.get());
        }
        if (task.part() == 0 && stoppedAfter == null) {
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
                .skip(task.done())
                .mapToObj(pages::get)
                .toList();
        Set<Integer> shards = Set.copyOf(task.shards());
        int done = task.done();
        filesAsked = 0;
        for (List<Page> batch : SameFiles.batches(own, FILES_AT_ONCE)) {
            if (filesAsked >= FILES_AT_ONCE) {
                stoppedAfter = done;
                return;
            }
            done += batch.size();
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
            if (task.eachFile()) {
                askOfEach(retention, byPage.stream().flatMap(List::stream).toList(), (_, _) -> {});
            } else {
                askOfWitnesses(retention, byPage, asked.layout().keptUntil());
            }
        }
        if (task.part() == 0) {
            ask(() -> new ArchiveListing(context, asked.layout())
                            .askOfSupportingFiles(files -> tellAll(retention, files)))
                    .forEach((file, told) -> keep(FileEntry.unread(file), told));
        }
    }

    /** A page may need only two requests, so those of many pages go out together. No file is asked twice. */
    private void askOfWitnesses(Retention retention, List<List<FileEntry>> pages, @Nullable LocalDate keptUntil)
            throws IOException {
        Presumptions presumptions = ask(() -> new Presumptions(retention, pages, keptUntil));
        askOfEach(retention, presumptions.toAsk(), presumptions::compare);
        askOfEach(retention, presumptions.doubted(), (_, _) -> {});
        presumptions.forEachUpheld((entry, outlook) -> keep(entry, new Told(outlook, null)));
    }

    private void askOfEach(Retention retention, List<FileEntry> files, BiConsumer<FileEntry, Retention.Outlook> answers)
            throws IOException {
        filesAsked += files.size();
        ReadAhead.forPath(archive)
                .forEach(files, _ -> 0, entry -> tell(retention, entry.file().physical()), (entry, told) -> {
                    keep(entry, told);
                    if (told.untold() == null) {
                        answers.accept(entry, told.outlook());
                    }
                });
    }

    /** Every shard's rows need a table's metadata and delete files. One that is gone may only have been superseded. */
    private Map<StoredFile, Told> tellAll(Retention retention, Set<StoredFile> files) throws IOException {
        Map<StoredFile, Told> all = new LinkedHashMap<>();
        ReadAhead.forPath(archive).forEach(List.copyOf(files), _ -> 0, file -> tell(retention, file), (file, told) -> {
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
        Instant expires = told.outlook().expires();
        if (expires != null) {
            first.merge(
                    entry.shard(),
                    new ProbeResult.Expiring(entry.path(), expires),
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
    private static Told tell(Retention retention, StoredFile file) throws IOException {
        try {
            return new Told(ask(() -> retention.ask(file)), null);
        } catch (RefusalException e) {
            if (e.getCause() instanceof StoreAccessException) {
                throw e;
            }
            Instant atLatest = e.getCause() instanceof UnknownExpiryException unknown ? unknown.atLatest() : null;
            return new Told(new Retention.Outlook(atLatest, null), (Result.Refused) e.trouble());
        }
    }
}
