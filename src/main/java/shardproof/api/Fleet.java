package shardproof.api;

import java.util.List;

/**
 * What the leader knows of its workers as a whole.
 *
 * @param slow the names of those that have lately been slow to poll or to work
 * @param silent the names of those that were lost without notice in the last ten minutes, and have not come back
 * @param waitingTasks those that more workers could run now
 */
public record Fleet(List<String> slow, List<String> silent, int waitingTasks) {
    public static final Fleet QUIET = new Fleet(List.of(), List.of(), 0);
}
