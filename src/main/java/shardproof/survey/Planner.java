package shardproof.survey;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import shardproof.common.Parallel;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.JobFile;
import shardproof.job.Layout;
import shardproof.job.ShardRule;
import shardproof.job.ShardSet;
import shardproof.store.Listing;
import shardproof.store.Store;
import shardproof.survey.Plan.Figure;
import shardproof.survey.Rehearsal.Outcome;

/** Checks a job against a sample of its stores, and estimates what verifying it will cost. */
public final class Planner {
    /** Damage misplaces a few rows. A wrong shard count misplaces at least half of them. */
    private static final double MOST_MISPLACED = 0.25;

    private static final int WIDEST_SHARD_NUMBER = 6;

    private final Job job;
    private final Layout layout;
    private final Rehearsal rehearsal;
    private final Store store;
    private final Listing listing;
    private final Random random = Folders.repeatableRandom();
    private final Set<String> problems = new LinkedHashSet<>();
    private final List<String> notes = new ArrayList<>();

    private Planner(JobFile file, Store store) {
        job = file.job();
        layout = new Layout(job);
        rehearsal = new Rehearsal(job, layout, ShardRule.of(job, file.map()));
        this.store = store;
        listing = store.listing();
    }

    /**
     * Looks at these shards' sources and the whole archive.
     *
     * @throws IOException if a store cannot be listed
     */
    public static Plan plan(JobFile file, List<Integer> shards, Store store) throws IOException {
        Planner planner = new Planner(file, store);
        Plan.Side source = planner.source(shards);
        Plan.Side archive = planner.archive();
        return new Plan(source, archive, List.copyOf(planner.problems), List.copyOf(planner.notes));
    }

    private Plan.Side source(List<Integer> asked) throws IOException {
        List<Integer> waiting = asked.stream()
                .filter(shard -> layout.sourceFolder(shard) == null)
                .toList();
        List<Integer> shards = asked.stream()
                .filter(shard -> layout.sourceFolder(shard) != null)
                .toList();
        if (!waiting.isEmpty()) {
            notes.add("Not exported yet, having no source path: shards " + ShardSet.format(waiting) + ".");
        }
        // A census of everything may pass a few wanted shards by, so those are counted in their own folders.
        boolean all = asked.size() == job.shardCount();
        Map<Integer, String> folders = all ? Map.of() : findFolders(shards);
        Census census = Census.take(listing, all ? layout.sourceRoots() : List.copyOf(folders.values()), random);
        Set<Integer> present = new HashSet<>(folders.keySet());
        for (Census.Entry entry : census.entries()) {
            if (layout.classify(entry.file()) instanceof FileRole.Data data) {
                present.add(data.owner());
            }
        }
        if (all && !census.exact()) {
            present.addAll(findFolders(absent(shards, present)).keySet());
        }
        List<Integer> absent = absent(shards, present);
        if (!absent.isEmpty()) {
            problems.add("No data file for shards %s; the first should be in %s"
                    .formatted(ShardSet.format(absent), layout.sourceFolder(absent.getFirst())));
        }
        Plan.Side side = measure("source", census, Set.copyOf(shards)::contains);
        return withCounts(side, shards);
    }

    private static List<Integer> absent(List<Integer> shards, Set<Integer> present) {
        return shards.stream().filter(shard -> !present.contains(shard)).toList();
    }

    private Map<Integer, String> findFolders(List<Integer> shards) throws IOException {
        List<Optional<String>> found = Parallel.map(shards, Folders.REQUESTS, this::findFolder);
        Map<Integer, String> folders = new TreeMap<>();
        for (int index = 0; index < shards.size(); index++) {
            int shard = shards.get(index);
            found.get(index).ifPresent(folder -> folders.put(shard, folder));
        }
        return folders;
    }

    private Optional<String> findFolder(int shard) throws IOException {
        List<String> spellings = IntStream.rangeClosed(1, WIDEST_SHARD_NUMBER)
                .mapToObj(width -> Objects.requireNonNull(layout.sourceFolder(shard, width)))
                .distinct()
                .toList();
        for (String folder : spellings) {
            if (Folders.holdsData(listing, folder)) {
                return Optional.of(folder);
            }
        }
        return Optional.empty();
    }

    /** The database's counts are better than an estimate, and must equal an exact count. */
    private Plan.Side withCounts(Plan.Side side, List<Integer> shards) {
        List<Long> counts = shards.stream()
                .map(shard -> job.sources().get(shard).rows())
                .filter(Objects::nonNull)
                .toList();
        if (counts.size() < shards.size()) {
            notes.add("Without source.rows, an export that lacks rows of the database cannot be noticed.");
            return side;
        }
        long counted = counts.stream().mapToLong(Long::longValue).sum();
        if (side.rows().exact() && side.rows().value() != counted) {
            problems.add("The source holds %d rows, but source.rows gives %d."
                    .formatted(side.rows().value(), counted));
            return side;
        }
        return new Plan.Side(
                side.files(),
                side.bytes(),
                new Figure(counted, true),
                side.sampledFiles(),
                side.sampledRows(),
                side.coreSeconds());
    }

    private Plan.Side archive() throws IOException {
        Census census = Census.take(listing, List.of(layout.archiveRoot()), random);
        Plan.Side side = measure("archive", census, owner -> owner == FileRole.ARCHIVE);
        if (side.files().value() == 0) {
            problems.add("The archive has no data file that matches " + job.archivePath());
        }
        return side;
    }

    private Plan.Side measure(String name, Census census, IntPredicate wanted) throws IOException {
        List<Census.Entry> data = dataFiles(census, wanted);
        double files = data.stream().mapToDouble(Census.Entry::weight).sum();
        double bytes = data.stream()
                .mapToDouble(entry -> entry.weight() * entry.file().size())
                .sum();
        try (Arena arena = Arena.ofShared()) {
            Sample sample = Sample.draw(store, data, random, arena);
            problems.addAll(sample.faults());
            if (!data.isEmpty() && sample.items().isEmpty() && sample.faults().isEmpty()) {
                problems.add("The %s could not be checked: none of its files is under %d GiB."
                        .formatted(name, Sample.LONE_FILE_BYTES >> 30));
            }
            List<Outcome> outcomes = rehearsal.run(sample.items());
            outcomes.stream().map(Outcome::fault).filter(Objects::nonNull).forEach(problems::add);
            List<Outcome> read =
                    outcomes.stream().filter(outcome -> outcome.fault() == null).toList();
            long rows = read.stream().mapToLong(Outcome::rows).sum();
            judgePlacing(name, read.stream().mapToLong(Outcome::misplaced).sum(), rows);
            boolean readAll = census.exact() && sample.complete() && read.size() == outcomes.size();
            return new Plan.Side(
                    new Figure(Math.round(files), census.exact()),
                    new Figure(Math.round(bytes), census.exact()),
                    new Figure(readAll ? rows : Math.round(bytes * perByte(read, Outcome::rows)), readAll),
                    read.size(),
                    rows,
                    bytes * perByte(read, Outcome::cpuNanos) / 1e9);
        }
    }

    private List<Census.Entry> dataFiles(Census census, IntPredicate wanted) {
        List<Census.Entry> data = new ArrayList<>();
        List<String> strays = new ArrayList<>();
        for (Census.Entry entry : census.entries()) {
            FileRole role = layout.classify(entry.file());
            if (role instanceof FileRole.Faulty && role.owner() == FileRole.NO_SHARD) {
                strays.add(entry.file().path());
            } else if (role instanceof FileRole.Faulty faulty && wanted.test(role.owner())) {
                problems.add(entry.file().path() + ": " + faulty.cause());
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
            problems.add(finding + ": check the job's shards section and its " + name + " path.");
        } else if (misplaced > 0) {
            notes.add(finding + ", so verify will report a MISMATCH.");
        }
    }

    private static double perByte(List<Outcome> outcomes, ToLongFunction<Outcome> measure) {
        double bytes = 0;
        double total = 0;
        for (Outcome outcome : outcomes) {
            bytes += outcome.item().weight() * outcome.item().file().size();
            total += outcome.item().weight() * measure.applyAsLong(outcome);
        }
        return bytes == 0 ? 0 : total / bytes;
    }
}
