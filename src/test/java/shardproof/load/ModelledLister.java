package shardproof.load;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import shardproof.common.Json;
import shardproof.job.ListingFindings;
import shardproof.manifest.Span;
import shardproof.reconcile.Digest;
import shardproof.store.PathRange;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Task;
import shardproof.workstore.Ref;

/**
 * Cuts an {@link Estate} where the worker's lister does, by arithmetic on file numbers: hashing 120 million paths for
 * each listing would take the cores that the control nodes need. A test holds the two equal. The splitting of a range
 * is the real one.
 */
final class ModelledLister {
    private static final int MAX_NEW_FILES = 7980;
    private static final int REST_PARTS = 16;
    private static final int MAX_LIVE_CHUNK_FILES = 500;
    static final int MAX_CHUNK_FILES = 2000;

    private final Estate.Side side;
    private final ListingTask.ListFiles task;
    private final NavigableMap<Integer, ListingTask.Known> knownByStart = new TreeMap<>();

    ModelledLister(Estate estate, ListingTask.ListFiles task) {
        this.side = estate.side(task.folder());
        this.task = task;
        task.known()
                .forEach(known -> knownByStart.put(side.countUpTo(known.span().first()) - 1, known));
    }

    ListingResult.Listed run() {
        int start = side.start(task.range());
        int end = side.end(task.range());
        int stop = start;
        int room = MAX_NEW_FILES;
        while (stop < end && room > 0) {
            ListingTask.Known known = knownByStart.get(stop);
            int step = known != null ? known.span().files() : Math.min(room, nextKnown(stop, end) - stop);
            room -= known != null ? 0 : step;
            stop = Math.min(end, stop + step);
        }
        long chunkBytes = task.chunkBytes((stop - start) * side.fileBytes());
        int chunkFiles = Math.clamp(
                chunkBytes / side.fileBytes(),
                1,
                side.archive() && side.estate().live() ? MAX_LIVE_CHUNK_FILES : MAX_CHUNK_FILES);
        List<Task.Files> chunks = new ArrayList<>();
        Map<Integer, Digest> digests = new TreeMap<>();
        Map<Integer, Integer> dataFiles = new TreeMap<>();
        for (int from = start, to; from < stop; from = to) {
            ListingTask.Known known = knownByStart.get(from);
            boolean whole = known != null && from + known.span().files() <= stop;
            to = whole
                    ? from + known.span().files()
                    : Ints.min(from + chunkFiles, side.ownerEnd(from), nextKnown(from, stop));
            chunks.add(files(
                    side,
                    from,
                    to,
                    !(whole
                                    && known.scanned()
                                    && known.span()
                                            .equals(files(side, from, to, false)
                                                    .chunk()
                                                    .span()))
                            && task.keep().contains(side.owner(from))));
            dataFiles.merge(side.owner(from), to - from, Integer::sum);
            digests.merge(
                    side.owner(from), Answers.digest(chunks.getLast().chunk().span()), Digest::plus);
        }
        return new ListingResult.Listed(
                chunks,
                digests,
                List.of(),
                0,
                room == 0 ? rest(start, stop) : List.of(),
                dataFiles,
                Map.of(),
                ListingFindings.NONE,
                List.of());
    }

    private int nextKnown(int file, int limit) {
        return Math.min(limit, Objects.requireNonNullElse(knownByStart.higherKey(file), limit));
    }

    static ListingResult.Parts split(Estate estate, ListingTask.Split task) {
        Span span = task.chunk().span();
        Estate.Side side = estate.side(span.first());
        int end = side.countUpTo(span.last());
        int step = (int) Math.max(1, task.bytes() / side.fileBytes());
        return new ListingResult.Parts(IntStream.iterate(end - span.files(), from -> from < end, from -> from + step)
                .mapToObj(from -> files(side, from, Math.min(end, from + step), true))
                .toList());
    }

    private static Task.Files files(Estate.Side side, int from, int to, boolean wanted) {
        Span span = new Span(
                Answers.name(List.of(side.path(from), to), side.rewrites(from, to)),
                to - from,
                side.path(from),
                side.path(to - 1));
        Chunk chunk = new Chunk(side.owner(from), span, (to - from) * side.fileBytes());
        return new Task.Files(chunk, null, wanted ? new Ref(Json.sha256("list", span.id()), 44) : null);
    }

    private List<PathRange> rest(int start, int stop) {
        List<PathRange> parts = new ArrayList<>();
        String after = side.path(stop - 1);
        String upTo = task.range().upTo();
        if (after.equals(upTo)) {
            return parts;
        }
        for (PathRange part : new PathRange(after, upTo).split(task.folder(), side.paths(start, stop), REST_PARTS)) {
            String bound = part.upTo();
            if (bound != null
                    && !bound.equals(upTo)
                    && task.known().stream()
                            .noneMatch(known -> known.span().mayOverlap(new Span("", 0, bound, bound)))) {
                parts.add(new PathRange(after, bound));
                after = bound;
            }
        }
        parts.add(new PathRange(after, upTo));
        return parts;
    }
}
