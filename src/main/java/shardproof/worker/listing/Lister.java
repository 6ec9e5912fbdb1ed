package shardproof.worker.listing;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.input.InputException;
import shardproof.input.Split;
import shardproof.job.FileRole;
import shardproof.job.ListingCheck;
import shardproof.job.ListingFindings;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.store.FileChangedException;
import shardproof.store.NoSuchBucketException;
import shardproof.store.PathRange;
import shardproof.store.StoreAccessException;
import shardproof.store.StoredFile;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Result;
import shardproof.task.Task;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.RefusalException;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Scratch;

/**
 * Lists a range and cuts it into chunks. A known chunk keeps its bounds even if its files have changed, so that its next
 * scan can inherit the others from the last.
 */
public final class Lister {
    /** A task hands back the rest of its range after this many files that no known chunk accounts for, just within 8 pages of S3. */
    private static final int MAX_NEW_FILES = 7980;

    /** Or sooner, if their paths are so long that several tasks at once would fill a small heap. */
    private static final int MAX_NEW_PATH_CHARS = 2 << 20;

    private static final int MAX_SHARED_RUN_FILES = 10_000;
    private static final int REST_PARTS = 16;
    private static final int MAX_STRAYS = 100;

    private static final int MAX_CHUNK_FILES = 2000;

    /** Each late file has its chunk's lists and summary written again, so a live archive's chunks are smaller. */
    private static final int MAX_LIVE_CHUNK_FILES = 500;

    /** An archive's chunk may grow to this many times the size of a new one before it is cut again. */
    private static final int GROWTH = 2;

    private final TaskContext context;
    private final Scratch scratch;
    private final ListingTask.ListFiles task;
    private final ImmutableListMultimap<String, ListingTask.Known> knownByFirst;
    private final Set<Integer> keep;
    private final ListingCheck check;

    /** Null unless the folder is a table, or another job has listed it. */
    private final @Nullable MergedRuns table;

    /** Null unless other jobs will share this listing. */
    private final @Nullable Scratch sharedScratch;

    private final List<StoredFile> shared = new ArrayList<>();
    private final List<String> seen = new ArrayList<>();
    private final List<StoredFile> files = new ArrayList<>();
    private final List<Integer> owners = new ArrayList<>();
    private final List<String> strays = new ArrayList<>();
    private final List<StoredFile> skipped = new ArrayList<>();
    private final Map<Integer, Integer> dataFiles = new TreeMap<>();
    private final Map<Integer, Digest> markers = new TreeMap<>();
    private int newFiles;
    private long newPathChars;
    private int knownUntil;
    private boolean stopped;

    public interface Visit<T> {
        T run() throws IOException;
    }

    private record Cut(int from, int to, Span span, boolean scanned) {}

    Lister(TaskContext context, Scratch scratch, ListingTask.ListFiles task) {
        this.context = context;
        this.scratch = scratch;
        this.task = task;
        knownByFirst = Multimaps.index(task.known(), known -> known.span().first());
        keep = Set.copyOf(task.keep());
        check = new ListingCheck(context.layout, context.store);
        boolean isTable =
                context.job.archiveSettings().table() != null && task.folder().equals(context.layout.archiveRoot());
        ListingTask.SharedRuns where = task.shared();
        if (where == null || where.jobId().equals(context.jobId())) {
            table = isTable ? new TablePlanner(context, scratch).merge(task) : null;
            sharedScratch = where == null ? null : scratch.named(where.prefix());
        } else {
            table = new MergedRuns(
                    context.scratchOf(where.jobId()).named(where.prefix()),
                    Objects.requireNonNull(task.runs()),
                    listed -> Lists.transform(listed, StoredFile::physical));
            sharedScratch = null;
        }
    }

    ListingResult.Listed run() throws IOException {
        ListingFindings findings = refusing(this::list);
        List<Task.Files> chunks = new ArrayList<>();
        Map<Integer, Digest> digests = new TreeMap<>();
        scratch.readAhead().forEach(cut(), cut -> 0, this::store, (cut, chunk) -> {
            chunks.add(chunk);
            digests.merge(owners.get(cut.from()), context.listingDigest.of(filesOf(cut)), Digest::plus);
        });
        return new ListingResult.Listed(
                chunks,
                digests,
                List.copyOf(strays.subList(0, Math.min(strays.size(), MAX_STRAYS))),
                strays.size(),
                stopped ? rest() : List.of(),
                dataFiles,
                markers,
                findings,
                writeShared());
    }

    private List<ListingResult.SortedRun> writeShared() throws IOException {
        List<ListingResult.SortedRun> runs = new ArrayList<>();
        for (List<StoredFile> part : Lists.partition(shared, MAX_SHARED_RUN_FILES)) {
            List<SplitRun.Line> lines = new ArrayList<>();
            splitsOf(part).forEach(split -> lines.add(SplitRun.Line.of(split, lines)));
            runs.add(SplitRun.write(Objects.requireNonNull(sharedScratch), task.pass(), lines));
        }
        return runs;
    }

    /** What cannot be listed is a refusal, unless the fault is the worker's own or the store is down. */
    public static <T> T refusing(Visit<T> visit) throws IOException {
        try {
            return visit.run();
        } catch (StoreAccessException e) {
            throw e;
        } catch (InputException e) {
            throw new RefusalException(
                    Set.of(Code.CREDENTIALS, Code.FILE_OVER_LIMIT)
                                    .contains(e.refusal().code())
                            ? Result.Refused.of(e.refusal())
                            : Result.Refused.finding(e.refusal()));
        } catch (FileChangedException e) {
            throw new RefusalException(Result.Refused.of(InputReader.unreadable(null, e)));
        } catch (IOException e) {
            throw new RefusalException(
                    Result.Refused.of(new Refusal(Code.STORE_UNAVAILABLE, String.valueOf(e.getMessage()))));
        }
    }

    private ListingFindings list() throws IOException {
        if (table != null) {
            table.visit(task.range(), this::visit);
            return check.finish(task.folder(), task.range().after() == null);
        }
        try {
            context.listing(task.pass()).visitWithFolders(task.folder(), task.range(), this::visit, check::visitFolder);
        } catch (NoSuchBucketException e) {
            // A source's bucket may be deleted with its last released file.
            if (task.folder().equals(context.layout.archiveRoot())) {
                throw e;
            }
            return ListingFindings.NONE;
        }
        for (StoredFile file : skipped) {
            if (context.layout.examineSkipped(file, context.store) != null) {
                strays.add(file.path());
            }
        }
        PathRange visited = stopped ? new PathRange(task.range().after(), seen.getLast()) : task.range();
        check.findBlindSpots(context.listing(task.pass()), task.folder(), visited, seen);
        return check.finish(task.folder(), task.range().after() == null);
    }

    private boolean visit(StoredFile file) {
        // An archive file's role is left to its scan, since reading a path's values is slow.
        FileRole role = file.path().startsWith(context.layout.archiveRoot()) ? null : context.layout.classify(file);
        if (context.layout.liesOutside(file)) {
            role = new FileRole.PassedOver(FileRole.NO_SHARD);
        }
        int owner = role == null ? FileRole.ARCHIVE : role.owner();
        check.visit(file);
        if (role instanceof FileRole.Data) {
            dataFiles.merge(owner, 1, Integer::sum);
        } else if (role instanceof FileRole.PassedOver && owner >= 0) {
            markers.merge(owner, context.listingDigest.of(List.of(file)), Digest::plus);
        }
        seen.add(file.path());
        if (sharedScratch != null) {
            shared.add(file);
        }
        context.counters.listed(1);
        if (owner != FileRole.NO_SHARD) {
            for (ListingTask.Known known : knownByFirst.get(file.path())) {
                knownUntil = Math.max(knownUntil, files.size() + known.span().files());
            }
            files.add(file);
            owners.add(owner);
            if (files.size() <= knownUntil) {
                return true;
            }
        } else if (role instanceof FileRole.Skipped) {
            skipped.add(file);
        } else if (!(role instanceof FileRole.PassedOver)) {
            strays.add(file.path());
        }
        newFiles++;
        newPathChars += file.path().length();
        stopped = (newFiles >= MAX_NEW_FILES || newPathChars >= MAX_NEW_PATH_CHARS) && files.size() >= knownUntil;
        return !stopped;
    }

    private List<Cut> cut() {
        long chunkBytes = task.chunkBytes(bytes(files));
        List<Cut> cuts = new ArrayList<>();
        for (int from = 0; from < files.size(); from = cuts.getLast().to()) {
            Cut intact = knownAt(from);
            Cut changed = intact == null ? changedAt(from, chunkBytes) : null;
            Cut cut = intact != null ? intact : changed != null ? changed : newAt(from, chunkBytes);
            cuts.add(changed != null || cut.scanned() ? withFollowing(cut, chunkBytes) : cut);
        }
        return cuts;
    }

    /** The files that lie within the bounds of a known chunk, unless they are too many for one. */
    private @Nullable Cut changedAt(int from, long chunkBytes) {
        Span known = knownAround(from);
        if (known == null) {
            return null;
        }
        int to = from + 1;
        while (continues(from, to) && known.holds(files.get(to).path())) {
            to++;
        }
        return fitted(from, to, chunkBytes);
    }

    /** Adds the new files that follow an archive's chunk, or a live archive would gain tiny chunks without end. */
    private Cut withFollowing(Cut cut, long chunkBytes) {
        int to = cut.to();
        while (owners.get(cut.from()) == FileRole.ARCHIVE
                && to - cut.from() <= GROWTH * chunkFiles(cut.from())
                && continues(cut.from(), to)
                && knownAround(to) == null) {
            to++;
        }
        return to == cut.to() ? cut : Objects.requireNonNullElse(fitted(cut.from(), to, chunkBytes), cut);
    }

    private @Nullable Cut fitted(int from, int to, long chunkBytes) {
        List<StoredFile> chunk = files.subList(from, to);
        int mostFiles = (owners.get(from) == FileRole.ARCHIVE ? GROWTH : 1) * chunkFiles(from);
        return chunk.size() <= mostFiles && bytes(chunk) <= GROWTH * chunkBytes
                ? new Cut(from, to, Span.of(chunk), false)
                : null;
    }

    /** The most files of a new chunk that starts with the file {@code from}. */
    private int chunkFiles(int from) {
        return context.job.live() && owners.get(from) == FileRole.ARCHIVE ? MAX_LIVE_CHUNK_FILES : MAX_CHUNK_FILES;
    }

    private @Nullable Span knownAround(int file) {
        for (ListingTask.Known known : task.known()) {
            if (known.span().holds(files.get(file).path())) {
                return known.span();
            }
        }
        return null;
    }

    /** Whether a chunk that starts with one file could go on with the file {@code next}. */
    private boolean continues(int from, int next) {
        return next < files.size()
                && owners.get(next).equals(owners.get(from))
                && !knownByFirst.containsKey(files.get(next).path());
    }

    private @Nullable Cut knownAt(int from) {
        for (ListingTask.Known known : knownByFirst.get(files.get(from).path())) {
            int to = from + known.span().files();
            // An edited job can give unchanged files other owners.
            if (to <= files.size()
                    && owners.subList(from, to).stream().allMatch(owners.get(from)::equals)
                    && Span.of(files.subList(from, to)).equals(known.span())) {
                return new Cut(from, to, known.span(), known.scanned());
            }
        }
        return null;
    }

    private Cut newAt(int from, long chunkBytes) {
        int to = from + 1;
        long bytes = files.get(from).size();
        Span within = knownAround(from);
        while (continues(from, to)
                && to - from < chunkFiles(from)
                && bytes + files.get(to).size() <= chunkBytes
                && (within != null || knownAround(to) == null)) {
            bytes += files.get(to++).size();
        }
        return new Cut(from, to, Span.of(files.subList(from, to)), false);
    }

    private Task.Files store(Cut cut) throws IOException {
        Chunk chunk = new Chunk(owners.get(cut.from()), cut.span(), bytes(filesOf(cut)));
        boolean wanted = !cut.scanned() && keep.contains(chunk.owner());
        return new Task.Files(chunk, null, wanted ? FileLists.put(scratch, splitsOf(filesOf(cut))) : null);
    }

    private List<Split> splitsOf(List<StoredFile> visited) throws IOException {
        return table != null
                ? table.splitsOf(visited)
                : visited.stream().map(Split::of).toList();
    }

    /** Splits what is left of the range, but never inside a known chunk. */
    private List<PathRange> rest() {
        List<PathRange> parts = new ArrayList<>();
        String after = seen.getLast();
        String upTo = task.range().upTo();
        if (after.equals(upTo)) {
            return parts;
        }
        for (PathRange part : new PathRange(after, upTo).split(task.folder(), seen, REST_PARTS)) {
            String bound = part.upTo();
            if (bound == null || bound.equals(upTo)) {
                break;
            }
            Span point = new Span("", 0, bound, bound);
            if (task.known().stream().noneMatch(known -> known.span().mayOverlap(point))) {
                parts.add(new PathRange(after, bound));
                after = bound;
            }
        }
        parts.add(new PathRange(after, upTo));
        return parts;
    }

    private List<StoredFile> filesOf(Cut cut) {
        return files.subList(cut.from(), cut.to());
    }

    private static long bytes(List<StoredFile> files) {
        return files.stream().mapToLong(StoredFile::size).sum();
    }
}
