package shardproof.job;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import shardproof.row.Column;

/**
 * A selection, with all that any job needs to find its columns in the archive's files. It holds values of rows, and so lies
 * only in scratch, while {@code erase} runs.
 *
 * @param salt random, so that nobody can guess the values from the name under which this is stored
 * @param named the jobs that the operator has named, the announcing one among them
 * @param sharing the other jobs that read files of the announcing one, so that a stored name means the same column to both
 * @param folders by name, the top folder of the archive of each job that lists its own rows. A list keeps only those of other archives.
 * @param beside for each of those jobs, by name the {@link #layoutOf layouts} of those whose top folders overlap its own, but which share
 *     no file with it. A list keeps only its own job's entry.
 * @param byRange whether some jobs read the columns of the same files differently. Each then counts only the rows in its range.
 */
public record Selector(
        Selection selection,
        List<Column> columns,
        List<String> optional,
        SideSettings settings,
        String salt,
        List<String> named,
        List<String> sharing,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> folders,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Map<String, String>> beside,
        boolean byRange) {
    public Selector {
        named = List.copyOf(requireNonNullElse(named, List.of()));
        sharing = List.copyOf(requireNonNullElse(sharing, List.of()));
        folders = ImmutableSortedMap.copyOf(requireNonNullElse(folders, Map.<String, String>of()));
        beside = ImmutableSortedMap.copyOf(Maps.transformValues(
                requireNonNullElse(beside, Map.<String, Map<String, String>>of()), ImmutableSortedMap::copyOf));
    }

    public static Selector of(Selection selection, Job job, String salt) {
        List<String> named = selection.named();
        return new Selector(
                selection,
                job.columns().stream()
                        .filter(column -> named.contains(column.name()))
                        .toList(),
                job.optional().stream().filter(named::contains).toList(),
                job.archiveSettings().forColumns(named),
                salt,
                List.of(job.name()),
                List.of(),
                Map.of(),
                Map.of(),
                false);
    }

    public Selector among(List<String> namedJobs, List<String> sharingJobs) {
        return new Selector(
                selection, columns, optional, settings, salt, namedJobs, sharingJobs, folders, beside, byRange);
    }

    public Selector withFolders(Map<String, String> others, Map<String, Map<String, String>> apart) {
        return new Selector(selection, columns, optional, settings, salt, named, sharing, others, apart, byRange);
    }

    public Selector withByRange(boolean other) {
        return new Selector(selection, columns, optional, settings, salt, named, sharing, folders, beside, other);
    }

    /** The same for a job's archive: each column that the job compares is read with that job's names, unit, NULL and default. */
    public Selector in(Job job) {
        return withFieldsOf(job).readBy(job);
    }

    private Selector readBy(Job job) {
        List<Column> read = new ArrayList<>();
        List<String> mayLack = new ArrayList<>();
        SideSettings side = SideSettings.NONE;
        for (Column own : columns) {
            Column theirs = counterpart(own, job).orElse(null);
            Column model = requireNonNullElse(theirs, own);
            read.add(new Column(own.name(), own.type(), own.children(), model.defaultValue()));
            if ((theirs == null ? optional : job.optional()).contains(model.name())) {
                mayLack.add(own.name());
            }
            side = side.plusColumns(
                    (theirs == null ? settings : job.archiveSettings()).renamed(Map.of(model.name(), own.name())));
        }
        return new Selector(selection, read, mayLack, side, salt, named, sharing, folders, beside, byRange);
    }

    /**
     * The columns by which a list knows the selected rows of a job again: its key, and those that have selected them and stay as they are.
     * A key is unique only within a range, so the list reads the columns of the {@code ranges} too.
     *
     * @param ranges the job's names for those
     * @return a selector without values of rows, whose selection begins with the job's key
     */
    public Selector identifying(Job job, List<String> ranges) {
        Selector own = in(job);
        List<Column> read = new ArrayList<>(own.columns);
        SideSettings side = own.settings;
        Set<String> identity = new LinkedHashSet<>();
        // Where keys repeat, only all its values tell a listed row from a later one.
        Stream<String> others = job.keysRepeat() ? Column.names(job.columns()).stream() : Stream.empty();
        List<String> mayLack = new ArrayList<>(own.optional);
        List<String> identifiers = Stream.concat(job.key().stream(), others).toList();
        for (String key :
                Stream.concat(identifiers.stream(), ranges.stream()).distinct().toList()) {
            Column column = job.columns().get(Column.names(job.columns()).indexOf(key));
            String name = Column.names(own.columns).stream()
                    .filter(each -> own.isReadAs(each, job.archiveSettings(), column))
                    .findFirst()
                    .orElse(Column.names(own.columns).contains(key) ? key + " (key)" : key);
            if (!Column.names(read).contains(name)) {
                read.add(column.named(name));
                side = side.plusColumns(job.archiveSettings().renamed(Map.of(key, name)));
                if (job.optional().contains(key)) {
                    mayLack.add(name);
                }
            }
            if (job.key().contains(key)
                    || (identifiers.contains(key) && !selection.redacted().contains(name))) {
                identity.add(name);
            }
        }
        selection.selectsBy().stream()
                .filter(name -> !selection.redacted().contains(name))
                .forEach(identity::add);
        boolean byPlace = !CsvDialect.fieldsOf(job.archiveSettings()).isEmpty();
        List<String> only = List.of(job.name());
        return new Selector(
                new Selection(List.copyOf(identity), List.of(), null, selection.set()),
                read,
                mayLack,
                byPlace ? side.withCsv(job.archiveSettings().csv()) : side,
                "",
                only,
                listSharers(job, byPlace),
                Maps.filterValues(folders, folder -> !Locations.overlap(folder, topFolderOf(job))),
                Maps.filterKeys(beside, job.name()::equals),
                byRange);
    }

    /** Those columns of a list's shape that {@link #identifying} has added only for a range. */
    public List<String> bounds() {
        return Column.names(columns).stream()
                .filter(name -> !selection.named().contains(name))
                .toList();
    }

    /** Whether a job compares one of its columns. */
    public boolean isComparedBy(Job job, String own) {
        return withFieldsOf(job).counterpart(column(own), job).isPresent();
    }

    /** Whether a job's files are known to have each column that the selection names, or need not have it. */
    public boolean isStoredFor(Job job) {
        Selector local = withFieldsOf(job);
        return selection.named().stream()
                .allMatch(own -> isComparedBy(job, own)
                        || optional.contains(own)
                        || !Collections.disjoint(
                                local.settings.namesInFiles(own),
                                job.archiveSettings().uncompared()));
    }

    /** The first of another job's columns that this redaction sets. */
    public Optional<String> redactedAmong(List<String> theirs, SideSettings others) {
        return theirs.stream()
                .filter(other -> selection.redacted().stream().anyMatch(own -> isSame(own, others, other)))
                .findFirst();
    }

    /** The {@link #sharing} of a job's list. Where files have no header, the other jobs need it to find the list's fields by their places. */
    private List<String> listSharers(Job job, boolean byPlace) {
        boolean ofFirstFiles = sharing.contains(job.name()) || named.indexOf(job.name()) == 0;
        Stream<String> others = Stream.concat(named.stream().limit(1), sharing.stream())
                .filter(other -> byPlace && ofFirstFiles && !other.equals(job.name()));
        return Stream.concat(Stream.of(job.name()).filter(_ -> !isReadByName(job)), others)
                .toList();
    }

    /**
     * Whether a list's rows are known in a job's files. They are if it was made for the job, or the job compares each of these columns. But
     * the archive of another of the erasure's jobs has its own list, and equal keys there are those of other rows.
     */
    public boolean findsIn(Job job, List<String> names) {
        Selector local = withFieldsOf(job);
        return named.contains(job.name())
                || (!jobsOfOtherArchives().contains(job.name())
                        && beside.values().stream()
                                .flatMap(others -> others.values().stream())
                                .noneMatch(layout ->
                                        !layout.isEmpty() && layoutOf(job).startsWith(layout))
                        && !local.movesFieldsIn(job)
                        && folders.values().stream().noneMatch(topFolderOf(job)::startsWith)
                        && names.stream()
                                .allMatch(name ->
                                        local.counterpart(column(name), job).isPresent()));
    }

    /** In a list's shape, the erasure's jobs that have none of the listing job's files. */
    public Set<String> jobsOfOtherArchives() {
        Set<String> jobs = new LinkedHashSet<>(folders.keySet());
        beside.values().forEach(others -> jobs.addAll(others.keySet()));
        return jobs;
    }

    /** The pattern of a job's archive, without the names of its columns. */
    public static String layoutOf(Job job) {
        return Locations.renamed(job.archivePath(), Map.of(), false);
    }

    /** Whether a job has one of these names for another field. Without a header, its files may still be the very ones that were listed. */
    private boolean movesFieldsIn(Job job) {
        List<String> fields = CsvDialect.fieldsOf(settings);
        List<String> theirs = CsvDialect.fieldsOf(job.archiveSettings());
        return !fields.isEmpty()
                && fields.size() == theirs.size()
                && selection.named().stream()
                        .anyMatch(own -> Iterables.indexOf(fields, settings.namesInFiles(own)::contains)
                                != Iterables.indexOf(
                                        theirs, readBy(job).settings.namesInFiles(own)::contains));
    }

    /**
     * Whether it is known what the selection means in a job's files. It is not if the job reads a column as another type, or does
     * not compare one that needs a unit or a text for NULL or may be absent, unless the operator vouches for that job by naming it.
     */
    public boolean appliesTo(Job job) {
        Selector local = withFieldsOf(job);
        return named.isEmpty()
                || named.contains(job.name())
                || selection.selectsBy().stream().allMatch(own -> local.isKnownIn(job, own));
    }

    /**
     * Whether two jobs that share files take each column from the same place. A folder stores no column's name, so the other job
     * may have given that name to something else.
     */
    public boolean isPlacedAlike(Job one, Job other) {
        return columns.stream().allMatch(own -> placeIn(one, own).mayBe(placeIn(other, own)));
    }

    private ColumnPlace placeIn(Job job, Column own) {
        return ColumnPlace.of(
                job, withFieldsOf(job).counterpart(own, job), in(job).settings.namesInFiles(own.name()));
    }

    private boolean isKnownIn(Job job, String own) {
        return counterpart(column(own), job).isPresent()
                || (!settings.units().containsKey(own)
                        && !settings.nulls().containsKey(own)
                        && storedAs(own, job).findAny().isEmpty()
                        && !mayBeRenamed(own, job));
    }

    /** A file without a header stores no names. Each job that reads it has its own, so only their places correspond. */
    private Selector withFieldsOf(Job job) {
        List<String> fields = CsvDialect.fieldsOf(settings);
        List<String> theirs = CsvDialect.fieldsOf(job.archiveSettings());
        if (!sharing.contains(job.name()) || fields.equals(theirs) || fields.size() != theirs.size()) {
            return this;
        }
        Map<String, List<String>> names = new HashMap<>(settings.names());
        for (String own : Column.names(columns)) {
            int place = Iterables.indexOf(fields, settings.namesInFiles(own)::contains);
            if (place >= 0) {
                names.put(own, List.of(theirs.get(place)));
            }
        }
        SideSettings side = SideSettings.NONE.withColumns(names, settings.units(), settings.nulls());
        return new Selector(selection, columns, optional, side, salt, named, sharing, folders, beside, byRange);
    }

    /** Files that hold the column under another name would give its default or NULL in every row. */
    private boolean mayBeRenamed(String own, Job job) {
        return (optional.contains(own) || column(own).defaultValue() != null)
                && Collections.disjoint(
                        settings.namesInFiles(own), job.archiveSettings().uncompared());
    }

    public Column column(String name) {
        return columns.get(Column.names(columns).indexOf(name));
    }

    /** Whether one of its columns and a column of another job are the same one in the files. */
    public boolean isSame(String own, SideSettings others, String other) {
        return !Collections.disjoint(settings.namesInFiles(own), others.namesInFiles(other));
    }

    /** The same, if both also give its stored values one meaning. */
    public boolean isReadAs(String own, SideSettings others, Column other) {
        return isSame(own, others, other.name())
                && column(own).typeText().equals(other.typeText())
                && Objects.equals(settings.units().get(own), others.units().get(other.name()))
                && Objects.equals(settings.nulls().get(own), others.nulls().get(other.name()));
    }

    /** Other files may store a column under any name, so a job that was named for its own files goes by the job's name first. */
    private Optional<Column> counterpart(Column own, Job job) {
        boolean byName = isReadByName(job);
        Stream<Column> namesake = job.columns().stream()
                .filter(other -> other.name().equals(own.name()))
                .filter(_ -> byName
                        || Collections.disjoint(
                                settings.namesInFiles(own.name()),
                                job.archiveSettings().uncompared()));
        Stream<Column> stored = storedAs(own.name(), job);
        return (byName ? Stream.concat(namesake, stored) : Stream.concat(stored, namesake))
                .findFirst()
                .filter(other -> other.typeText().equals(own.typeText()));
    }

    private static String topFolderOf(Job job) {
        return Locations.topFolder(job.archivePath());
    }

    private boolean isReadByName(Job job) {
        return named.contains(job.name()) && !sharing.contains(job.name());
    }

    private Stream<Column> storedAs(String own, Job job) {
        return job.columns().stream().filter(other -> isSame(own, job.archiveSettings(), other.name()));
    }
}
