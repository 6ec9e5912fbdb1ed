package shardproof.worker.custody;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Sha256;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.Selector;
import shardproof.reconcile.LeftOutRows;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.ListReach;
import shardproof.scan.Eraser;
import shardproof.scan.Extent;
import shardproof.scan.RowList;
import shardproof.task.ErasedList;
import shardproof.task.ListIndex;
import shardproof.task.StoredSelector;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.scan.Target;

/** What some erasures pick in one job's files. An erasure has a rule for its selection, or one for each section of its list. */
final class ErasureRules implements AutoCloseable {
    final List<Eraser.Rule> rules = new ArrayList<>();

    /** The erasure of each rule. */
    final List<String> ids = new ArrayList<>();

    final Set<String> lost = new TreeSet<>();

    /** By their places among the rules. */
    final Map<Integer, ListIndex.Section> sections = new TreeMap<>();

    private final TaskContext context;
    private final Job layout;
    private final String placing;
    private @Nullable EntryTable table;

    ErasureRules(TaskContext context, Job layout) {
        this.context = context;
        this.layout = layout;
        placing = ErasedList.placingOf(layout);
    }

    /** Reads the indexes of lists, but none of their entries. */
    void add(List<StoredSelector> erasures) throws IOException {
        Set<String> own = ownPiecesAmong(erasures);
        for (StoredSelector each : erasures) {

            ErasedList list = each.list();
            if (list != null) {
                add(each, list, own);
                continue;
            }
            Optional<Selector> selector = each.read(context::scratchOf);
            if (selector.isEmpty()) {
                lost.add(each.erasure());
            } else if (selector.get().appliesTo(layout)) {
                rules.add(new Eraser.Rule(selector.get(), null));
                ids.add(each.erasure());
            }
        }
    }

    /** Whether a rule from {@code first} on can pick a row of a scanned file. */
    boolean mayPick(Target file, int first) {
        Set<Integer> shards = shardsOf(List.of(file));
        return IntStream.range(first, rules.size())
                .mapToObj(sections::get)
                .anyMatch(
                        section -> section == null || !piecesOf(section, shards).isEmpty());
    }

    /** Fetches the entries that these files can match, or with null all entries. Until then, no list picks a row. */
    void load(@Nullable List<Target> files) throws IOException {
        Set<Integer> shards = files == null ? null : shardsOf(files);
        Map<Integer, List<ListIndex.Piece>> sets = new TreeMap<>();
        sections.forEach((rule, section) -> {
            sets.put(2 * rule, piecesOf(section, shards));
            sets.put(2 * rule + 1, section.accepted());
        });
        long entries = sets.values().stream()
                .flatMap(List::stream)
                .mapToLong(ListIndex.Piece::entries)
                .sum();
        if (entries == 0 || (files != null && files.isEmpty())) {
            return;
        }
        EntryTable all = new EntryTable(context.buffers, entries);
        table = all;
        for (var set : sets.entrySet()) {
            for (ListIndex.Piece piece : set.getValue()) {
                Optional<byte[]> stored = find(piece.name())
                        .filter(bytes -> bytes.length == (long) piece.entries() * ListIndex.Piece.ENTRY_BYTES);
                if (stored.isEmpty()) {
                    lost.add(ids.get(set.getKey() / 2));
                }
                for (ByteBuffer in = ByteBuffer.wrap(stored.orElse(new byte[0])); in.hasRemaining(); ) {
                    all.add(set.getKey(), new RowList.Entry(in.getLong(), in.getLong()));
                }
            }
        }
        sections.forEach((rule, section) -> requireNonNull(rules.get(rule).list())
                .set(
                        lost.contains(ids.get(rule)) ? _ -> false : entry -> all.has(2 * rule, entry),
                        entry -> all.has(2 * rule + 1, entry),
                        tenantsOf(piecesOf(section, shards))));
    }

    @Override
    public void close() {
        if (table != null) {
            table.close();
        }
    }

    /** The job's own copy of a piece knows which rows it has accepted, even after another job has folded the original. */
    private Set<String> ownPiecesAmong(List<StoredSelector> erasures) throws IOException {
        Set<String> names = new HashSet<>();
        boolean borrows = erasures.stream().anyMatch(each -> each.use() == StoredSelector.Use.BORROWED);
        for (StoredSelector each : erasures) {
            if (borrows && each.use() == StoredSelector.Use.CLOSED) {
                for (String index : requireNonNull(each.list()).indexes()) {
                    find(index).stream()
                            .flatMap(stored -> ListIndex.parse(stored).pieces())
                            .forEach(piece -> names.add(piece.name()));
                }
            }
        }
        return names;
    }

    private void add(StoredSelector stored, ErasedList list, Set<String> ownPieces) throws IOException {
        String erasure = stored.erasure();
        List<ListIndex.Section> all = new ArrayList<>();
        for (String name : list.indexes()) {
            Optional<byte[]> index = find(name);
            if (index.isEmpty()) {
                lost.add(erasure);
                return;
            }
            all.addAll(ListIndex.parse(index.get()).sections());
        }
        if (stored.use() == StoredSelector.Use.BORROWED) {
            all.replaceAll(section -> section.with(
                    section.pieces().stream()
                            .filter(piece -> !ownPieces.contains(piece.name()))
                            .toList(),
                    section.accepted()));
        }
        for (ListIndex.Section section : ofOrigins(all, list.origins())) {
            Selector shape = section.shape();
            if (shape.appliesTo(layout)
                    && shape.findsIn(layout, section.key())
                    && !ListReach.isOfTableBeside(shape, layout.name(), Home.of(layout, null, null))
                    && (stored.use() != StoredSelector.Use.BORROWED || shape.isStoredFor(layout))) {
                var form = new RowList.Form(
                        section.tenant(),
                        section.bounds().stream()
                                .filter(name -> shape.isComparedBy(layout, name))
                                .toList(),
                        section.wholeRows(),
                        section.wholeRows() || layout.keysRepeat());
                var rows = new RowList(Base64.getDecoder().decode(list.key()), form);
                rows.set(_ -> false, _ -> false, tenantsOf(section.pieces()));
                sections.put(rules.size(), section);
                rules.add(new Eraser.Rule(shape, rows, stored.use() != null));
                ids.add(erasure);
            }
        }
    }

    /** An archive that the erasure does not know by its folder has only the rows of the jobs from which it was migrated. */
    private List<ListIndex.Section> ofOrigins(List<ListIndex.Section> all, Set<String> origins) {
        String folder = Locations.topFolder(layout.archivePath());
        boolean known = all.stream()
                .flatMap(section -> section.shape().folders().values().stream())
                .anyMatch(folder::startsWith);
        return known || origins.isEmpty()
                ? all
                : all.stream()
                        .filter(section ->
                                !section.shape().jobsOfOtherArchives().containsAll(origins))
                        .toList();
    }

    /** A bundle brings these names, and could make them up. */
    private Optional<byte[]> find(String name) throws IOException {
        return Sha256.isHex(name) ? context.evidence.find(name) : Optional.empty();
    }

    private List<ListIndex.Piece> piecesOf(ListIndex.Section section, @Nullable Set<Integer> shards) {
        return section.pieces().stream()
                .filter(piece -> shards == null
                        || !section.placing().equals(placing)
                        || !Collections.disjoint(piece.rows().keySet(), shards))
                .toList();
    }

    /** Null if a file may have rows that its scan has not compared, and so has given no shard. */
    private @Nullable Set<Integer> shardsOf(List<Target> files) {
        Set<Integer> shards = new HashSet<>();
        for (Target file : files) {
            LeftOutRows others = file.scanned().record().leftOut();
            Extent all = others.extent();
            if (others.unmappedRows() > 0
                    || (layout.range() != null
                            && (all == null
                                    || all.rows() != file.scanned().entry().rows()))) {
                return null;
            }
            shards.addAll(file.scanned().record().shards());
        }
        return shards;
    }

    private static @Nullable Set<Integer> tenantsOf(List<ListIndex.Piece> pieces) {
        return pieces.stream().anyMatch(piece -> piece.tenants() == null)
                ? null
                : pieces.stream()
                        .flatMap(piece -> requireNonNull(piece.tenants()).stream())
                        .collect(Collectors.toSet());
    }
}
