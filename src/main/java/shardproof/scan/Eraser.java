package shardproof.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.format.RowReader;
import shardproof.format.any.AnyReader;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.Selector;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnVector;
import shardproof.row.Encoder;

/**
 * Shows a file's rows as some erasures would leave them. Each selects from the stored rows, and never from another's
 * redactions. Selectors are known by their places in the list. One thread uses it, for many files.
 */
public final class Eraser implements AutoCloseable {
    private final List<Column> columns;
    private final int hashedColumns;
    private final List<Rule> rules;
    private final List<RowSelector> selectors = new ArrayList<>();
    private final Set<Integer> takingResults = new TreeSet<>();
    private final Set<String> optional;
    private final RowReader reader;
    private SideSettings side;

    /**
     * What the erasures make of a row.
     *
     * @param changing those of the {@code selecting} ones that have not been carried out on it, and as whose result it counts
     * @param unfinished the same with those whose listed values it has beside a third one
     */
    public record Fate(Set<Integer> selecting, Set<Integer> changing, Set<Integer> unfinished) {}

    /**
     * With a list, the selector only names the columns from which its entries were hashed. Rules come in the order of their erasures.
     *
     * @param closed whether it looks for rows that are back, and so frees none
     */
    public record Rule(Selector selector, @Nullable RowList list, boolean closed) {
        public Rule(Selector selector, @Nullable RowList list) {
            this(selector, list, false);
        }

        private Set<String> columns() {
            return Sets.union(
                    ImmutableSet.copyOf(selector.selection().named()),
                    ImmutableSet.copyOf(list == null ? List.of() : list.form().bounds()));
        }
    }

    /** A row that is about to be listed, with its tenant's encoding and {@link RowList#markOf mark}. */
    public record Listed(List<RowList.Entry> entries, ByteBuffer tenant, int mark, boolean changes) {}

    /**
     * For files that are read with these options.
     *
     * @param hashed the columns of a scanner that will read {@link #rows}
     * @param layout the job that gives the files their roles. Its columns may lie in the paths.
     */
    public Eraser(List<Rule> given, List<Column> hashed, ReadOptions options, Job layout) {
        rules = given.stream()
                .map(each -> new Rule(each.selector.in(layout), each.list, each.closed))
                .toList();
        columns = new ArrayList<>(hashed);
        hashedColumns = hashed.size();
        side = options.side().forColumns(Column.names(hashed));
        optional = new HashSet<>(options.optional());
        List<Map<String, Integer>> indexes = rules.stream()
                .<Map<String, Integer>>map(
                        each -> Maps.toMap(each.columns(), name -> bind(each.selector, name, layout)))
                .toList();
        for (int index = 0; index < rules.size(); index++) {
            Rule rule = rules.get(index);
            selectors.add(new RowSelector(rule.selector, rule.list, indexes.get(index), columns, side));
        }
        reader = new AnyReader(columns);
    }

    /** The hashed columns, and then those that only the selectors need. */
    public List<Column> columns() {
        return columns;
    }

    /** Whether a file with this role can hold a row that one of the selectors from {@code first} on selects. */
    public boolean admits(FileRole.Data role, int first) {
        return selectors.subList(first, selectors.size()).stream()
                .anyMatch(selector -> IntStream.range(0, columns.size()).allMatch(column -> {
                    byte[] value = role.pathValues().get(columns.get(column).name());
                    return value == null || selector.admits(column, value);
                }));
    }

    /** Counts by their fates the rows that one of the selectors from {@code first} on selects. */
    public Multiset<Fate> count(RowSource source, ReadOptions options, int first) throws FileFault {
        Multiset<Fate> fates = LinkedHashMultiset.create();
        var choice = new Choice(
                null,
                selectors.subList(first, selectors.size()),
                fate -> fate.selecting.stream().anyMatch(index -> index >= first));
        source.read(reader, widened(options), RowReader.RowGroups.ALL, choice, batch -> {
            for (int row = 0; row < batch.size(); row++) {
                fates.add(requireNonNull(fateOf(batch, row)));
            }
            noteResults(batch, first);
        });
        return fates;
    }

    /** The lists that would take a counted row once a selection has redacted it. */
    public Set<Integer> takingResults() {
        return takingResults;
    }

    /** Whether a selector redacts one of these columns, given by their places. */
    public boolean redactsAny(int selector, Set<Integer> some) {
        return !Collections.disjoint(selectors.get(selector).redactions().keySet(), some);
    }

    public boolean deletes(int selector) {
        return selectors.get(selector).redactions().isEmpty();
    }

    /** Hands over the rows that the second selector selects, as the list of the first hashes them. */
    public void listSelected(RowSource source, ReadOptions options, Consumer<Listed> sink) throws FileFault {
        ListedRows list = selectors.getFirst().list();
        forEach(
                source,
                options,
                1,
                (batch, row) -> sink.accept(list.listed(
                        batch, row, list.entriesOf(batch, row), selectors.get(1).changes(batch, row))));
    }

    /** Hands over the rows that the first selector's list knows although the second does not select them, with what tells them apart. */
    public void listUnselected(RowSource source, ReadOptions options, Consumer<Listed> sink) throws FileFault {
        ListedRows list = selectors.getFirst().list();
        forEach(source, options, 0, (batch, row) -> {
            List<RowList.Entry> entries = list.differencesOf(batch, row);
            if (!entries.isEmpty() && !selectors.get(1).selects(batch, row)) {
                sink.accept(list.listed(batch, row, entries, true));
            }
        });
    }

    /** Hands over the first selector's rows within a range, with the entries that take them off its list. */
    public void listReturned(RowSource source, ReadOptions options, @Nullable RangeBounds range, Consumer<Listed> sink)
            throws FileFault {
        ListedRows list = selectors.getFirst().list();
        var encoder = new Encoder();
        forEach(source, options, 0, (batch, row) -> {
            if (range == null
                    || range.contains(
                            RowSelector.encode(encoder, batch, row, range.column())
                                    .array(),
                            0)) {
                sink.accept(list.listed(batch, row, list.acceptanceOf(batch, row), true));
            }
        });
    }

    /** The rows of one fate, with the redactions of the {@code applied} selectors. A read without a choice gets the stored rows. */
    public RowSource rows(RowSource source, Fate fate, Set<Integer> applied) {
        Map<Integer, byte[]> redactions = new HashMap<>();
        applied.forEach(index -> redactions.putAll(selectors.get(index).redactions()));
        List<RowSelector> needed = List.of(selectors.get(Collections.max(fate.selecting)));
        return (probe, options, groups, choice, sink) -> choice == null
                ? source.read(probe, options, groups, null, sink)
                : source.read(
                        reader,
                        widened(options),
                        groups,
                        new Choice(choice, needed, fate::equals),
                        batch -> sink.accept(new Redacted(batch, redactions, new HashMap<>())));
    }

    @Override
    public void close() {
        reader.close();
    }

    private interface RowStep {
        void take(RowReader.Batch batch, int row) throws FileFault;
    }

    private void forEach(RowSource source, ReadOptions options, int selector, RowStep step) throws FileFault {
        var choice = new Choice(null, List.of(selectors.get(selector)), fate -> fate.selecting.contains(selector));
        source.read(reader, widened(options), RowReader.RowGroups.ALL, choice, batch -> {
            for (int row = 0; row < batch.size(); row++) {
                step.take(batch, row);
            }
        });
    }

    /** Holds what the selections from {@code first} on will make of some rows against the lists before them. */
    private void noteResults(RowReader.Batch batch, int first) throws FileFault {
        for (int added = first; first > 0 && added < rules.size(); added++) {
            RowSelector redaction = selectors.get(added);
            if (rules.get(added).list != null || deletes(added)) {
                continue;
            }
            var results = new Redacted(batch, redaction.redactions(), new HashMap<>());
            for (int row = 0; row < batch.size(); row++) {
                for (int open = redaction.selects(batch, row) ? 0 : first; open < first; open++) {
                    if (selectors.get(open).selects(results, row)
                            && selectors.get(open).changes(results, row)) {
                        takingResults.add(open);
                    }
                }
            }
        }
    }

    /** Finds a selector's column among those that are read, or adds it. */
    private int bind(Selector selector, String own, Job layout) {
        int known = Iterables.indexOf(columns, column -> selector.isReadAs(own, side, column));
        if (known >= 0) {
            return known;
        }
        String name = layout.columns().stream()
                .filter(column -> selector.isReadAs(own, layout.archiveSettings(), column))
                .map(Column::name)
                .filter(each -> !Column.names(columns).contains(each))
                .findFirst()
                .orElse(own + " (" + columns.size() + ")");
        SideSettings added = selector.settings().renamed(Map.of(own, name));
        side = side.plusColumns(added);
        if (selector.optional().contains(own)) {
            optional.add(name);
        }
        columns.add(selector.column(own).named(name));
        return columns.size() - 1;
    }

    private ReadOptions widened(ReadOptions options) {
        return options.withColumns(SideSettings.NONE.withColumns(side.names(), side.units(), side.nulls()), optional)
                .ignoringOthers();
    }

    /** Null for a row that none selects. */
    private @Nullable Fate fateOf(RowReader.Batch batch, int row) throws FileFault {
        Fate fate = null;
        for (int index = 0; index < selectors.size(); index++) {
            RowSelector selector = selectors.get(index);
            boolean closed = rules.get(index).closed;
            if (closed ? isBack(index, batch, row) : selector.selects(batch, row)) {
                fate = fate != null ? fate : new Fate(new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
                fate.selecting.add(index);
                if (closed || selector.changes(batch, row)) {
                    fate.changing.add(index);
                }
                if (fate.changing.contains(index) || selector.holdsUp(batch, row)) {
                    fate.unfinished.add(index);
                }
            }
        }
        return fate;
    }

    private boolean isBack(int closed, RowReader.Batch batch, int row) throws FileFault {
        ListedRows list = selectors.get(closed).list();
        return list.knows(batch, row) && list.remains(batch, row, column -> isWrittenSince(closed, batch, row, column));
    }

    private boolean isWrittenSince(int closed, RowReader.Batch batch, int row, int column) throws FileFault {
        for (int index = closed + 1; index < rules.size(); index++) {
            RowSelector later = selectors.get(index);
            if (rules.get(index).list != null && later.isRedacted(batch, row, column) && later.selects(batch, row)) {
                return true;
            }
        }
        return false;
    }

    /** Narrows a scanner's choice, or all rows, to those of some fates. */
    private final class Choice implements RowReader.RowChoice {
        private final RowReader.@Nullable RowChoice within;
        private final List<RowSelector> needed;
        private final Predicate<Fate> wanted;

        /** Each wanted row is selected by one of the {@code needed} selectors. */
        Choice(RowReader.@Nullable RowChoice within, List<RowSelector> needed, Predicate<Fate> wanted) {
            this.within = within;
            this.needed = needed;
            this.wanted = wanted;
        }

        @Override
        public boolean needs(int column) {
            return (within != null && column < hashedColumns && within.needs(column))
                    || selectors.stream()
                            .anyMatch(each ->
                                    each.selectsBy(column) || each.redactions().containsKey(column));
        }

        @Override
        public boolean admits(RowReader.Statistics group) {
            return needed.stream()
                    .anyMatch(selector -> IntStream.range(0, columns.size())
                            .filter(selector::selectsBy)
                            .allMatch(column -> group.admit(
                                    column, (least, greatest) -> selector.admits(column, least, greatest))));
        }

        @Override
        public int choose(RowReader.Batch batch, int[] rows) throws FileFault {
            int offered = within == null ? batch.size() : within.choose(batch, rows);
            int count = 0;
            for (int index = 0; index < offered; index++) {
                int row = within == null ? index : rows[index];
                Fate fate = fateOf(batch, row);
                if (fate != null && wanted.test(fate)) {
                    rows[count++] = row;
                }
            }
            return count;
        }
    }

    /** A batch in which some columns hold one value. */
    private record Redacted(RowReader.Batch stored, Map<Integer, byte[]> redactions, Map<Integer, ColumnVector> made)
            implements RowReader.Batch {
        @Override
        public int size() {
            return stored.size();
        }

        @Override
        public int rowGroup() {
            return stored.rowGroup();
        }

        @Override
        public ColumnVector column(int index) throws FileFault {
            ColumnVector values = stored.column(index);
            byte[] constant = redactions.get(index);
            return constant == null
                    ? values
                    : made.computeIfAbsent(index, _ -> {
                        var repeated = new ColumnVector(values.type(), RowReader.BATCH_ROWS);
                        repeated.repeat(constant, size());
                        return repeated;
                    });
        }

        @Override
        public boolean isStored(int index) {
            return stored.isStored(index);
        }
    }
}
