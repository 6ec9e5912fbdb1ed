package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorData.WORKSPACES;
import static shardproof.control.operator.RandomOperatorFiles.DATA;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.SideSettings;

/** The edits of a job file. Some move or rewrite the files to fit, as an operator would who meant the edit. */
record RandomOperatorEdits(RandomOperatorFiles files, RandomOperatorData data, RandomOperatorModel model) {
    private static final List<String> TOPS =
            List.of(DATA + "source/", DATA + "archive/", DATA + "copy/", DATA + "staging/");
    private static final List<List<String>> KEYS =
            List.of(List.of("workspace", "id"), List.of("id", "workspace"), List.of("workspace", "id", "day"));
    private static final List<Job.@Nullable Range> RANGES = Arrays.asList(
            null,
            new Job.Range("day", null, "1"),
            new Job.Range("day", "1", null),
            new Job.Range("day", null, "2"),
            new Job.Range("day", "2", null));

    RandomOperatorJob apply(RandomOperatorJob old, RandomOperatorStep step) {
        Job job = old.job();
        int shard = step.shard() % job.shardCount();
        int pick = step.pick();
        boolean fit = pick % 3 != 0;
        String top = TOPS.get(pick % TOPS.size());
        return switch (step.action()) {
            case SOURCE_PATH -> exported(old.withSourceTop(top), fit && pick % TOPS.size() != 1);
            case SHARD_PATH -> {
                String path = pick % 5 == 4 ? null : pick % 5 == 3 ? DATA + "source/p={shard}/" : DATA + "staging/";
                RandomOperatorJob edited = old;
                for (int each : job.shards()) {
                    if (each != shard && path != null && path.equals(old.sourceFolder(each))) {
                        edited = edited.withSource(each, source -> RandomOperatorJob.withPath(source, null));
                    }
                }
                edited = edited.withSource(shard, source -> RandomOperatorJob.withPath(source, path));
                if (fit) {
                    data.export(edited, shard, pick / 5);
                }
                yield edited;
            }
            case ARCHIVE_PATH -> {
                RandomOperatorJob edited = old.withArchive(top, pick % 5 < 3);
                if (fit && !top.equals(old.archiveTop())) {
                    data.copy(old.archiveTop(), top);
                    if (step.shard() >= 4) {
                        files.below(old.archiveTop()).forEach(files::remove);
                    }
                }
                yield edited;
            }
            case MIRROR_SOURCE -> {
                RandomOperatorJob edited = old.withArchive(old.archiveTop(), false);
                data.copy(TOPS.getFirst(), old.archiveTop());
                yield edited;
            }
            case SWAP_SIDES -> old.withSidesSwapped();
            case MAP -> exported(old.withMap(map(old, shard, pick)), fit && pick % 4 == 2);
            case SHARD_COUNT -> exported(old.withShardCount(1 + step.shard() % 3), fit);
            case KEY -> old.withKey(KEYS.get(pick % KEYS.size()));
            case NOTE_COLUMN ->
                pick % 4 < 2 ? old.withColumn("note", pick / 4, pick < 110) : old.withoutColumn("note", pick % 4 == 2);
            case TEXT_COLUMN ->
                pick % 2 == 0 ? old.withColumn("text", pick / 2, !fit) : old.withoutColumn("text", true);
            case COLUMN_NAMES -> renamed(old, pick % 2 == 0, fit);
            case RANGE -> old.with(job.withRange(RANGES.get(pick % RANGES.size())));
            case LIVE -> old.with(job.withArchive(job.archivePath(), !job.live(), null, job.archiveSettings()));
            case SKIP ->
                old.withArchiveSettings(side -> new SideSettings(
                        null,
                        RandomOperatorJob.namesOf(side),
                        side.uncompared(),
                        side.skip().isEmpty() ? List.of(RandomOperatorJob.HIDDEN) : List.of()));
            case OFFENDER_CAP -> old.withOffenderCap(pick % 3);
            case SNAPSHOT -> {
                long rows = RandomOperatorFiles.rowsOf(model.source(old, shard)).stream()
                        .filter(old::inRange)
                        .count();
                yield old.withSource(
                        shard,
                        source -> new Job.Source(
                                source.path(),
                                pick % 2 == 0 ? null : "s" + pick % 4,
                                fit ? null : rows,
                                source.settings()));
            }
            default -> throw new IllegalArgumentException(step + " is no edit");
        };
    }

    /** A further job that moves this one's archive to colder storage, perhaps without the column {@code text}. */
    RandomOperatorJob chained(RandomOperatorJob old, int pick) {
        Job job = old.job();
        String cold = DATA + "colder-" + files.changes() + "/";
        data.copy(old.archiveTop(), cold);
        var side = new SideSettings(null, Map.of(), job.archiveSettings().uncompared(), List.of())
                .withColumns(job.archiveSettings().names(), Map.of(), Map.of());
        // The archive has a folder for each workspace, which becomes a shard.
        RandomOperatorJob next = old.with(job.withName("chain").withRange(null))
                .withMap(List.of())
                .withArchive(cold, false)
                .withShardCount(WORKSPACES + 1)
                .withSourceTop(old.archiveTop())
                .withSourceSettings(_ -> side);
        return pick % 3 == 0 && side.names().isEmpty() ? next.withoutColumn("text", true) : next;
    }

    /** Turns to a map that says the same as the rule did, adds an entry, moves a workspace, or returns to modulo. */
    private static List<Integer> map(RandomOperatorJob job, int shard, int pick) {
        List<Integer> map = new ArrayList<>(job.map());
        for (int workspace = 0; job.map().isEmpty() && workspace < WORKSPACES; workspace++) {
            map.add(workspace % job.job().shardCount());
        }
        switch (pick % 4) {
            case 1 -> map.add(shard);
            case 2 -> map.set(pick / 4 % map.size(), shard);
            case 3 ->
                map.subList(pick % 8 == 3 || map.size() < WORKSPACES ? 0 : map.size() - 1, map.size())
                        .clear();
            default -> {}
        }
        return List.copyOf(map);
    }

    private RandomOperatorJob renamed(RandomOperatorJob old, boolean archive, boolean fit) {
        UnaryOperator<SideSettings> edit = side -> new SideSettings(
                null, side.names().isEmpty() ? Map.of("text", "body") : Map.of(), side.uncompared(), side.skip());
        RandomOperatorJob edited = archive ? old.withArchiveSettings(edit) : old.withSourceSettings(edit);
        if (fit && archive) {
            data.renameText(files.below(edited.archiveTop()), edited.archiveText());
        }
        return exported(edited, fit && !archive);
    }

    private RandomOperatorJob exported(RandomOperatorJob job, boolean really) {
        if (really) {
            job.job().shards().forEach(shard -> data.export(job, shard, 0));
        }
        return job;
    }
}
