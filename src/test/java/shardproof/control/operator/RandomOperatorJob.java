package shardproof.control.operator;

import static java.util.stream.Collectors.joining;
import static shardproof.control.operator.RandomOperatorFiles.DATA;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.control.Site;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;

/**
 * One version of a job file: what it means for a row or a file, worked out with none of the verifier's logic, and the
 * edits that lead to the next. An edit throws a {@code BadInputException} if the job file would be refused.
 *
 * @param map each workspace's shard, from workspace 0; empty under the rule {@code modulo}
 */
record RandomOperatorJob(Job job, List<Integer> map) {
    static final String HIDDEN = "_tmp";

    private static final String BOUND = "p={workspace}/";
    private static final String BY_SHARD = "p={shard}/";
    private static final Map<List<Integer>, byte[]> MAP_BYTES = new ConcurrentHashMap<>();

    static RandomOperatorJob first() {
        return new RandomOperatorJob(
                new Job(
                        "job",
                        List.of(
                                new Column("workspace", ColumnType.INT),
                                new Column("id", ColumnType.INT),
                                new Column("day", ColumnType.INT),
                                new Column("text", ColumnType.STRING)),
                        List.of("workspace", "id"),
                        "workspace",
                        null,
                        Collections.nCopies(2, new Job.Source(DATA + "source/" + BY_SHARD, null, null)),
                        DATA + "archive/" + BOUND,
                        Job.DEFAULT_OFFENDER_CAP),
                List.of());
    }

    String name() {
        return job.name();
    }

    JobFile file() {
        return new JobFile(job, map.isEmpty() ? null : MAP_BYTES.computeIfAbsent(map, RandomOperatorJob::load));
    }

    /** -1 if the map lacks the row's workspace. */
    int shardOf(Row row) {
        if (map.isEmpty()) {
            return (int) row.workspace() % job.shardCount();
        }
        return row.workspace() < map.size() ? map.get((int) row.workspace()) : -1;
    }

    boolean inRange(Row row) {
        Job.Range range = job.range();
        return range == null
                || ((range.from() == null || row.day() >= Long.parseLong(range.from()))
                        && (range.before() == null || row.day() < Long.parseLong(range.before())));
    }

    boolean compares(String column) {
        return Column.names(job.columns()).contains(column);
    }

    @Nullable
    String sourceFolder(int shard) {
        String path = job.sources().get(shard).path();
        return path == null ? null : path.replace("{shard}", Integer.toString(shard));
    }

    String archiveTop() {
        return job.archivePath().replace(BOUND, "");
    }

    String archiveFolder(long workspace) {
        return archiveTop() + "p=" + workspace + "/";
    }

    boolean bindsWorkspace() {
        return job.archivePath().endsWith(BOUND);
    }

    String sourceText() {
        return job.sources().getFirst().settings().namesInFiles("text").getFirst();
    }

    String archiveText() {
        return job.archiveSettings().namesInFiles("text").getFirst();
    }

    boolean skips(File file) {
        return !job.archiveSettings().skip().isEmpty() && file.path().contains(HIDDEN);
    }

    /** Whether a file of that side has exactly the columns that the job expects. */
    boolean reads(File file, SideSettings side) {
        String text = file.textColumn();
        return text != null
                && (compares("text")
                        ? text.equals(side.namesInFiles("text").getFirst())
                        : side.uncompared().contains(text))
                && (file.hasNotes()
                        ? compares("note") || side.uncompared().contains("note")
                        : !compares("note") || job.optional().contains("note"));
    }

    RandomOperatorJob with(Job other) {
        return new RandomOperatorJob(other, map);
    }

    RandomOperatorJob withSourceTop(String top) {
        return withSources(source -> withPath(source, top + BY_SHARD));
    }

    RandomOperatorJob withSource(int shard, UnaryOperator<Job.Source> edit) {
        List<Job.Source> sources = new ArrayList<>(job.sources());
        sources.set(shard, edit.apply(sources.get(shard)));
        return with(job.withSources(sources));
    }

    static Job.Source withPath(Job.Source source, @Nullable String path) {
        return new Job.Source(path, source.snapshot(), source.rows(), source.settings());
    }

    RandomOperatorJob withArchive(String top, boolean bound) {
        return with(job.withArchive(top + (bound ? BOUND : ""), job.live(), null, job.archiveSettings()));
    }

    RandomOperatorJob withSidesSwapped() {
        String source = Objects.requireNonNullElse(job.sources().getFirst().path(), DATA + "source/");
        return withSourceTop(DATA + "elsewhere/")
                .withArchive(source.replace(BY_SHARD, ""), false)
                .withSourceTop(archiveTop());
    }

    RandomOperatorJob withShardCount(int count) {
        List<Job.Source> sources = IntStream.range(0, count)
                .mapToObj(shard -> job.sources().get(shard < job.shardCount() ? shard : 0))
                .toList();
        return with(job.withSources(sources))
                .withMap(map.stream().map(shard -> shard % count).toList());
    }

    RandomOperatorJob withMap(List<Integer> other) {
        byte[] bytes = new RandomOperatorJob(job, other).file().map();
        return new RandomOperatorJob(
                rebuild(job.key(), bytes == null ? null : Sha256.hex(bytes), job.offenderCap()), other);
    }

    RandomOperatorJob withKey(List<String> key) {
        return with(rebuild(key, job.mapSha256(), job.offenderCap()));
    }

    RandomOperatorJob withOffenderCap(int cap) {
        return with(rebuild(job.key(), job.mapSha256(), cap));
    }

    /** Adds {@code text} or {@code note} at a place in the list of columns, or moves it there. */
    RandomOperatorJob withColumn(String name, int place, boolean optional) {
        Job rest = withoutColumn(name, false).job;
        List<Column> columns = new ArrayList<>(rest.columns());
        columns.add(place % (columns.size() + 1), new Column(name, ColumnType.STRING));
        return with(rest.withColumns(columns, toggled(rest.optional(), name, optional)));
    }

    RandomOperatorJob withoutColumn(String name, boolean uncompared) {
        UnaryOperator<SideSettings> edit = side -> new SideSettings(
                null,
                name.equals("text") ? Map.of() : namesOf(side),
                toggled(side.uncompared(), name, uncompared),
                side.skip());
        RandomOperatorJob plain = withSourceSettings(
                        side -> new SideSettings(null, namesOf(edit.apply(side)), side.uncompared(), side.skip()))
                .withArchiveSettings(
                        side -> new SideSettings(null, namesOf(edit.apply(side)), side.uncompared(), side.skip()));
        return with(plain.job.withColumns(
                        job.columns().stream()
                                .filter(column -> !column.name().equals(name))
                                .toList(),
                        toggled(job.optional(), name, false)))
                .withSourceSettings(edit)
                .withArchiveSettings(edit);
    }

    RandomOperatorJob withSourceSettings(UnaryOperator<SideSettings> edit) {
        return withSources(source ->
                new Job.Source(source.path(), source.snapshot(), source.rows(), edit.apply(source.settings())));
    }

    RandomOperatorJob withArchiveSettings(UnaryOperator<SideSettings> edit) {
        return with(job.withArchive(job.archivePath(), job.live(), null, edit.apply(job.archiveSettings())));
    }

    @Override
    public String toString() {
        return Stream.of(
                        name(),
                        Column.names(job.columns()),
                        "key " + job.key(),
                        "sources "
                                + job.shards().stream().map(this::sourceFolder).toList(),
                        "archive " + job.archivePath(),
                        map.isEmpty() ? "" : "map " + map,
                        Objects.toString(job.range(), ""),
                        job.live() ? "live" : "",
                        job.optional().isEmpty() ? "" : "optional " + job.optional(),
                        job.archiveSettings().equals(SideSettings.NONE) ? "" : job.archiveSettings())
                .map(Object::toString)
                .filter(part -> !part.isEmpty())
                .collect(joining(" "));
    }

    private RandomOperatorJob withSources(UnaryOperator<Job.Source> edit) {
        return with(job.withSources(job.sources().stream().map(edit).toList()));
    }

    private Job rebuild(List<String> key, @Nullable String mapSha256, int cap) {
        return new Job(
                name(),
                job.columns(),
                key,
                job.shardColumn(),
                mapSha256,
                job.sources(),
                job.archivePath(),
                cap,
                job.optional(),
                job.range(),
                job.live(),
                null,
                job.archiveSettings(),
                ShardScheme.PLAIN);
    }

    private static List<String> toggled(List<String> names, String name, boolean present) {
        return Stream.concat(
                        names.stream().filter(each -> !each.equals(name)),
                        Stream.of(name).filter(_ -> present))
                .toList();
    }

    /** Only a job file gives a map's canonical bytes. */
    private static byte[] load(List<Integer> map) {
        try {
            Path folder = Files.createTempDirectory("map");
            try {
                Files.writeString(
                        folder.resolve("map.csv"),
                        IntStream.range(0, map.size())
                                .mapToObj(workspace -> workspace + "," + map.get(workspace))
                                .collect(joining("\n", "value,shard\n", "\n")));
                Path job = Files.writeString(
                        folder.resolve("job.yaml"),
                        Site.JOB.replace("count: 3", "count: 9").replace("rule: modulo", "rule: map, map: map.csv"));
                return Objects.requireNonNull(JobFile.load(job).map());
            } finally {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Map<String, String> namesOf(SideSettings side) {
        return Maps.transformValues(side.names(), List::getFirst);
    }
}
