package shardproof.worker;

import java.util.HashSet;
import java.util.Set;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.ShardRule;
import shardproof.job.SideSettings;
import shardproof.task.Task;

/** Finds the columns in which one wrong bit could have hidden a row: by moving it out of the range, or to another shard. */
record Placement(TaskContext context, ShardRule rule, Set<Integer> lacking, Set<Integer> unexplained) {
    Placement(TaskContext context, ShardRule rule, Task.ConfirmPlacement task) {
        this(context, rule, Set.copyOf(task.lacking()), Set.copyOf(task.unexplained()));
    }

    /** By their names in the file; none if it cannot have hidden a row that the task asks about. */
    Set<String> columns(ScannedFile file) {
        Set<String> columns = new HashSet<>();
        if (context.layout.classify(file.entry().file()) instanceof FileRole.Data role) {
            Job job = context.job;
            SideSettings side = job.settingsOf(role.owner());
            if (job.range() != null && file.entry().outside() > 0 && mayHoldLackingRows(role)) {
                columns.add(side.nameInFiles(job.range().column()));
            }
            if (file.record().shards().stream().anyMatch(unexplained::contains)) {
                columns.add(side.nameInFiles(job.shardColumn()));
            }
        }
        return columns;
    }

    private boolean mayHoldLackingRows(FileRole.Data role) {
        byte[] value = role.pathValues().get(context.job.shardColumn());
        return value != null
                ? lacking.contains(rule.shardOf(value, 0, value.length))
                : role.pathShard() < 0 || lacking.contains(role.pathShard());
    }
}
