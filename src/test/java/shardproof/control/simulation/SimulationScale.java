package shardproof.control.simulation;

import java.util.List;
import shardproof.task.Chunk;
import shardproof.task.ListingResult;
import shardproof.task.ListingTask;
import shardproof.task.Report;
import shardproof.task.Result;
import shardproof.task.Task;

/**
 * Makes tiny files look {@code factor} times as large to the leader, which only then splits chunks and shares a second
 * read among tasks. It stands between a worker and its tasks, so the leader and the tasks are the real ones.
 */
record SimulationScale(long factor) {
    static final SimulationScale TRUE_SIZE = new SimulationScale(1);

    /** A file then has about 10 to 100 MB: from several in each part of a chunk, to more than a part should hold. */
    static SimulationScale large(SimulationEvents events) {
        return new SimulationScale(1L << (15 + events.below(4)));
    }

    Task<?> shrink(Task<?> task) {
        return task instanceof ListingTask.Split split
                ? new ListingTask.Split(split.chunk(), split.files(), split.bytes() / factor)
                : task;
    }

    Report magnify(Report report) {
        Result result = switch (report.result()) {
            case ListingResult.Listed listed ->
                new ListingResult.Listed(
                        magnify(listed.chunks()),
                        listed.digests(),
                        listed.strays(),
                        listed.strayCount(),
                        listed.rest(),
                        listed.dataFiles(),
                        listed.markers(),
                        listed.findings(),
                        List.of());
            case ListingResult.Parts parts -> new ListingResult.Parts(magnify(parts.chunks()));
            case Result other -> other;
        };
        return new Report(
                report.id(),
                report.job(),
                report.revision(),
                result,
                report.filesRead(),
                report.bytesRead(),
                report.scratchBytes());
    }

    private List<Task.Files> magnify(List<Task.Files> chunks) {
        return chunks.stream()
                .map(files -> new Task.Files(magnify(files.chunk()), files.page(), files.list()))
                .toList();
    }

    private Chunk magnify(Chunk chunk) {
        return new Chunk(chunk.owner(), chunk.span(), chunk.bytes() * factor);
    }
}
