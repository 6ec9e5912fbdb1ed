package shardproof.control.custody.erase;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.tasks.Session;
import shardproof.ledger.ErasureCommand;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.workstore.Scratch;

/** Deletes the selectors of erasures that the ledger has forgotten, as in a recovery. Whatever goes wrong is left to the next call. */
record ForgottenSelectors(Session session) {
    /** Begins the id of each selector's folder, so that a listing finds those of which the ledger does not know. */
    private static final String FOLDER_MARK = "5e1ec7025e1ec702";

    /** Begins the name of an empty file in such a folder. The rest says when a run first missed its erasure, in seconds since 1970. */
    private static final String NOTE = "forgotten-";

    /** How long a bundle has to bring an erasure back with its values. */
    private static final Duration GRACE = Duration.ofDays(7);

    static String newFolder(Environment environment) {
        return FOLDER_MARK + environment.randomId().substring(FOLDER_MARK.length());
    }

    /** For an operator who erases again, and so has restored whatever there was to restore. */
    CompletableFuture<?> deleteAll() {
        return deleteAfter(Duration.ZERO);
    }

    /** For a run, which may come before a restore or between two. */
    CompletableFuture<?> deleteOverdue() {
        return deleteAfter(GRACE);
    }

    private CompletableFuture<?> deleteAfter(Duration grace) {
        return session.offLoop(this::notesByFolder)
                .thenCompose(notes -> Futures.inTurn(
                        List.copyOf(notes.entrySet()), each -> tend(each.getKey(), each.getValue(), grace)))
                .handle((_, _) -> true);
    }

    private CompletableFuture<Void> tend(String folder, List<Long> notes, Duration grace) {
        Store store = session.environment.store();
        if (isKnown(folder)) {
            return Futures.inTurn(
                    notes,
                    second -> session.offLoop(() -> {
                                store.delete(pathOf(folder, second));
                                return second;
                            })
                            .thenRun(() -> {}));
        }
        long now = session.environment.clock().instant().getEpochSecond();
        if (grace.isZero() || notes.stream().anyMatch(second -> now - second >= grace.toSeconds())) {
            var log = new ErasureLog(session);
            // Only a leader can append, so one that has been deposed deletes none of its successor's.
            return log.append(new ErasureCommand.StageSelector(folder)).thenCompose(staged -> log.sweep(folder));
        }
        return !notes.isEmpty()
                ? Futures.done()
                : session.offLoop(() -> {
                            store.write(
                                    pathOf(folder, now), MemorySegment.ofArray(new byte[0]), Store.Durability.SYNCED);
                            return now;
                        })
                        .thenRun(() -> {});
    }

    private Map<String, List<Long>> notesByFolder() throws IOException {
        Environment environment = session.environment;
        String scratch = Scratch.folder(environment.workFolder(), FOLDER_MARK).replace(FOLDER_MARK + "/", "");
        Map<String, List<Long>> notes = new TreeMap<>();
        environment
                .store()
                .listing()
                .visit(scratch, new PathRange(scratch + FOLDER_MARK, scratch + FOLDER_MARK + "g"), file -> {
                    String path = file.path().substring(scratch.length());
                    String folder = path.replaceFirst("/.*", "");
                    List<Long> own = notes.computeIfAbsent(folder, _ -> new ArrayList<>());
                    String start = folder + "/" + NOTE;
                    if (path.startsWith(start)) {
                        Stream.ofNullable(Longs.tryParse(path.substring(start.length())))
                                .forEach(own::add);
                    }
                    return true;
                });
        return notes;
    }

    private String pathOf(String folder, long second) {
        return Scratch.folder(session.environment.workFolder(), folder) + NOTE + second;
    }

    /** The staged folders are asked first, since an erasure may open with one at any moment. */
    private boolean isKnown(String folder) {
        return session.ledger.unswept().containsKey(folder)
                || session.ledger.custodies().stream()
                        .flatMap(custody -> custody.erasures().stream())
                        .anyMatch(open -> open.selector().folder().equals(folder));
    }
}
