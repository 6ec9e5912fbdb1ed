package shardproof.survey;

import com.google.common.collect.HashBiMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.format.FileFault;
import shardproof.input.archive.ArchiveTable;
import shardproof.input.table.TableProjection;
import shardproof.job.CsvDialect;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.job.ShardScheme;
import shardproof.job.ShardSet;
import shardproof.job.SourcePattern;
import shardproof.job.Surroundings;
import shardproof.job.TableFormat;
import shardproof.job.TableSettings;
import shardproof.store.Listing;
import shardproof.store.Store;
import shardproof.survey.SampledListing.Entry;

/** Guesses a job from a sample of both locations. */
public final class Drafter {
    private static final int MAX_SKIP_GLOBS = 10;

    private final Store store;
    private final Map<String, String> profiles;
    private final Listing listing;
    private final Random random = Folders.repeatableRandom();
    private final List<String> warnings = new ArrayList<>();

    /**
     * A side's files as far as they were listed.
     *
     * @param data those that may hold the table's rows
     * @param skip globs for the hidden names of the others
     * @param table null for plain folders
     * @param csv null for Parquet
     */
    private record Side(
            String top,
            SampledListing listed,
            List<Entry> data,
            List<String> skip,
            @Nullable TableSettings table,
            @Nullable CsvDialect csv) {
        Side withFields(Map<String, String> names) {
            return withCsv(CsvGuess.renamed(csv, names));
        }

        Side withCsv(@Nullable CsvDialect other) {
            return new Side(top, listed, data, skip, table, other);
        }
    }

    private interface Excerpting {
        Excerpt of(Sample.Item item) throws FileFault;
    }

    private Drafter(Store store, Map<String, String> profiles) {
        this.store = store.withProfiles(profiles);
        this.profiles = profiles;
        listing = this.store.listing();
    }

    /**
     * Both locations are top folders, as {@link Locations#folder} spells them, and may have an AWS profile.
     *
     * @param known the archive's settings, if it is known to be a table
     */
    public static JobDraft draft(
            String source, String archive, @Nullable TableSettings known, Map<String, String> profiles, Store store)
            throws IOException {
        if (Locations.overlap(source, archive)) {
            throw new BadInputException(source + " and " + archive + " overlap; neither may lie in the other");
        }
        Drafter drafter = new Drafter(store, profiles);
        Side sourceSide = drafter.withoutTemporary(drafter.list(source));
        TableSettings settings = known != null ? known : tableAt(archive, drafter.store, profiles);
        if (settings == null) {
            Side folders = drafter.list(archive);
            return drafter.guess(sourceSide, folders, drafter.read(folders, folders.data(), Excerpt::of));
        }
        TableSample sample = TableSample.take(
                new ArchiveTable(settings, TableProjection.whole(archive), drafter.store), drafter.random);
        List<Entry> data = sample.listing().entries();
        if (data.isEmpty()) {
            throw new BadInputException(archive + " is a table without a data file");
        }
        Side table = new Side(archive, sample.listing(), data, List.of(), settings, null);
        return drafter.guess(sourceSide, table, drafter.read(table, data, item -> Excerpt.of(item, sample)));
    }

    static @Nullable TableSettings tableAt(String top, Store store, Map<String, String> profiles) throws IOException {
        return new Surroundings(store, profiles, top + "data/")
                .tableFiles().stream()
                        .map(TableFormat::of)
                        .filter(Objects::nonNull)
                        .filter(table -> table.folder().equals(top))
                        .map(TableFormat::format)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .map(TableSettings::of)
                        .orElse(null);
    }

    private JobDraft guess(Side listedSource, Side listedArchive, List<Excerpt> archived) throws IOException {
        Side source = listedSource.withFields(CsvGuess.namesFrom(archived, listedSource.csv()));
        Optional<RdsTables> rds = RdsTables.find(source.top(), source.listed(), source.data());
        List<Entry> table = rds.isPresent() ? chooseTable(rds.get(), archived) : source.data();
        List<Excerpt> sourceFiles = read(source, table, Excerpt::of);
        Optional<CsvDialect> bare = CsvGuess.withoutFalseHeader(listedArchive.csv(), archived, sourceFiles);
        if (bare.isPresent()) {
            Side again = listedArchive.withCsv(bare.get());
            return guess(listedSource, again, read(again, again.data(), Excerpt::of));
        }
        bare = CsvGuess.withoutFalseHeader(source.csv(), sourceFiles, archived);
        if (bare.isPresent()) {
            return guess(listedSource.withCsv(bare.get()), listedArchive, archived);
        }
        Map<String, String> fields = CsvGuess.namesFrom(sourceFiles, listedArchive.csv());
        Side archive = listedArchive.withFields(fields);
        List<Excerpt> archiveFiles =
                archived.stream().map(file -> file.renamed(fields)).toList();
        if (source.csv() != null) {
            warnings.add(
                    "A CSV file can be cut off without a trace, so the source needs 'rows' or 'database'. Give one of them before plan.");
        }
        List<String> folders = table.stream()
                .map(entry -> entry.file().path())
                .map(path -> rds.map(tables -> tables.folderOf(path)).orElse(Layout.folderOf(path)))
                .toList();
        List<SourceShape> shapes = SourceShape.candidates(source.top(), folders, rds.isPresent());
        // Which folders hold a column depends on the pattern, and those columns may bear on every other guess.
        List<String> earlier = List.copyOf(warnings);
        JobDraft first = guess(source, archive, rds, folders, shapes, sourceFiles, archiveFiles, null);
        List<Excerpt> whole = FolderColumns.addTo(sourceFiles, new SourcePattern(first.sourcePattern()));
        Optional<OriginGuess> origin = first.sharding().rule().fits()
                ? Optional.empty()
                : OriginGuess.find(first.sharding(), whole, archiveFiles);
        if (whole.equals(sourceFiles) && origin.isEmpty()) {
            return first;
        }
        warnings.retainAll(earlier);
        if (!whole.equals(sourceFiles)) {
            warnings.add(
                    "The source's folders hold the columns %s. If one is no column of the table, move it from columns to source.uncompared."
                            .formatted(Sets.difference(
                                    new TreeSet<>(Excerpt.names(whole)), Set.copyOf(Excerpt.names(sourceFiles)))));
        }
        List<SourceShape> chosen = shapes.stream()
                .filter(shape -> shape.pattern().equals(first.sourcePattern()))
                .toList();
        return guess(
                source,
                archive,
                rds,
                folders,
                chosen,
                origin.map(it -> it.addTo(whole)).orElse(whole),
                archiveFiles,
                origin.map(OriginGuess::sharding).orElse(null));
    }

    private JobDraft guess(
            Side source,
            Side archive,
            Optional<RdsTables> rds,
            List<String> folders,
            List<SourceShape> shapes,
            List<Excerpt> storedInSource,
            List<Excerpt> storedInArchive,
            @Nullable Sharding known)
            throws IOException {
        Map<String, String> sourceRenames = Renames.within(storedInSource, storedInArchive);
        List<Excerpt> sourceFiles =
                storedInSource.stream().map(file -> file.renamed(sourceRenames)).toList();
        Map<String, String> archiveRenames = Renames.within(storedInArchive, sourceFiles);
        List<Excerpt> archiveFiles = storedInArchive.stream()
                .map(file -> file.renamed(archiveRenames))
                .toList();
        Map<String, String> originalTypes =
                rds.isPresent() ? rds.get().originalTypes(sourceFiles.getFirst().path(), store) : Map.of();

        // A column that the archive's files lack is in their path or has another name, so each guess needs the other.
        List<TypeGuess> firstTypes = TypeGuess.all(sourceFiles, archiveFiles, originalTypes);
        List<String> inPath =
                shapeOf(archive, archiveFiles, sourceFiles, firstTypes).columns();
        ColumnDifferences differences = ColumnDifferences.of(sourceFiles, archiveFiles, inPath);
        List<Excerpt> renamed = archiveFiles.stream()
                .map(file -> file.renamed(HashBiMap.create(differences.names()).inverse()))
                .toList();
        List<TypeGuess> columns = TypeGuess.all(sourceFiles, renamed, originalTypes);
        ArchiveShape archiveShape = shapeOf(archive, renamed, sourceFiles, columns);

        List<TypeGuess> candidates = KeyGuess.candidates(columns, sourceFiles);
        List<TypeGuess> pathColumnsFirst = candidates.stream()
                .sorted(Comparator.comparing(column -> !archiveShape.columns().contains(column.name())))
                .toList();
        Sharding sharding = known != null
                ? known
                : sharding(source, folders, shapes, rds.isPresent(), sourceFiles, pathColumnsFirst);
        List<String> placing = candidates.stream()
                .map(TypeGuess::name)
                .filter(name -> name.equals(sharding.rule().column())
                        || archiveShape.columns().contains(name))
                .toList();
        var ofSource = SideProposals.of(columns, TypeGuess::inSource, Map.of(), sourceRenames);
        var ofArchive = SideProposals.of(columns, TypeGuess::inArchive, differences.names(), archiveRenames);
        warn(sharding, differences, source, archive, !ofSource.isEmpty() || !ofArchive.isEmpty());
        warnOfTypes(columns);
        return new JobDraft(
                columns,
                KeyGuess.of(candidates, placing, sourceFiles),
                sharding,
                archiveShape.pattern(),
                new JobDraft.Formats(source.csv(), archive.csv(), archive.table()),
                new JobDraft.Proposals(
                        differences,
                        ofSource,
                        ofArchive,
                        source.skip(),
                        archive.skip(),
                        StoreAdvice.of(store, source.top(), source.data(), archive.top(), archive.data())),
                warnings);
    }

    private static ArchiveShape shapeOf(
            Side archive, List<Excerpt> files, List<Excerpt> source, List<TypeGuess> types) {
        return archive.table() != null
                ? new ArchiveShape(Locations.literal(archive.top()), List.of())
                : ArchiveShape.guess(archive.top(), files, source, types);
    }

    private void warn(Sharding sharding, ColumnDifferences differences, Side source, Side archive, boolean forColumns) {
        RuleGuess rule = sharding.rule();
        if (!rule.fits()) {
            warnings.add(
                    "No rule fits a column. Have `shardproof map` write each %s with its shard to %s, or give the bounds of 'rule: range'."
                            .formatted(rule.column(), JobDraft.MAP_FILE));
        }
        if (sharding.exported().size() < rule.count()) {
            warnings.add(
                    "Of %d shards, only %s have a folder. Add the others under source.shards once they are exported."
                            .formatted(rule.count(), ShardSet.format(sharding.exported())));
        }
        if (!differences.unarchived().isEmpty()) {
            warnings.add(
                    "The archive lacks the source's columns %s, whose values would be lost. If it has them under other names, give those under archive.names."
                            .formatted(differences.unarchived()));
        }
        boolean proposes = Stream.of(
                        differences.defaults().keySet(),
                        differences.uncompared(),
                        differences.optional(),
                        source.skip(),
                        archive.skip())
                .anyMatch(proposal -> !proposal.isEmpty());
        boolean nullText = Stream.of(source, archive)
                .anyMatch(side -> side.csv() != null && !side.csv().nullText().isEmpty());
        if (proposes || forColumns || nullText) {
            warnings.add(
                    "The sample needs the settings that are marked 'proposed'. Remove the # before each one that is right.");
        }
    }

    private void warnOfTypes(List<TypeGuess> columns) {
        List<String> contradicted = columns.stream()
                .filter(column -> column.inSource() == null || column.inArchive() == null)
                .map(TypeGuess::name)
                .toList();
        if (!contradicted.isEmpty()) {
            warnings.add(
                    "No type holds both sides' values of %s without a loss, so the archive seems to have changed them. They have the source's types, and verify will refuse the archive."
                            .formatted(contradicted));
        }
        List<String> names = columns.stream()
                .filter(column -> column.asText() != null)
                .map(TypeGuess::name)
                .toList();
        if (!names.isEmpty()) {
            warnings.add(
                    "The source holds %s as text, so the draft says string, which only an archive of text can match. Use each proposed type if the database's column has it. In a column of text, it would take 1.50 for 1.5, or ignore an offset from UTC."
                            .formatted(names));
        }
    }

    private List<Entry> chooseTable(RdsTables tables, List<Excerpt> archive) throws IOException {
        List<RdsTables.Choice> ranked =
                tables.rank(archive, files -> excerpts(files, null, new ArrayList<>(), Excerpt::of));
        if (ranked.size() > 1) {
            warnings.add(
                    "Of %d exported tables, %s is most like the archive, and %s next. The other tables' files are reported as belonging to no shard."
                            .formatted(
                                    ranked.size(),
                                    ranked.get(0).name(),
                                    ranked.get(1).name()));
        }
        return ranked.getFirst().files();
    }

    private Sharding sharding(
            Side source,
            List<String> folders,
            List<SourceShape> shapes,
            boolean rds,
            List<Excerpt> files,
            List<TypeGuess> columns)
            throws IOException {
        Optional<Sharding> found = new ShardingGuess(
                        listing, source.top(), !source.listed().exact(), files, columns)
                .find(folders, shapes, rds);
        if (found.isPresent()) {
            return found.get();
        }
        warnings.add("No folders of " + source.top() + " look like shards, so the job takes it as one shard.");
        return new Sharding(
                rds ? SourceShape.ofOneShard(source.top(), folders) : Locations.literal(source.top()),
                List.of(0),
                new RuleGuess(columns.getFirst().name(), 1, ShardScheme.SINGLE, true, ""));
    }

    private Side list(String top) throws IOException {
        SampledListing listed = SampledListing.take(listing, List.of(top), random);
        List<String> paths =
                listed.entries().stream().map(entry -> entry.file().path()).toList();
        for (String path : Iterables.concat(paths, new Surroundings(store, profiles, top).tableFiles())) {
            TableFormat table = TableFormat.of(path);
            if (table != null) {
                throw new BadInputException(path + ": " + table.cause());
            }
        }
        List<Entry> data = new ArrayList<>();
        NavigableSet<String> skip = new TreeSet<>();
        for (Entry entry : listed.entries()) {
            if (!Layout.holdsNoRows(entry.file())) {
                Stream.of(entry.file().path().substring(top.length()).split("/", -1))
                        .filter(name -> Layout.isHidden(name) && !name.contains("="))
                        .findFirst()
                        .ifPresentOrElse(
                                name -> skip.add(name.replaceFirst("(?s)(?<=..)[0-9].*|[*?\\[{\\\\].*", "*")),
                                () -> data.add(entry));
            }
        }
        if (data.isEmpty()) {
            throw new BadInputException(top + " is absent or holds no data file");
        }
        return new Side(
                top, listed, data, skip.stream().limit(MAX_SKIP_GLOBS).toList(), null, CsvGuess.of(store, data));
    }

    /** In a source, {@code skip} does not excuse that folder. */
    private Side withoutTemporary(Side source) {
        List<String> skip = new ArrayList<>(source.skip());
        if (skip.remove("_temporary")) {
            warnings.add(
                    "The source holds a folder _temporary, so an export never finished. Its shards will be refused.");
        }
        return new Side(source.top(), source.listed(), source.data(), skip, null, source.csv());
    }

    private List<Excerpt> read(Side side, List<Entry> data, Excerpting reading) throws IOException {
        List<String> faults = new ArrayList<>();
        List<Excerpt> files = excerpts(data, side.csv(), faults, reading);
        if (files.isEmpty()) {
            throw new IOException(side.top() + ": no sampled file could be read; "
                    + (faults.isEmpty()
                            ? "all need restoring, or are over " + (Sample.LONE_FILE_BYTES >> 30) + " GiB"
                            : faults.getFirst()));
        }
        if (!faults.isEmpty()) {
            warnings.add(faults.size() + " sampled files could not be read, such as " + faults.getFirst());
        }
        return files;
    }

    private List<Excerpt> excerpts(List<Entry> data, @Nullable CsvDialect csv, List<String> faults, Excerpting reading)
            throws IOException {
        List<Excerpt> files = new ArrayList<>();
        try (Arena arena = Arena.ofShared()) {
            Sample sample = Sample.draw(store, data, file -> CsvGuess.formatOf(csv, file), random, arena);
            faults.addAll(sample.faults());
            for (Sample.Item item : sample.items()) {
                try {
                    if (csv == null || item.file().size() > 0) {
                        files.add(reading.of(item));
                    }
                } catch (FileFault e) {
                    if (e.code() == Code.TABLE_FORMAT) {
                        throw new BadInputException(item.file().path() + ": " + e.getMessage());
                    }
                    faults.add(item.file().path() + ": " + e.getMessage());
                }
            }
        }
        return files;
    }
}
