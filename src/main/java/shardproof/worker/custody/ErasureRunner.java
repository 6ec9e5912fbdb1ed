package shardproof.worker.custody;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.FileFault;
import shardproof.job.FileRole;
import shardproof.job.SelectedText;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.reconcile.DamagedTenant;
import shardproof.reconcile.Tally;
import shardproof.reconcile.TenantPieces;
import shardproof.row.ColumnType;
import shardproof.row.Values;
import shardproof.scan.RowBatch;
import shardproof.store.StoredFile;
import shardproof.task.ClosestTally;
import shardproof.task.ErasureTask;
import shardproof.task.ProofTask;
import shardproof.task.Result;
import shardproof.task.SelectedSums;
import shardproof.task.TenantSums;
import shardproof.worker.compare.Reconciliations;
import shardproof.worker.listing.Lister;
import shardproof.worker.manifest.ArchiveListing;
import shardproof.worker.manifest.Manifests;
import shardproof.worker.read.InputReader;
import shardproof.worker.runtime.TaskContext;
import shardproof.worker.runtime.TaskStores;
import shardproof.worker.scan.SecondRead;
import shardproof.worker.scan.Target;
import shardproof.worker.scan.TenantDigests;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** Runs each kind of {@link ErasureTask}. */
record ErasureRunner(TaskContext context, TaskStores stores, InputReader reader) {
    /** An audit names so many of a shard's damaged tenants. */
    private static final int MOST_NAMED = 10_000;

    Result run(ErasureTask<?> any) throws IOException {
        return switch (any) {
            case ErasureTask.SumSelected task -> sum(task);
            case ErasureTask.ListSelected task -> new ListRunner(context, stores, reader).run(task);
            case ErasureTask.ListAccepted task -> new ListRunner(context, stores, reader).run(task);
            case ErasureTask.ListUnselected task -> new ListRunner(context, stores, reader).run(task);
            case ErasureTask.StoreList task -> new ListRunner(context, stores, reader).run(task);
            case ErasureTask.SumTenants task -> sum(task);
            case ErasureTask.MergeTenants task -> merge(task.parts());
            case ErasureTask.StoreTally task -> {
                Tally tally = tally(task.addends());
                yield new Result.Named(
                        tally != null && tally.total().equals(task.rows())
                                ? List.of(store(tally, task.addends()))
                                : List.of());
            }
            case ErasureTask.CompareTallies task -> compare(task);
            case ErasureTask.FitTallies task -> fit(task);
            case ErasureTask.InferTally task -> infer(task);
        };
    }

    private SelectedSums sum(ErasureTask.SumSelected task) throws IOException {
        try (var rows = new SelectedRows(context, context.job, task.pick(), task.added())) {
            var files = new ListRunner(context, stores, reader);
            List<Target> targets = files.dataFiles(task.scans()).stream()
                    .filter(file -> rows.admits(file, files.roleOf(file)))
                    .toList();
            rows.load(targets);
            Predicate<StoredFile> picked = new ProofRunner(context, stores, reader)
                    .picked(
                            task.pick(),
                            task.pick().reading().table().shards(),
                            Lists.transform(targets, Target::file));
            ProofTask.Reading reading = task.pick().reading();
            List<Target> bound = reading.ownSettings()
                    ? Lister.refusing(() -> new ArchiveListing(context, context.job, reading.table()).bind(targets))
                    : targets;
            KeyShares.forEach(task.pick().keys(), context, stores, keys -> {
                new SecondRead(context, stores, reader).readInBlocks(bound, (target, open, role) -> {
                    try {
                        rows.add(open, role, picked.test(target.file()) ? keys : null);
                    } catch (FileFault fault) {
                        ListRunner.excuse(fault, target);
                    }
                });
                rows.stopCounting();
            });
            return rows.result(stores.scratch());
        }
    }

    private TenantSums sum(ErasureTask.SumTenants task) throws IOException {
        Set<Integer> shards = Set.copyOf(task.shards());
        List<Target> candidates = Target.all(context, stores, task.scans(), null).stream()
                .filter(target ->
                        !Collections.disjoint(shards, target.scanned().record().shards()))
                .toList();
        Predicate<StoredFile> picked = new ProofRunner(context, stores, reader)
                .picked(task.pick(), task.shards(), Lists.transform(candidates, Target::file));
        List<Target> targets =
                candidates.stream().filter(target -> picked.test(target.file())).toList();
        var tenants = new TenantDigests(context.job);
        try (var scanner = new ReadingScanner(context, context.job, task.pick().reading())) {
            KeyShares.forEach(
                    task.pick().keys(),
                    context,
                    stores,
                    keys -> new SecondRead(context, stores, reader)
                            .read(
                                    targets,
                                    (target, open, role) -> scanner.scan(
                                            open.apply(role),
                                            role,
                                            (cell, key) ->
                                                    shards.contains(cell / RowBatch.BUCKETS) && keys.wants(cell, key),
                                            batch -> tenants.add(
                                                    batch,
                                                    false,
                                                    task.byFile()
                                                            ? TenantPieces.markOf(target.file()
                                                                    .path())
                                                            : new byte[0]))));
        }
        return tenants.store(stores.scratch());
    }

    private TenantSums merge(List<Ref> parts) throws IOException {
        Scratch scratch = stores.scratch();
        SortedMap<Integer, Tally> byShard = new TreeMap<>();
        scratch.readAhead()
                .forEach(
                        parts,
                        Ref::bytes,
                        part -> scratch.load(part).read(0, Integer.MAX_VALUE),
                        (_, blocks) -> blocks.forEach(block -> byShard.computeIfAbsent(block.id(), _ -> new Tally())
                                .add(block.content(), false)));
        return TenantDigests.store(byShard, Set.of(), scratch);
    }

    private ClosestTally compare(ErasureTask.CompareTallies task) throws IOException {
        var now = new Tally();
        for (ErasureTask.Addends shard : task.archive()) {
            Tally part = tally(shard);
            if (part == null || now.tenants() + part.tenants() > TenantDigests.mostTenants(context.job)) {
                return ClosestTally.NONE;
            }
            now.add(ByteBuffer.wrap(part.bytes()), false);
        }
        ColumnType type = context.job.typeOf(context.job.shardColumn());
        String closest = null;
        int fewest = Integer.MAX_VALUE;
        for (String name : task.tallies()) {
            Optional<byte[]> stored = stores.evidence().find(name);
            if (stored.isPresent()) {
                int differing = accepting(stored.get(), task, type, now)
                        .differingFrom(now)
                        .size();
                closest = differing <= fewest ? name : closest;
                fewest = Math.min(differing, fewest);
            }
        }
        if (closest == null) {
            return ClosestTally.NONE;
        }
        Tally owed = accepting(stores.evidence().get(closest), task, type, now);
        if (!task.accepted().isEmpty()) {
            return new ClosestTally(
                    closest, null, owed.total(), store(owed, task.archive().getFirst()));
        }
        List<DamagedTenant> damaged = owed.differingFrom(now).stream()
                .limit(MOST_NAMED)
                .map(tenant -> new DamagedTenant(
                        Values.text(type, tenant),
                        owed.of(tenant).count(),
                        now.of(tenant).count()))
                .toList();
        return new ClosestTally(
                closest, damaged.isEmpty() ? null : stores.evidence().put(Json.bytes(damaged)), owed.total(), null);
    }

    private Result.Named fit(ErasureTask.FitTallies task) throws IOException {
        Tally rest = tally(task.rest());
        Tally later = tally(task.later());
        List<String> fitting = new ArrayList<>();
        for (String name : task.tallies()) {
            Tally owed = stores.evidence()
                    .find(name)
                    .map(stored -> Tally.open(stored, keyOf(task.rest())))
                    .orElse(null);
            if (rest != null && later != null && owed != null && new TenantPieces(later).makeUp(owed, rest)) {
                fitting.add(name);
            }
        }
        return new Result.Named(fitting);
    }

    private Result.Named infer(ErasureTask.InferTally task) throws IOException {
        String column = context.job.shardColumn();
        List<ByteBuffer> accepted = Lists.transform(
                task.accepted(), text -> ByteBuffer.wrap(SelectedText.parse(context.job.typeOf(column), text)));
        Set<ByteBuffer> named = Set.copyOf(accepted);
        Predicate<FileEntry> mayHaveOthers = entry -> ProofRunner.holdsRows(
                        entry, List.of(task.kept().shard()))
                && !(context.layout.classify(entry.file()) instanceof FileRole.Data role
                        && role.namedValues(column).map(ByteBuffer::wrap).anyMatch(named::contains));
        Tally tally = tally(task.kept());
        if (tally == null
                || !areUnchanged(
                        new Manifests(context, stores.scratch()).pagesOf(task.node(), true),
                        task.now(),
                        mayHaveOthers)) {
            return new Result.Named(List.of());
        }
        tally.add(accepted.getFirst().array(), task.rows().minus(tally.total()));
        return new Result.Named(List.of(store(tally, task.kept())));
    }

    /** Whether each chosen file of the {@code earlier} pages is still at its path, with the same bytes. */
    private boolean areUnchanged(List<Page> earlier, List<Page> now, Predicate<FileEntry> chosen) throws IOException {
        for (Page page : earlier) {
            Set<List<?>> missing = contentsOf(page, chosen);
            for (Page other : now) {
                if (!missing.isEmpty() && other.span().mayOverlap(page.span())) {
                    missing.removeAll(contentsOf(other, chosen));
                }
            }
            if (!missing.isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private Set<List<?>> contentsOf(Page page, Predicate<FileEntry> chosen) throws IOException {
        return FileEntry.parsePage(stores.evidence().get(page.sha256())).stream()
                .filter(chosen)
                .<List<?>>map(entry -> Arrays.asList(entry.path(), entry.sha256()))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static Tally accepting(byte[] stored, ErasureTask.CompareTallies task, ColumnType type, Tally now) {
        Tally tally = Tally.open(stored, keyOf(task.archive().getFirst()));
        for (String text : task.accepted()) {
            byte[] tenant = SelectedText.parse(type, text);
            tally.add(tenant, now.of(tenant).minus(tally.of(tenant)));
        }
        return tally;
    }

    /** Null if it has too many tenants, or its base is lost. */
    private @Nullable Tally tally(ErasureTask.Addends addends) throws IOException {
        Tally tally = addends.base() == null
                ? new Reconciliations(context, stores.scratch(), stores.evidence())
                        .tallyOf(addends.shard(), addends.summaries())
                        .orElse(null)
                : stores.evidence()
                        .find(addends.base())
                        .map(stored -> Tally.open(stored, keyOf(addends)))
                        .orElse(null);
        return tally != null && add(tally, addends, false) && add(tally, addends, true) ? tally : null;
    }

    private boolean add(Tally tally, ErasureTask.Addends addends, boolean subtract) throws IOException {
        int shard = addends.shard();
        List<Ref> parts = subtract ? addends.minus() : addends.plus();
        Scratch scratch = stores.scratch();
        scratch.readAhead()
                .forEach(parts, Ref::indexBytes, part -> scratch.open(part).read(shard, shard), (_, blocks) -> {
                    if (tally.tenants() <= TenantDigests.mostTenants(context.job)) {
                        blocks.forEach(block -> tally.add(
                                subtract ? SelectedRows.opened(block, keyOf(addends)) : block.content(), subtract));
                    }
                });
        return tally.tenants() <= TenantDigests.mostTenants(context.job);
    }

    private String store(Tally tally, ErasureTask.Addends addends) throws IOException {
        return stores.evidence().put(tally.seal(keyOf(addends)));
    }

    private static byte[] keyOf(ErasureTask.Addends addends) {
        return Base64.getDecoder().decode(addends.hashKey());
    }
}
