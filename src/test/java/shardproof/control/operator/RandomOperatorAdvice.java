package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorFiles.rowsOf;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.api.ShardStatus;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.reconcile.Offender;

/** Repairs what a report lists as the walk-through says to, but asks the database only whether an altered row's source is right. */
record RandomOperatorAdvice(
        RandomOperatorJob job, RandomOperatorFiles files, RandomOperatorData data, RandomOperatorModel model) {
    /** Returns what it did, in a few words. */
    String follow(ShardStatus shard, Offender offender) {
        Predicate<Row> key = RandomOperatorModel.hasKey(offender);
        Predicate<Row> compared = key.and(job::inRange);
        List<Row> inSource = rowsIn(offender.sourceFiles(), compared);
        List<Row> inArchive = rowsIn(offender.archiveFiles(), compared);
        boolean keep = RandomOperatorModel.saysKeep(shard);
        boolean copyOutside = Stream.concat(model.sourceRows(job).stream(), rowsOf(model.archive(job)).stream())
                .anyMatch(key.and(row -> !job.inRange(row)));
        switch (offender.kind()) {
            case MISSING -> {
                if (!copyOutside) {
                    data.archive(job, inSource);
                    return "added";
                }
            }
            case EXTRA -> {
                if (!keep && !copyOutside) {
                    rewriteArchive(offender, compared, List.of());
                    return "removed";
                }
            }
            case ALTERED -> {
                if (!keep && data.isCurrent(inSource)) {
                    model.superseded(inArchive);
                    rewriteArchive(offender, compared, inSource);
                    return "rewritten";
                }
            }
            case DUPLICATE -> {
                if (inArchive.size() > 1 && inArchive.stream().distinct().count() == 1) {
                    rewriteArchive(offender, compared, inArchive.subList(0, 1));
                    return "dropped";
                }
            }
            case MISPLACED -> {
                if (offender.archiveCopy() == Offender.Copy.EQUAL) {
                    model.advised(job, () -> offender.sourceFiles().forEach(path -> files.drop(path, compared)));
                    model.purged(job, inSource);
                    return "purged";
                }
                if (offender.archiveCopy() == null) {
                    rewriteArchive(offender, compared, inArchive);
                    return "moved";
                }
            }
        }
        return "kept";
    }

    private void rewriteArchive(Offender offender, Predicate<Row> old, List<Row> instead) {
        model.advised(job, () -> {
            offender.archiveFiles().forEach(path -> files.drop(path, old));
            data.archive(job, instead);
        });
    }

    private List<Row> rowsIn(List<String> paths, Predicate<Row> which) {
        return rowsOf(paths.stream()
                        .distinct()
                        .map(files::at)
                        .filter(Objects::nonNull)
                        .toList())
                .stream()
                .filter(which)
                .toList();
    }
}
