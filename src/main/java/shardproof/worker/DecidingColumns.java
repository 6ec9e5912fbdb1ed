package shardproof.worker;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.task.Task;

/**
 * Finds the columns in which one wrong bit could have hidden a row: by moving it out of the range, to another shard, or
 * to another key.
 *
 * @param lacking the shards in which it may lie under another key
 * @param unexplained the shards to which it may have moved
 */
record DecidingColumns(TaskContext context, Set<Integer> lacking, Set<Integer> unexplained) {
    DecidingColumns(TaskContext context, Task.ConfirmPlacement task) {
        this(context, Set.copyOf(task.lacking()), Set.copyOf(task.unexplained()));
    }

    /** By their names in the file; none if it cannot have hidden a row that the task asks about. */
    Set<String> of(ScannedFile file) {
        Set<String> columns = new HashSet<>();
        if (!file.record().checkedByStore()
                && context.layout.classify(file.entry().file()) instanceof FileRole.Data role) {
            Job job = context.job;
            SideSettings side = job.settingsOf(role.owner());
            List<Integer> shards = file.record().shards();
            if (job.range() != null && file.entry().outside() > 0) {
                columns.add(side.nameInFiles(job.range().column()));
            }
            if (shards.stream().anyMatch(unexplained::contains)) {
                columns.add(side.nameInFiles(job.shardColumn()));
            }
            if (shards.stream().anyMatch(lacking::contains)) {
                job.key().forEach(column -> columns.add(side.nameInFiles(column)));
            }
        }
        return columns;
    }
}
