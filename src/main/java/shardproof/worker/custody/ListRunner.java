package shardproof.worker.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.format.ReadOptions;
import shardproof.input.RowSource;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.RangeBounds;
import shardproof.job.SelectedText;
import shardproof.job.Selector;
import shardproof.job.ShardRule;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.scan.Eraser;
import shardproof.scan.RowList;
import shardproof.task.ErasedList;
import shardproof.task.ErasureTask;
import shardproof.task.ListIndex;
import shardproof.task.ListedPieces;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.StoredSelector;
import shardproof.task.Task;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;
import shardproof.workstore.LostObjectException;

/** Runs the tasks that write the lists of erased rows. */
record ListRunner(TaskContext context, TaskStores stores, InputReader reader) {
    ListedPieces run(ErasureTask.ListSelected task) throws IOException {
        Job job = context.job;
        Selector selector = read(task.selection());
        if (!selector.appliesTo(job)) {
            return new ListedPieces(List.of());
        }
        Selector shape = selector.identifying(job, task.ranges());
        List<String> key = shape.selection().columns().subList(0, job.key().size());
        var form = new RowList.Form(
                key.get(job.key().indexOf(job.shardColumn())), shape.bounds(), job.keysRepeat(), job.keysRepeat());
        List<Eraser.Rule> rules = List.of(
                new Eraser.Rule(shape, new RowList(Base64.getDecoder().decode(task.key()), form)),
                new Eraser.Rule(selector, null));
        List<ListIndex.Piece> pieces =
                list(dataFiles(task.scans()), task.reading(), rules, List.of(), Eraser::listSelected, (_, _) -> true);
        return new ListedPieces(List.of(new ListIndex.Section(
                shape,
                key,
                form.tenant(),
                ErasedList.placingOf(job),
                pieces,
                List.of(),
                form.bounds(),
                form.wholeRows())));
    }

    ListedPieces run(ErasureTask.ListUnselected task) throws IOException {
        var selection = new Eraser.Rule(read(task.selection()), null);
        return accept(
                task.list(),
                task.scans(),
                (rule, files) -> list(
                        files,
                        task.reading(),
                        List.of(rule, selection),
                        List.of(),
                        Eraser::listUnselected,
                        (_, _) -> true));
    }

    ListedPieces run(ErasureTask.ListAccepted task) throws IOException {
        Set<Integer> shards = Set.copyOf(task.shards());
        ColumnType type = context.job.typeOf(context.job.shardColumn());
        Set<ByteBuffer> tenants = task.tenants().stream()
                .map(text -> ByteBuffer.wrap(SelectedText.parse(type, text)))
                .collect(Collectors.toSet());
        RangeBounds own = context.job.rangeBounds();
        RangeBounds range = own == null ? null : new RangeBounds(0, own.from(), own.before());
        return accept(
                task.list(),
                task.scans(),
                (rule, files) -> list(
                        files,
                        task.reading(),
                        List.of(rule),
                        own == null ? List.of() : List.of(context.job.columns().get(own.column())),
                        (eraser, source, options, sink) -> eraser.listReturned(source, options, range, sink),
                        (row, shard) -> shards.contains(shard) || tenants.contains(row.tenant())));
    }

    /** Accepted entries go to each earlier section of their shape, and never to a later one. */
    Result.Named run(ErasureTask.StoreList task) throws IOException {
        List<ListIndex.Section> sections = new ArrayList<>();
        for (String name : task.indexes()) {
            sections.addAll(ListIndex.parse(stores.evidence().get(name)).sections());
        }
        for (ListIndex.Section further : task.further()) {
            if (!further.accepted().isEmpty()) {
                sections.replaceAll(each -> each.withoutPieces().equals(further.withoutPieces())
                        ? each.with(
                                each.pieces(),
                                Stream.concat(each.accepted().stream(), further.accepted().stream())
                                        .distinct()
                                        .toList())
                        : each);
            } else if (!further.pieces().isEmpty()) {
                sections.add(further);
            }
        }
        return new Result.Named(List.of(stores.evidence().put(Json.bytes(ListIndex.of(sections)))));
    }

    /** The scanned files that may hold rows. */
    List<Target> dataFiles(List<Task.Stored> scans) throws IOException {
        return Target.all(context, stores, scans, null).stream()
                .filter(target -> target.scanned().entry().sha256() != null
                        && context.inputOf(target.split()).roleOf(target.split()) instanceof FileRole.Data)
                .toList();
    }

    FileRole.Data roleOf(Target dataFile) {
        return (FileRole.Data) context.inputOf(dataFile.split()).roleOf(dataFile.split());
    }

    /** A file without compared rows may follow another schema. */
    static void excuse(FileFault fault, Target file) throws FileFault {
        if (file.scanned().entry().rows() > 0 || !ReadingScanner.isOtherTable(fault)) {
            throw fault;
        }
    }

    private Selector read(StoredSelector selection) throws IOException {
        return selection
                .read(context::scratchOf)
                .orElseThrow(() -> new LostObjectException(List.of(String.valueOf(selection.sha256()))));
    }

    private interface SectionStep {
        List<ListIndex.Piece> accept(Eraser.Rule section, List<Target> files) throws IOException;
    }

    /** Each section of the list for which the step has stored accepted entries, with only those. */
    private ListedPieces accept(StoredSelector stored, List<Task.Stored> scans, SectionStep step) throws IOException {
        List<ListIndex.Section> found = new ArrayList<>();
        try (var list = new ErasureRules(context, context.job)) {
            list.add(List.of(stored));
            List<Target> files = dataFiles(scans).stream()
                    .filter(file -> list.mayPick(file, 0))
                    .toList();
            list.load(files);
            for (var section : list.sections.entrySet()) {
                List<ListIndex.Piece> accepted = step.accept(list.rules.get(section.getKey()), files);
                if (!accepted.isEmpty()) {
                    found.add(section.getValue().with(List.of(), accepted));
                }
            }
        }
        return new ListedPieces(found);
    }

    private interface FileStep {
        void list(Eraser eraser, RowSource source, ReadOptions options, Consumer<Eraser.Listed> sink) throws FileFault;
    }

    /** Stores the entries of the {@code wanted} rows that the step finds. It reads the {@code first} columns before those of the rules. */
    private List<ListIndex.Piece> list(
            List<Target> files,
            ProofTask.Reading reading,
            List<Eraser.Rule> rules,
            List<Column> first,
            FileStep step,
            BiPredicate<Eraser.Listed, Integer> wanted)
            throws IOException {
        var writer = new PieceWriter(stores.evidence(), context.budgetBytes);
        ShardRule rule = context.rule();
        // A list that is being written has no entry yet, and so rules out no file.
        int from = rules.getFirst().closed() ? 0 : 1;
        try (var scanner = new ReadingScanner(context, context.job, reading);
                var eraser = new Eraser(rules, first, scanner.options(FileRole.ARCHIVE), context.job)) {
            List<Target> admitted = files.stream()
                    .filter(file -> eraser.admits(scanner.roleFor(eraser.columns(), roleOf(file)), from))
                    .toList();
            new SecondRead(context, stores, reader).readInBlocks(admitted, (file, open, role) -> {
                try {
                    step.list(
                            eraser,
                            open.apply(scanner.roleFor(eraser.columns(), role)),
                            scanner.options(FileRole.ARCHIVE),
                            row -> {
                                int shard = rule.shardOf(
                                        row.tenant().array(), 0, row.tenant().remaining());
                                if (wanted.test(row, shard)) {
                                    writer.add(row, shard);
                                }
                            });
                } catch (FileFault fault) {
                    excuse(fault, file);
                }
            });
            return writer.finish();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
