package shardproof.log.raft.admission;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import shardproof.log.raft.Epoch;
import shardproof.log.raft.Position;

/**
 * One control node's high-water mark, as the work store keeps it.
 *
 * @param position an entry that was committed
 * @param term the highest term that the node has seen. It is null unless the mark is <i>complete</i>, which means that it
 *     covers every vote and reply of this node that not all nodes knew of. Releases up to 0.3.0 wrote no complete mark.
 */
public record Mark(long epoch, Position position, @Nullable Long term) {
    public static final Mark NONE = new Mark(0, Position.EMPTY, null);

    static final Comparator<Mark> ORDER = Comparator.comparingLong(Mark::epoch)
            .thenComparing(Mark::position)
            .thenComparingLong(mark -> mark.term == null ? -1 : mark.term);

    boolean covers(Mark other) {
        return merge(other).equals(this);
    }

    /** Whether this records a committed entry that a log which ends at {@code last} cannot hold. */
    boolean isBeyond(Epoch current, Position last) {
        return epoch == current.number()
                ? !last.reaches(position) || last.index() < position.index()
                : epoch > current.number();
    }

    /** A mark that says all that this one and the other do. Only the later epoch counts. */
    Mark merge(Mark other) {
        if (epoch != other.epoch) {
            return epoch > other.epoch ? this : other;
        }
        return new Mark(
                epoch,
                Comparators.max(position, other.position),
                Comparators.max(term, other.term, Comparator.nullsFirst(Comparator.<Long>naturalOrder())));
    }
}
