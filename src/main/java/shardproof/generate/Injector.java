package shardproof.generate;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.parquet.io.api.Binary;

/**
 * Chooses the damage, and works out the right answer from what it did, not from the files. No row is hit twice, so each
 * offending key has one cause. A kind is left out where the table has no room for it.
 */
final class Injector {
    /** One row in four suits the choosiest kind, so this many tries fail only in a tiny shard. */
    private static final int MAX_TRIES = 1_000;

    private static final int BATCH_ROWS = 1_000;

    /** The plan holds every damaged row in memory. */
    private static final int MAX_CLUSTER_ROWS = 5_000;

    private final GeneratorOptions options;
    private final Rows rows;
    private final Random random;
    private final Edits edits;
    private final long[] sourceRows;
    private final long[] archiveRows;
    private final List<Integer> damagedShards;
    private final Set<RowId> victims = new HashSet<>();
    private final ListMultimap<Integer, Expected.Key> offenders = ArrayListMultimap.create();
    private final List<Corruption> corruptions = new ArrayList<>();

    private Injector(GeneratorOptions options, Rows rows) {
        this.options = options;
        this.rows = rows;
        this.random = new Random(Mix.of(options.table().seed(), 4));
        this.edits = new Edits(options.damage().everyRow());
        this.sourceRows = IntStream.range(0, options.table().shards())
                .parallel()
                .mapToLong(shard -> ShardFolder.rowCount(rows, shard))
                .toArray();
        this.archiveRows = sourceRows.clone();
        this.damagedShards = chooseShards();
    }

    /** The damage, and the answer that a verifier must give for it. */
    record Plan(Edits edits, Expected expected) {}

    static Plan plan(GeneratorOptions options, Rows rows) {
        Injector injector = new Injector(options, rows);
        injector.injectAll();
        List<Expected.Shard> shards = IntStream.range(0, options.table().shards())
                .mapToObj(injector::answer)
                .toList();
        return new Plan(
                injector.edits,
                new Expected(
                        Expected.VERSION,
                        JobYaml.NAME,
                        options.table(),
                        options.layout(),
                        options.damage(),
                        shards,
                        List.copyOf(injector.corruptions)));
    }

    private List<Integer> chooseShards() {
        List<Integer> shards = new ArrayList<>(IntStream.range(0, sourceRows.length)
                .filter(shard -> sourceRows[shard] > 0)
                .boxed()
                .toList());
        Collections.shuffle(shards, random);
        Collections.swap(
                shards,
                0,
                shards.indexOf(Collections.max(shards, Comparator.comparingLong(shard -> sourceRows[shard]))));
        return shards.subList(0, Math.min(shards.size(), options.damage().shards()));
    }

    private void injectAll() {
        List<Corruption.Kind> kinds = options.damage().kinds();
        int turns = damagedShards.isEmpty() ? 0 : Math.max(kinds.size(), damagedShards.size());
        for (int turn = 0; turn < turns; turn++) {
            int shard = damagedShards.get(turn % damagedShards.size());
            boolean injected = inject(kinds.get(turn % kinds.size()), shard);
            // The shard was promised damage, so if it has no room for its kind, another will do.
            for (int other = 0; other < kinds.size() && !injected && !offenders.containsKey(shard); other++) {
                injected = inject(kinds.get(other), shard);
            }
        }
    }

    private boolean inject(Corruption.Kind kind, int shard) {
        ShardFolder folder = new ShardFolder(rows, options.layout(), shard);
        Optional<Corruption> done = findVictim(folder, row -> suits(kind, row)).flatMap(id -> switch (kind) {
            case SWAPPED_VALUES -> swapPayloads(folder, id);
            case LOST_HOUR -> Optional.of(cluster(kind, folder, id, folder.rowCount() / Rows.YEAR_HOURS));
            case BATCH_WRITTEN_TWICE ->
                Optional.of(cluster(kind, folder, id, Math.min(BATCH_ROWS, folder.rowCount() / 10)));
            case COLUMN_CUT_SHORT ->
                Optional.of(cluster(kind, folder, id, folder.rowCount() * 7 * 24 / Rows.YEAR_HOURS));
            default -> Optional.of(damage(kind, folder, id));
        });
        done.ifPresent(corruptions::add);
        return done.isPresent();
    }

    private boolean suits(Corruption.Kind kind, Row row) {
        return switch (kind) {
            case NULL_TO_EMPTY -> row.title() == null;
            case SHIFTED_BOUNDARY -> row.title() != null;
            case MISPLACED_IN_SOURCE -> damagedShards.size() > 1;
            case MISPLACED_IN_ARCHIVE -> options.table().workspaces() > 1;
            default -> true;
        };
    }

    private Optional<RowId> findVictim(ShardFolder folder, Predicate<Row> suitable) {
        long start = Mix.below(random.nextLong(), folder.rowCount());
        return LongStream.range(0, Math.min(MAX_TRIES, folder.rowCount()))
                .mapToObj(step -> folder.rowAt((start + step) % folder.rowCount()))
                .filter(id -> !victims.contains(id) && suitable.test(rows.row(id)))
                .findFirst();
    }

    private Corruption damage(Corruption.Kind kind, ShardFolder source, RowId id) {
        victims.add(id);
        int shard = rows.shard(id);
        WorkspaceFolder archive = archive(id.workspace());
        Row row = kind == Corruption.Kind.EXTRA ? neverWritten(rows.row(id)) : rows.row(id);
        List<String> files = switch (kind) {
            case MISSING, LOST_HOUR -> {
                offend(shard, "missing", row);
                yield List.of(remove(archive, id));
            }
            case EXTRA -> {
                offend(shard, "extra", row);
                yield List.of(append(archive, shard, row));
            }
            case DUPLICATE_IN_ARCHIVE, BATCH_WRITTEN_TWICE -> duplicate(shard, row, archive);
            case DUPLICATE_IN_SOURCE -> duplicate(shard, row, source);
            case DUPLICATE_ON_BOTH_SIDES -> duplicate(shard, row, source, archive);
            case MISPLACED_IN_SOURCE -> {
                // The row now belongs to the shard whose folder holds it, and leaves its archive copy behind.
                int host = damagedShards.get((damagedShards.indexOf(shard) + 1) % damagedShards.size());
                offend(host, "misplaced", row);
                offend(shard, "extra", row);
                yield List.of(remove(source, id), append(new ShardFolder(rows, options.layout(), host), host, row));
            }
            case MISPLACED_IN_ARCHIVE -> {
                // The row stays in its shard, whichever directory holds it.
                int host = id.workspace() % options.table().workspaces() + 1;
                offend(shard, "misplaced", row);
                yield List.of(remove(archive, id), append(archive(host), shard, row));
            }
            case ALTERED -> List.of(alter(id, row.oneMicrosecondLater()));
            case NULL_TO_EMPTY -> List.of(alter(id, row.withText(row.op(), Binary.EMPTY, row.payload())));
            case SHIFTED_BOUNDARY -> List.of(alter(id, shiftBoundary(row)));
            case COLUMN_CUT_SHORT -> List.of(alter(id, row.withText(row.op(), row.title(), firstHalf(row.payload()))));
            case SWAPPED_VALUES -> throw new IllegalArgumentException("a swap takes two rows");
        };
        return new Corruption(kind, shard, List.of(row.key()), files);
    }

    /** Damages rows that follow each other in the source, as far as it reaches. */
    private Corruption cluster(Corruption.Kind kind, ShardFolder source, RowId first, long length) {
        long start = source.slotOf(first);
        List<Corruption> hits = new ArrayList<>();
        for (long slot = start;
                slot < Math.min(source.rowCount(), start + Math.clamp(length, 1, MAX_CLUSTER_ROWS));
                slot++) {
            if (!victims.contains(source.rowAt(slot))) {
                hits.add(damage(kind, source, source.rowAt(slot)));
            }
        }
        return new Corruption(
                kind,
                rows.shard(first),
                Stream.of(hits.getFirst(), hits.getLast())
                        .map(hit -> hit.keys().getFirst())
                        .distinct()
                        .toList(),
                hits.stream().flatMap(hit -> hit.files().stream()).distinct().toList());
    }

    private static Binary firstHalf(Binary text) {
        String whole = text.toStringUsingUTF8();
        return Binary.fromString(whole.substring(0, whole.length() / 2));
    }

    private Optional<Corruption> swapPayloads(ShardFolder folder, RowId firstId) {
        Row first = rows.row(firstId);
        return findVictim(folder, row -> !row.payload().equals(first.payload())).map(secondId -> {
            Row second = rows.row(secondId);
            victims.addAll(List.of(firstId, secondId));
            List<String> files = Stream.of(
                            alter(firstId, first.withText(first.op(), first.title(), second.payload())),
                            alter(secondId, second.withText(second.op(), second.title(), first.payload())))
                    .distinct()
                    .toList();
            return new Corruption(
                    Corruption.Kind.SWAPPED_VALUES, rows.shard(firstId), List.of(first.key(), second.key()), files);
        });
    }

    private static Row neverWritten(Row row) {
        return row.withRevision(row.revision() + Rows.REVISIONS);
    }

    /** Moves the last letter of {@code op} to the start of {@code title}, the column after it. */
    private static Row shiftBoundary(Row row) {
        String op = row.op().toStringUsingUTF8();
        int cut = op.length() - 1;
        return row.withText(
                Binary.fromString(op.substring(0, cut)),
                Binary.fromString(
                        op.substring(cut) + requireNonNull(row.title()).toStringUsingUTF8()),
                row.payload());
    }

    private List<String> duplicate(int shard, Row row, Folder... folders) {
        offend(shard, "duplicate", row);
        return Stream.of(folders).map(folder -> append(folder, shard, row)).toList();
    }

    private String alter(RowId id, Row altered) {
        offend(rows.shard(id), "altered", altered);
        edits.rewriteInArchive(id, altered);
        return archive(id.workspace()).pathOf(id);
    }

    private String remove(Folder folder, RowId id) {
        String path = folder.pathOf(id);
        edits.remove(path, id);
        counts(folder)[rows.shard(id)]--;
        return path;
    }

    /** Any file of the folder may get the row, so that a duplicate is seldom beside its original. */
    private String append(Folder folder, int shard, Row row) {
        String path = folder.path(Mix.below(random.nextLong(), folder.fileCount()));
        edits.append(path, row);
        counts(folder)[shard]++;
        return path;
    }

    private long[] counts(Folder folder) {
        return folder instanceof ShardFolder ? sourceRows : archiveRows;
    }

    private WorkspaceFolder archive(int workspace) {
        return new WorkspaceFolder(rows, options.layout(), workspace);
    }

    private void offend(int shard, String kind, Row row) {
        offenders.put(shard, new Expected.Key(kind, row.key()));
    }

    private Expected.Shard answer(int shard) {
        long source = sourceRows[shard];
        long archive = archiveRows[shard];
        if (options.damage().everyRow() && source > 0) {
            Map<String, Long> totals = Map.of("altered", source);
            return new Expected.Shard(shard, "MISMATCH", source, archive, source > JobYaml.OFFENDER_CAP, null, totals);
        }
        List<Expected.Key> keys = List.copyOf(offenders.get(shard));
        if (keys.isEmpty()) {
            return new Expected.Shard(shard, "VERIFIED", source, archive, null, null, null);
        }
        Map<String, Long> totals = keys.stream().collect(groupingBy(Expected.Key::kind, counting()));
        return new Expected.Shard(shard, "MISMATCH", source, archive, keys.size() > JobYaml.OFFENDER_CAP, keys, totals);
    }
}
