package shardproof.worker.compare;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import shardproof.job.Job;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Page;
import shardproof.manifest.Pages;
import shardproof.manifest.Span;
import shardproof.reconcile.Comparer;
import shardproof.reconcile.Comparison;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Join;
import shardproof.reconcile.KeyLocator;
import shardproof.reconcile.KeyTable;
import shardproof.reconcile.Leads;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.SecondTables;
import shardproof.reconcile.Summary;
import shardproof.reconcile.Tally;
import shardproof.reconcile.Uniqueness;
import shardproof.row.Values;
import shardproof.task.CompareResult;
import shardproof.task.CompareTask;
import shardproof.task.ManifestResult;
import shardproof.task.ManifestTask;
import shardproof.worker.runtime.SpillDirectory;
import shardproof.worker.runtime.TaskContext;
import shardproof.workstore.Block;
import shardproof.workstore.Draft;
import shardproof.workstore.EvidenceStore;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The tasks that work on what scans have left in scratch. */
public record Reconciliations(TaskContext context, Scratch scratch, EvidenceStore evidence) {
    CompareResult.Checked checkUnique(CompareTask.CheckUnique task) throws IOException {
        scratch.unpack(task.packs(), Set.copyOf(task.subject().runs()), context.budgetBytes / 4);
        try (SpillDirectory own = context.newOwnDisk()) {
            Uniqueness.Finding found =
                    Uniqueness.check(scratch, task.subject(), task.cap(), context.budgetBytes, own.folder);
            return new CompareResult.Checked(found.withFactors(context.factorsChecksum()));
        }
    }

    CompareResult.Collected locate(CompareTask.LocateKeys task) throws IOException {
        List<Long> keys = Leads.read(scratch, task.leads()).getFirst().keys();
        return new CompareResult.Collected(
                KeyLocator.locate(scratch, task.locators(), task.runs(), keys).store(scratch));
    }

    CompareResult.Regrouped regroup(CompareTask.Regroup task) throws IOException {
        scratch.unpack(task.packs(), Set.copyOf(task.runs()), context.budgetBytes / 8);
        try (Draft draft = context.newDraft(scratch)) {
            return new CompareResult.Regrouped(Uniqueness.regroup(
                    scratch, task.runs(), task.firstRun(), task.slice(), task.parts(), context.budgetBytes, draft));
        }
    }

    CompareResult.Merged merge(CompareTask.Merge task) throws IOException {
        return task.ofSource() ? mergeSource(task.summaries(), task.fromShard()) : mergeInPasses(task);
    }

    /** A source's one shard lies at the start of each summary, so that one request fetches it with the index. */
    private CompareResult.Merged mergeSource(List<Ref> summaries, int shard) throws IOException {
        Summary sum = context.newSummary();
        scratch.readAhead()
                .within(context.budgetBytes / 2)
                .forEach(
                        summaries,
                        ref -> Math.min(ref.bytes(), Summary.LIKELY_HEAD_BYTES),
                        ref -> scratch.open(ref, Summary.LIKELY_HEAD_BYTES).read(shard, shard),
                        (_, blocks) -> blocks.forEach(sum::add));
        List<Block> blocks = new ArrayList<>();
        sum.write(Long.MAX_VALUE, blocks::add);
        return new CompareResult.Merged(scratch.put(blocks), sum.rows());
    }

    private CompareResult.Merged mergeInPasses(CompareTask.Merge task) throws IOException {
        List<Scratch.Index> summaries = scratch.open(task.summaries());
        int to = Math.min(task.toShard(), context.job.shardCount());
        Map<Integer, Digest> files = new TreeMap<>();
        long rows = 0;
        try (Draft draft = context.newDraft(scratch)) {
            for (int first = task.fromShard(); first < to; ) {
                int end = endOfPass(summaries, first, to);
                Summary sum = sum(summaries, first, end - 1);
                sum.write(Long.MAX_VALUE, draft::add);
                files.putAll(sum.fileDigests());
                rows += sum.rows();
                first = end;
            }
            return new CompareResult.Merged(draft.store(), rows, files);
        }
    }

    /** The shard after the last one whose sum fits the budget beside those from {@code first} on. */
    private int endOfPass(List<Scratch.Index> summaries, int first, int to) {
        long room = context.budgetBytes / 2;
        for (int shard = first; shard < to; shard++) {
            int each = shard;
            room -= Summary.sumBytes(summaries.stream()
                    .mapToLong(index -> index.bytes(each, each))
                    .sum());
            if (room < 0 && shard > first) {
                return shard;
            }
        }
        return to;
    }

    CompareResult.Compared compare(CompareTask.Compare task) throws IOException {
        List<Long> repeated = Uniqueness.readRepeated(scratch, task.repeated());
        int shard = task.shard();
        Summary archive = sum(scratch.openShared(task.archive()), shard, shard);
        var comparer = new Comparer(
                shard, task.cap(), sum(scratch.open(task.source()), shard, shard), archive, context.job.keysRepeat());
        Comparison found =
                task.sumsOnly() ? comparer.sum(task.repeats()) : comparer.compare(task.repeats(), repeated, scratch);
        Tally tally = archive.tallyOf(shard, found.archive()).orElse(null);
        return new CompareResult.Compared(found, tally == null ? null : evidence.put(tally.seal(context.hashKey())));
    }

    /** Empty if the summaries lack some of the shard's tenants. */
    public Optional<Tally> tallyOf(int shard, List<Ref> summaries) throws IOException {
        if (summaries.isEmpty()) {
            return Optional.of(new Tally());
        }
        Summary sum = sum(scratch.openShared(summaries), shard, shard);
        return sum.tallyOf(shard, sum.digestOf(shard));
    }

    Comparer comparer(int shard, List<Ref> source, List<Ref> archive, int cap) throws IOException {
        return new Comparer(
                shard,
                cap,
                sum(scratch.open(source), shard, shard),
                sum(scratch.openShared(archive), shard, shard),
                context.job.keysRepeat());
    }

    CompareResult.Collected collect(CompareTask.Collect task) throws IOException {
        List<Block> blocks = new ArrayList<>();
        scratch.forEach(scratch.open(task.leads()), 0, Integer.MAX_VALUE, (_, leads) -> blocks.addAll(leads));
        return new CompareResult.Collected(scratch.put(blocks));
    }

    CompareResult.NewLeads decode(CompareTask.Decode task) throws IOException {
        Leads known = Leads.read(scratch, task.leads()).getFirst();
        Leads leads = SecondTables.decode(scratch, task.tables(), known, task.cap());
        return new CompareResult.NewLeads(leads == null ? null : leads.store(scratch));
    }

    public ManifestResult.Paged writePages(ManifestTask.WritePages task) throws IOException {
        List<FileEntry> entries =
                sum(scratch.open(task.summaries()), task.shard(), task.shard()).files(task.shard());
        List<Page> pages = new ArrayList<>();
        evidence.readAhead()
                .forEach(
                        Pages.cut(entries),
                        _ -> 0,
                        page -> new Page(
                                evidence.put(FileEntry.page(page)),
                                Span.of(page.stream().map(FileEntry::file).toList())),
                        (_, page) -> pages.add(page));
        return new ManifestResult.Paged(
                pages, context.listingDigest.ofContents(entries, context.job.ignoresUnmapped()));
    }

    CompareResult.Joined join(CompareTask.Join task) throws IOException {
        List<Join.Input> inputs = task.inputs();
        scratch.unpack(task.packs(), Set.copyOf(Lists.transform(inputs, Join.Input::run)), context.budgetBytes / 8);
        long budget = context.budgetBytes;
        boolean scattered = Join.tooScattered(scratch, inputs, task.shardBytes(), task.slice(), budget);
        try (SpillDirectory own = context.newOwnDisk()) {
            Join join = Join.run(
                    scattered ? own.scratch : scratch,
                    scattered ? Join.gather(scratch, inputs, task.shard(), task.slice(), budget, own.scratch) : inputs,
                    task.shard(),
                    task.shardBytes(),
                    task.slice(),
                    task.cap(),
                    newKeyTable(context.job.columns().size(), own),
                    budget);
            var files = OffenceFiles.lookUp(
                    join.offences(),
                    inputs,
                    scratch,
                    input -> scattered ? inputs.get(input).open(scratch) : join.run(input));
            Stream<Offender> offenders = join.offences().stream().map(offence -> offender(offence, files.of(offence)));
            return new CompareResult.Joined(OffenderList.first(offenders), join.totals(), join.sums());
        }
    }

    KeyTable newKeyTable(int columns, SpillDirectory own) {
        return context.job.keysRepeat()
                ? KeyTable.ofRepeatingKeys(columns, own.scratch, context.budgetBytes / 4)
                : KeyTable.ofUniqueKeys(columns);
    }

    private Offender offender(Join.Offence offence, OffenceFiles.Named files) {
        Job job = context.job;
        Offender.Counts counts = offence.counts();
        return new Offender(
                offence.kind(),
                Values.keyText(job.keyColumns(), offence.key()),
                files.source(),
                files.archive(),
                offence.copy(),
                offence.kind() != Offender.Kind.ALTERED
                        ? null
                        : offence.columns().stream()
                                .map(column -> job.columns().get(column).name())
                                .toList(),
                (offence.kind().mayRepeat() || counts != null) ? files.all() : null,
                offence.misplacedIn(),
                counts == null ? null : counts.source(),
                counts == null ? null : counts.archive());
    }

    private Summary sum(List<Scratch.Index> summaries, int firstShard, int lastShard) throws IOException {
        Summary sum = context.newSummary();
        scratch.forEach(summaries, firstShard, lastShard, (_, blocks) -> blocks.forEach(sum::add));
        return sum;
    }
}
