package shardproof.control.operator;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.control.operator.RandomOperatorModel.Content;
import shardproof.control.operator.RandomOperatorModel.Promise;

/** The part of the {@link RandomOperatorModel} that knows which rows erasures have given up, and of which promises. */
final class RandomOperatorErased {
    private final List<Announced> all = new ArrayList<>();
    /** By erasure, how many promises it had reached when it was announced. */
    private final Map<String, Integer> firstReached = new HashMap<>();

    private final Predicate<String> isWithdrawn;
    private final Predicate<String> isOpen;

    /**
     * One recorded erasure.
     *
     * @param redacts whether it gives up only the rows' text
     * @param gone whether it takes the rows as they are, surplus ones too
     * @param promises grows while the erasure is open
     */
    record Announced(
            String id,
            RandomOperatorJob job,
            Predicate<Row> selects,
            boolean redacts,
            boolean gone,
            Set<Promise> promises) {}

    RandomOperatorErased(Predicate<String> isWithdrawn, Predicate<String> isOpen) {
        this.isWithdrawn = isWithdrawn;
        this.isOpen = isOpen;
    }

    void add(Announced erasure) {
        all.add(erasure);
        firstReached.putIfAbsent(erasure.id(), erasure.promises().size());
    }

    /** Whether a shard of its jobs has passed the gate since the erasure was announced. */
    boolean wasFollowedByGate(String id) {
        return all.stream()
                .anyMatch(each -> each.id().equals(id) && each.promises().size() > firstReached.get(id));
    }

    List<Announced> open() {
        return standing().filter(erasure -> isOpen.test(erasure.id())).toList();
    }

    /** An open erasure that applies to a job reaches all of that job's promises. */
    void spread(RandomOperatorJob job, List<Promise> promises, Predicate<Announced> follows) {
        open().stream()
                .filter(erasure -> concerns(erasure, job) || follows.test(erasure))
                .forEach(erasure -> erasure.promises().addAll(promises));
    }

    /** What a promise still owes. */
    List<Content> owed(Promise promise) {
        return promise.rows().stream()
                .flatMap(content -> left(
                        content,
                        standing()
                                .filter(erasure -> erasure.promises().stream()
                                        .anyMatch(each -> each.id().equals(promise.id())))))
                .toList();
    }

    boolean selects(RandomOperatorJob job, Row row) {
        return of(job).anyMatch(erasure -> erasure.selects().test(row));
    }

    /** Whether an open erasure keeps the row from being compared. */
    boolean hides(RandomOperatorJob job, Row row) {
        return of(job).anyMatch(erasure ->
                isOpen.test(erasure.id()) && erasure.selects().test(row));
    }

    boolean accepts(RandomOperatorJob job, Row row) {
        return of(job).anyMatch(erasure -> erasure.gone() && erasure.selects().test(row));
    }

    /** Whether the job's erasures can have left these rows of an earlier verdict's. */
    boolean leave(RandomOperatorJob job, Collection<Content> earlier, List<Row> rows) {
        return earlier.stream().flatMap(content -> left(content, of(job))).allMatch(content -> content.isIn(rows))
                && earlier.stream()
                                .filter(content -> !selects(job, content.row()))
                                .count()
                        == rows.stream().filter(row -> !selects(job, row)).count();
    }

    private static Stream<Content> left(Content content, Stream<Announced> erasures) {
        List<Announced> selecting = erasures.filter(erasure -> erasure.selects().test(content.row()))
                .toList();
        return Stream.of(selecting.isEmpty() ? content : new Content(content.row(), false, content.note()))
                .filter(_ -> selecting.stream().allMatch(Announced::redacts));
    }

    private Stream<Announced> of(RandomOperatorJob job) {
        return standing().filter(erasure -> concerns(erasure, job));
    }

    private boolean concerns(Announced erasure, RandomOperatorJob job) {
        return erasure.promises().stream()
                        .anyMatch(promise -> promise.job().name().equals(job.name()))
                || (isOpen.test(erasure.id())
                        && (erasure.job().archiveTop().equals(job.archiveTop())
                                || erasure.job().name().equals(job.name())));
    }

    private Stream<Announced> standing() {
        return all.stream().filter(erasure -> !isWithdrawn.test(erasure.id()));
    }
}
