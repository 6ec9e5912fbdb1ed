package shardproof.log.raft.ratis;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import shardproof.log.raft.Position;

/** Keeps Ratis's log files in step with its snapshots. */
final class LogSegments {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(30);

    /** The entries up to the first that cannot be read. */
    private record Content(List<Position> entries, boolean whole) {}

    private LogSegments() {}

    /**
     * For use before the log is loaded. A crash, or a copy of a running node, can leave segments that end before the
     * snapshot. They are deleted, since Ratis would append to the last of them across the gap.
     *
     * @throws IOException if the rest begins later, as when Ratis takes a snapshot with a damaged checksum file for none
     */
    static void joinTo(RaftStorage storage, long snapshotIndex) throws IOException {
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            List<Position> entries = read(segment).entries();
            if ((entries.isEmpty() ? Position.EMPTY : entries.getLast()).index() < snapshotIndex) {
                Files.delete(segment.getPath());
            } else if (!entries.isEmpty()) {
                long first = entries.getFirst().index();
                if (first > snapshotIndex + 1) {
                    throw new IOException("no snapshot covers the entries before " + first);
                }
                return;
            }
        }
    }

    /** For use before the log is loaded. */
    static Position last(RaftStorage storage) throws IOException {
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage).reversed()) {
            List<Position> entries = read(segment).entries();
            if (!entries.isEmpty()) {
                return entries.getLast();
            }
        }
        return Position.EMPTY;
    }

    /** For use before a snapshot from the leader is swapped in, which drops the writes that are still queued. */
    static void awaitFlushed(RaftLog log) throws IOException {
        var waited = Stopwatch.createStarted();
        while (log.getNextIndex() > log.getFlushIndex() + 1) {
            if (waited.elapsed().compareTo(FLUSH_TIMEOUT) > 0) {
                throw new IOException("the disk has not taken the entries before it");
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    /**
     * For use before the log is loaded. Ratis cuts a segment off at the first read that fails, which only damage justifies.
     * So unless there is some, such a failure ends the load instead.
     */
    static void protectIfWhole(RaftStorage storage) throws IOException {
        for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
            if (!read(segment).whole()) {
                return;
            }
        }
        RatisInternals.set(storage, "logCorruptionPolicy", CorruptionPolicy.EXCEPTION);
    }

    /** A segment counts as damaged only if its bytes can be read, and fail to parse twice. */
    private static Content read(LogSegmentPath segment) throws IOException {
        Content content = parse(segment);
        if (content.whole()) {
            return content;
        }
        Files.copy(segment.getPath(), OutputStream.nullOutputStream());
        return parse(segment);
    }

    private static Content parse(LogSegmentPath segment) {
        List<Position> entries = new ArrayList<>();
        try {
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RatisSettings.MAX_APPEND,
                    CorruptionPolicy.EXCEPTION,
                    null,
                    entry -> entries.add(new Position(entry.getTerm(), entry.getIndex())));
            return new Content(entries, true);
        } catch (IOException e) {
            return new Content(entries, false);
        }
    }
}
