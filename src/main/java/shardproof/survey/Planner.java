package shardproof.survey;

import com.google.common.base.Joiner;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Parallel;
import shardproof.format.FileDescription.FileColumn;
import shardproof.format.FileFault;
import shardproof.format.Flaw;
import shardproof.input.InputException;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.folder.FolderInput;
import shardproof.job.Assumption;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.Layout;
import shardproof.job.ListingCheck;
import shardproof.job.ListingRefusals;
import shardproof.job.ShardRule;
import shardproof.job.ShardSet;
import shardproof.job.SourcePattern;
import shardproof.job.TopFolders;
import shardproof.rules.PlaceRule;
import shardproof.rules.StoreRule;
import shardproof.store.Listing;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.survey.Plan.Figure;
import shardproof.survey.TrialScan.Outcome;

/** Checks a job against a sample of its stores, and estimates what verifying it will cost. */
public final class Planner {
    /** Damage misplaces a few rows. A wrong shard count misplaces at least half of them. */
    private static final double MOST_MISPLACED = 0.25;

    private static final int MAX_SKIPPED_FILES = 64;

    private final Job job;
    private final Layout layout;
    private final TrialScan folderScan;
    private final Store store;
    private final Listing listing;
    private final Random random = Folders.repeatableRandom();
    private final Problems problems = new Problems();
    private final List<String> notes = new ArrayList<>();
    private final Set<Integer> released;
    private final Map<String, List<SampledListing.Entry>> dataBySide = new HashMap<>();
    private boolean sourceFallsShort;

    private Planner(JobFile file, Set<Integer> released, Store store) {
        this.released = released;
        job = file.job();
        layout = new Layout(job);
        folderScan = new TrialScan(job, layout, ShardRule.of(job, file.map()));
        this.store = store.withProfiles(job.profiles());
        listing = this.store.listing();
    }

    /**
     * Looks at these shards' sources and the whole archive.
     *
     * @param released the shards whose source files may be gone
     * @throws IOException if a store cannot be listed
     */
    public static Plan plan(JobFile file, List<Integer> shards, Set<Integer> released, Store store) throws IOException {
        Planner planner = new Planner(file, released, store);
        Plan.Side source = planner.withTables(planner.source(shards), shards, file.map());
        Plan.Side archive = planner.archive();
        planner.judgeStores(shards);
        if (shards.stream()
                .map(file.job().sources()::get)
                .anyMatch(own -> own.settings().csv() != null && own.database() == null)) {
            planner.notes.add(CsvGuess.NULL_NOTE);
        }
        return new Plan(source, archive, planner.problems.all(), List.copyOf(planner.notes), planner.sourceFallsShort);
    }

    private void judgeStores(List<Integer> shards) throws IOException {
        SortedMap<String, String> own = new TreeMap<>();
        for (String folder : TopFolders.of(job).paths()) {
            own.put(folder, store.place(folder).name());
        }
        var rule = new StoreRule(job, new PlaceRule(job, own)::of);
        List<Integer> open =
                shards.stream().filter(shard -> !released.contains(shard)).toList();
        boolean twinsMatter = open.stream().anyMatch(rule::twinsMatter);
        boolean twins = twinsMatter
                && StoreAdvice.shareASize(
                        dataBySide.getOrDefault("source", List.of()), dataBySide.getOrDefault("archive", List.of()));
        if (open.stream().anyMatch(rule::lacksCount)) {
            problems.add(
                    Code.COUNT_NEEDED,
                    "No shard would be VERIFIED, since the source's store is not known to list every file. "
                            + rule.advice(twins) + ".");
        } else if (twins) {
            notes.add(
                    "Some archive files have the size of a source file, and a shard is refused if they have its bytes too,"
                            + " since no request shows whether they are copies. " + rule.advice(true) + ".");
        } else if (rule.lacksExpiry()) {
            notes.add("No shard would be released, since the archive's store is not known to show every lifetime. "
                    + rule.advice(false) + ".");
        }
        Stream.concat(Stream.of(FileRole.ARCHIVE), open.stream())
                .filter(rule::needsTwoWorkers)
                .findFirst()
                .ifPresent(owner -> notes.add(
                        "A cluster with one worker would release no shard, since a worker may reach an older copy of "
                                + rule.side(owner).folder() + ". " + StoreRule.TWO_WORKERS_OR_ONE_STORE + "."));
        if (twinsMatter && !twins) {
            notes.add("If the archive holds byte copies of source files, it must also assume "
                    + Assumption.SEPARATE_COPY + ". The sample shows none.");
        }
    }

    private Plan.Side source(List<Integer> asked) throws IOException {
        List<Integer> waiting = asked.stream()
                .filter(shard -> layout.sourceFolder(shard) == null)
                .toList();
        List<Integer> shards = asked.stream()
                .filter(shard -> layout.sourceFolder(shard) != null
                        && !job.sources().get(shard).readsDatabase())
                .toList();
        if (!waiting.isEmpty()) {
            notes.add("Not exported yet, having no source path: shards " + ShardSet.format(waiting) + ".");
        }
        // A sample of everything may pass a few wanted shards by, so those are counted in their own folders.
        boolean all = asked.size() == job.shardCount();
        SetMultimap<Integer, String> folders = findFolders(all ? List.of() : shards);
        List<String> tops = all ? layout.sourceRoots() : List.copyOf(folders.values());
        SampledListing listed = SampledListing.take(listing, tops, random);
        Set<Integer> present = new HashSet<>(folders.keySet());
        for (SampledListing.Entry entry : listed.entries()) {
            if (layout.classify(entry.file()) instanceof FileRole.Data data) {
                present.add(data.owner());
            }
        }
        if (all && !listed.exact()) {
            present.addAll(findFolders(absent(shards, present)).keySet());
        }
        Map<Boolean, List<Integer>> byRelease =
                absent(shards, present).stream().collect(Collectors.partitioningBy(released::contains));
        List<Integer> deleted = byRelease.getOrDefault(true, List.of());
        List<Integer> absent = byRelease.getOrDefault(false, List.of());
        if (!deleted.isEmpty()) {
            notes.add("Released and deleted: shards " + ShardSet.format(deleted) + ".");
        }
        if (!absent.isEmpty()) {
            sourceFallsShort = true;
            problems.add(
                    Code.SOURCE_ABSENT,
                    "No data file for shards %s; the first should be in %s"
                            .formatted(ShardSet.format(absent), layout.sourceFolder(absent.getFirst())));
        }
        return withCounts(
                measure("source", tops, listed, Set.copyOf(shards)::contains, folderScan),
                shards.stream().filter(shard -> !deleted.contains(shard)).toList());
    }

    private Plan.Side withTables(Plan.Side files, List<Integer> shards, byte @Nullable [] map) throws IOException {
        if (shards.stream().allMatch(shard -> job.sources().get(shard).database() == null)) {
            return files;
        }
        var trial = new DatabaseTrial(job, problems, notes);
        long rows = trial.run(
                shards.stream().filter(shard -> !released.contains(shard)).toList(), ShardRule.of(job, map));
        if (rows == 0) {
            return files;
        }
        judgePlacing("source", trial.misplacedRows, trial.sampledRows);
        return new Plan.Side(
                files.files(),
                files.bytes(),
                new Figure(files.rows().value() + rows, false),
                files.sampledFiles(),
                files.sampledRows() + trial.sampledRows,
                files.sampledOutside(),
                files.bytesByClass(),
                files.coreSeconds());
    }

    /** A shard of which the database counted no row needs no file. */
    private List<Integer> absent(List<Integer> shards, Set<Integer> present) {
        return shards.stream()
                .filter(shard -> !present.contains(shard))
                .filter(shard -> !Objects.equals(job.sources().get(shard).rows(), 0L))
                .toList();
    }

    private SetMultimap<Integer, String> findFolders(List<Integer> shards) throws IOException {
        Map<String, List<Integer>> byPath = shards.stream()
                .collect(Collectors.groupingBy(
                        shard -> Objects.requireNonNull(job.sources().get(shard).path())));
        SetMultimap<Integer, String> folders = TreeMultimap.create();
        for (Map.Entry<String, List<Integer>> path : byPath.entrySet()) {
            var pattern = new SourcePattern(path.getKey(), job.shardScheme().names());
            for (String folder : Folders.withData(listing, pattern, Set.copyOf(path.getValue())::contains)) {
                int named = pattern.shardOf(folder);
                folders.put(named >= 0 ? named : path.getValue().getFirst(), folder);
            }
        }
        return folders;
    }

    /** The database's counts are better than an estimate, and must equal an exact count, but for released files that are gone. */
    private Plan.Side withCounts(Plan.Side side, List<Integer> shards) {
        List<Long> counts = shards.stream()
                .map(shard -> job.sources().get(shard).rows())
                .filter(Objects::nonNull)
                .toList();
        if (counts.size() < shards.size()) {
            boolean compared =
                    shards.stream().allMatch(shard -> job.sources().get(shard).database() != null);
            notes.add("Without source.rows, an export that lacks rows of the database "
                    + (compared ? "is noticed only by a check or a release." : "cannot be noticed."));
            return side;
        }
        long counted = counts.stream().mapToLong(Long::longValue).sum();
        long unreleased = shards.stream()
                .filter(shard -> !released.contains(shard))
                .mapToLong(
                        shard -> Objects.requireNonNull(job.sources().get(shard).rows()))
                .sum();
        if (side.rows().exact()
                && (side.rows().value() < unreleased || side.rows().value() > counted)) {
            sourceFallsShort |= side.rows().value() < unreleased;
            problems.add(
                    Code.ROW_COUNT,
                    "The source holds %d rows, but source.rows gives %d."
                            .formatted(side.rows().value(), counted));
            return side;
        }
        return new Plan.Side(
                side.files(),
                side.bytes(),
                unreleased == counted ? new Figure(counted, true) : side.rows(),
                side.sampledFiles(),
                side.sampledRows(),
                side.sampledOutside(),
                side.bytesByClass(),
                side.coreSeconds());
    }

    private Plan.Side archive() throws IOException {
        ArchiveTable table = ArchiveTable.of(job, store).orElse(null);
        if (table == null) {
            return archive(SampledListing.take(listing, List.of(layout.archiveRoot()), random), folderScan);
        }
        try {
            TableSample sample = TableSample.take(table, random);
            return archive(sample.listing(), folderScan.of(sample));
        } catch (InputException e) {
            problems.add(e.refusal().code(), e.refusal().reason());
            return measure("archive", List.of(), new SampledListing(List.of(), false), _ -> false, folderScan);
        }
    }

    private Plan.Side archive(SampledListing listed, TrialScan trialScan) throws IOException {
        Plan.Side side = measure(
                "archive", List.of(layout.archiveRoot()), listed, owner -> owner == FileRole.ARCHIVE, trialScan);
        if (side.files().value() == 0) {
            problems.add(Code.ARCHIVE_ABSENT, "The archive has no data file that matches " + job.archivePath());
        }
        return side;
    }

    private Plan.Side measure(
            String name, List<String> tops, SampledListing listed, IntPredicate wanted, TrialScan trialScan)
            throws IOException {
        checkListing(tops, listed, wanted);
        List<SampledListing.Entry> data = dataFiles(listed, wanted);
        dataBySide.put(name, data);
        double files = data.stream().mapToDouble(SampledListing.Entry::weight).sum();
        double bytes = data.stream()
                .mapToDouble(entry -> entry.weight() * entry.file().size())
                .sum();
        try (Arena arena = Arena.ofShared()) {
            Sample sample = Sample.draw(store, data, file -> FolderInput.formatOf(layout, file), random, arena);
            sample.faults().forEach(fault -> problems.add(Code.FILE_UNREADABLE, fault));
            List<SampledListing.Entry> cold = data.stream()
                    .filter(entry -> entry.storage().needsRestore())
                    .toList();
            StoreBill bill = StoreBill.of(store, name, data);
            notes.addAll(
                    bill.notes(!tops.isEmpty() && store.place(tops.getFirst()).kind() == Place.Kind.AMAZON));
            if (!cold.isEmpty()) {
                problems.add(
                        Code.FILE_UNREADABLE,
                        "%d of the %s files seen must be restored before they can be read, such as %s"
                                .formatted(
                                        cold.size(),
                                        name,
                                        cold.getFirst().file().path()));
            } else if (bill.archivedFile().isPresent()) {
                problems.add(
                        Code.FILE_UNREADABLE,
                        "Some %s files lie in an archive tier of Intelligent-Tiering, and must be restored before they can be read, such as %s"
                                .formatted(name, bill.archivedFile().get()));
            } else if (!data.isEmpty()
                    && sample.items().isEmpty()
                    && sample.faults().isEmpty()) {
                problems.add(
                        Code.FILE_OVER_LIMIT,
                        "The %s could not be checked: none of its files is under %d GiB."
                                .formatted(name, Sample.LONE_FILE_BYTES >> 30));
            }
            List<Outcome> outcomes = trialScan.run(sample.items());
            outcomes.forEach(outcome -> noteFaults(outcome, trialScan));
            List<Outcome> read =
                    outcomes.stream().filter(outcome -> outcome.fault() == null).toList();
            Flaw.warnings(
                            read.stream()
                                    .flatMap(each -> each.warnings().stream())
                                    .toList(),
                            job.archiveSettings())
                    .forEach(warning -> notes.add(warning.headline() + ". " + warning.action()));
            long rows = read.stream().mapToLong(Outcome::rows).sum();
            long outside = read.stream().mapToLong(Outcome::outside).sum();
            judgePlacing(name, read.stream().mapToLong(Outcome::misplaced).sum(), rows);
            if (rows == 0 && outside > 0) {
                notes.add("No sampled %s row lies inside the range: check its bounds.".formatted(name));
            }
            if (wanted.test(FileRole.ARCHIVE) && job.archiveSettings().table() == null) {
                compareStoredTypes(read);
            }
            boolean readAll = listed.exact() && sample.complete() && read.size() == outcomes.size();
            return new Plan.Side(
                    new Figure(Math.round(files), listed.exact()),
                    new Figure(Math.round(bytes), listed.exact()),
                    new Figure(readAll ? rows : Math.round(bytes * perByte(read, Outcome::rows)), readAll),
                    read.size(),
                    rows + outside,
                    outside,
                    bytesByClass(data, listed.exact()),
                    bytes * perByte(read, Outcome::cpuNanos) / 1e9);
        }
    }

    private void noteFaults(Outcome outcome, TrialScan trialScan) {
        if (outcome.fault() != null) {
            for (FileFault fault : trialScan.faults(outcome.item(), outcome.fault())) {
                problems.addFile(
                        fault.code(),
                        outcome.item().file().path(),
                        fault.columns(),
                        String.valueOf(fault.getMessage()));
            }
        }
    }

    private void checkListing(List<String> tops, SampledListing listed, IntPredicate wanted) throws IOException {
        List<StoredFile> files =
                listed.entries().stream().map(SampledListing.Entry::file).toList();
        var refusals = new ListingRefusals();
        Parallel.map(tops, Folders.REQUESTS, top -> {
                    var check = new ListingCheck(layout, store);
                    files.stream()
                            .filter(file -> file.path().startsWith(top))
                            .sorted(Comparator.comparing(StoredFile::path))
                            .forEach(check::visit);
                    return check.finish(top, true);
                })
                .forEach(refusals::add);
        refusals.byOwner().forEach((owner, refusal) -> {
            if (wanted.test(owner)) {
                problems.add(refusal.code(), refusal.reason());
            }
        });
        List<StoredFile> skipped = files.stream()
                .filter(file -> layout.classify(file) instanceof FileRole.Skipped role && wanted.test(role.owner()))
                .sorted(Comparator.comparingLong(StoredFile::size).reversed())
                .limit(MAX_SKIPPED_FILES)
                .toList();
        Parallel.map(skipped, Folders.REQUESTS, file -> Optional.ofNullable(layout.examineSkipped(file, store)))
                .forEach(refusal -> refusal.ifPresent(found -> problems.add(found.code(), found.reason())));
    }

    /** Verify compares values, but an engine that reads the files as one table takes one type for each column. */
    private void compareStoredTypes(List<Outcome> archive) {
        Map<String, Map<String, String>> examples = new TreeMap<>();
        for (Outcome outcome : archive) {
            for (FileColumn column : outcome.columns()) {
                examples.computeIfAbsent(column.name(), _ -> new TreeMap<>())
                        .putIfAbsent(column.storedAs(), outcome.item().file().path());
            }
        }
        examples.forEach((column, paths) -> {
            if (paths.size() > 1) {
                notes.add(
                        "The archive's files disagree on the type of the column '%s', so query engines may fail or round: %s"
                                .formatted(
                                        column,
                                        Joiner.on("; ")
                                                .withKeyValueSeparator(" in ")
                                                .join(paths)));
            }
        });
    }

    private static Map<String, Figure> bytesByClass(List<SampledListing.Entry> data, boolean exact) {
        return data.stream()
                .collect(Collectors.groupingBy(
                        entry -> entry.storage().storageClass(),
                        Collectors.collectingAndThen(
                                Collectors.summingDouble(
                                        entry -> entry.weight() * entry.file().size()),
                                bytes -> new Figure(Math.round(bytes), exact))));
    }

    private List<SampledListing.Entry> dataFiles(SampledListing listed, IntPredicate wanted) {
        List<SampledListing.Entry> data = new ArrayList<>();
        List<String> strays = new ArrayList<>();
        for (SampledListing.Entry entry : listed.entries()) {
            FileRole role = layout.classify(entry.file());
            if (role instanceof FileRole.Faulty && role.owner() == FileRole.NO_SHARD) {
                strays.add(entry.file().path());
            } else if (role instanceof FileRole.Faulty faulty && wanted.test(role.owner())) {
                problems.addFile(faulty.code(), entry.file().path(), List.of(), faulty.cause());
            } else if (role instanceof FileRole.Data && wanted.test(role.owner())) {
                data.add(entry);
            }
        }
        if (!strays.isEmpty()) {
            notes.add("%d of the source files seen belong to no shard, such as %s"
                    .formatted(strays.size(), strays.getFirst()));
        }
        return data;
    }

    private void judgePlacing(String name, long misplaced, long rows) {
        String finding = String.format(Locale.ROOT, "%,d of %,d sampled %s rows are misplaced", misplaced, rows, name);
        if (misplaced > rows * MOST_MISPLACED) {
            problems.add(Code.UNSPECIFIED, finding + ": check the job's shards section and its " + name + " path.");
        } else if (misplaced > 0) {
            notes.add(finding + ", so verify will report a MISMATCH.");
        }
    }

    private static double perByte(List<Outcome> outcomes, ToLongFunction<Outcome> measure) {
        double bytes = 0;
        double total = 0;
        for (Outcome outcome : outcomes) {
            bytes += outcome.item().weight() * outcome.item().content().byteSize();
            total += outcome.item().weight() * measure.applyAsLong(outcome);
        }
        return bytes == 0 ? 0 : total / bytes;
    }
}
