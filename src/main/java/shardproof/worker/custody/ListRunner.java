package shardproof.worker.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.SelectedText;
import shardproof.job.Selector;
import shardproof.job.ShardRule;
import shardproof.row.ColumnType;
import shardproof.scan.Eraser;
import shardproof.scan.RowList;
import shardproof.task.ErasedList;
import shardproof.task.ErasureTask;
import shardproof.task.ListIndex;
import shardproof.task.ListedPieces;
import shardproof.task.ProofTask;
import shardproof.task.Result;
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
        Selector selector = task.selection()
                .read(context::scratchOf)
                .orElseThrow(() -> new LostObjectException(
                        List.of(String.valueOf(task.selection().sha256()))));
        if (!selector.appliesTo(job)) {
            return new ListedPieces(List.of());
        }
        Selector shape = selector.identifying(job);
        List<String> key = shape.selection().columns().subList(0, job.key().size());
        String tenant = key.get(job.key().indexOf(job.shardColumn()));
        List<Eraser.Rule> rules = List.of(
                new Eraser.Rule(shape, new RowList(Base64.getDecoder().decode(task.key()), tenant)),
                new Eraser.Rule(selector, null));
        List<ListIndex.Piece> pieces = list(dataFiles(task.scans()), task.reading(), rules, (_, _) -> true);
        return new ListedPieces(
                List.of(new ListIndex.Section(shape, key, tenant, ErasedList.placingOf(job), pieces, List.of())));
    }

    ListedPieces run(ErasureTask.ListAccepted task) throws IOException {
        Set<Integer> shards = Set.copyOf(task.shards());
        ColumnType type = context.job.typeOf(context.job.shardColumn());
        Set<ByteBuffer> tenants = task.tenants().stream()
                .map(text -> ByteBuffer.wrap(SelectedText.parse(type, text)))
                .collect(Collectors.toSet());
        List<ListIndex.Section> found = new ArrayList<>();
        try (var list = new ErasureRules(context, context.job)) {
            list.add(List.of(task.list()));
            List<Target> files = dataFiles(task.scans()).stream()
                    .filter(file -> list.mayPick(file, 0))
                    .toList();
            list.load(files);
            for (var section : list.sections.entrySet()) {
                List<ListIndex.Piece> accepted = list(
                        files,
                        task.reading(),
                        List.of(list.rules.get(section.getKey())),
                        (row, shard) -> row.changes() && (shards.contains(shard) || tenants.contains(row.tenant())));
                if (!accepted.isEmpty()) {
                    found.add(section.getValue().with(List.of(), accepted));
                }
            }
        }
        return new ListedPieces(found);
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

    /** Stores the {@code wanted} rows that the last rule picks, as the first rule's list hashes them. */
    private List<ListIndex.Piece> list(
            List<Target> files,
            ProofTask.Reading reading,
            List<Eraser.Rule> rules,
            BiPredicate<Eraser.Listed, Integer> wanted)
            throws IOException {
        var writer = new PieceWriter(stores.evidence(), context.budgetBytes);
        ShardRule rule = context.rule();
        int last = rules.size() - 1;
        try (var scanner = new ReadingScanner(context, context.job, reading);
                var eraser = new Eraser(rules, List.of(), scanner.options(FileRole.ARCHIVE), context.job)) {
            List<Target> admitted = files.stream()
                    .filter(file -> eraser.admits(scanner.roleFor(eraser.columns(), roleOf(file)), last))
                    .toList();
            new SecondRead(context, stores, reader).readInBlocks(admitted, (file, open, role) -> {
                try {
                    eraser.list(
                            open.apply(scanner.roleFor(eraser.columns(), role)),
                            scanner.options(FileRole.ARCHIVE),
                            last,
                            0,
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
