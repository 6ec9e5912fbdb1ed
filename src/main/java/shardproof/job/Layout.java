package shardproof.job;

import static java.util.Objects.requireNonNull;
import static shardproof.job.FileRole.ARCHIVE;
import static shardproof.job.FileRole.NO_SHARD;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.FileRole.Faulty;
import shardproof.job.FileRole.PassedOver;
import shardproof.job.FileRole.Skipped;
import shardproof.row.Encoding;
import shardproof.row.InvalidValueException;
import shardproof.row.Values;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.Stores;

/**
 * Where a job's files lie, and what each listed file is to the job, judged by itself. {@link ListingCheck} has the rules
 * that span files. It is thread-safe.
 */
public final class Layout {
    private static final Pattern WITH_LOGIN = Pattern.compile(PathPattern.S3 + "[^/:]*:.*@");

    static final String HADOOP_MARKER = "_$folder$";
    static final String COPYING = "._COPYING_";
    static final String SUCCESS = "/_SUCCESS";

    private static final String FULL_MARKER = "is named like a folder, but is not empty";

    private final Job job;
    private final PathPattern archive;
    private final FolderValues archiveFolders;
    private final String archiveRoot;
    private final boolean seesPartOfArchive;
    private final List<String> sourceRoots;
    private final SourceFolders sourceFolders;

    /** Only the owners that set {@code skip}. */
    private final Map<Integer, Skip> skips = new HashMap<>();

    /** Only the shards that are exported. */
    private final Map<Integer, FolderValues> sourceColumns = new HashMap<>();

    private record Skip(SkipGlobs globs, String root) {
        /** The names of the path below the top folder that match. */
        Stream<String> matches(String path) {
            return Splitter.on('/')
                    .omitEmptyStrings()
                    .splitToStream(path.substring(root.length()))
                    .filter(globs::matches);
        }
    }

    public Layout(Job job) {
        this.job = job;
        archive = PathPattern.archive(job);
        archiveFolders = new FolderValues(job, job.archiveSettings(), archive);
        archiveRoot = archive.root();
        seesPartOfArchive = seesPartOfArchive(job);
        sourceRoots = PathPattern.roots(job.sources());
        sourceFolders = new SourceFolders(job.sources(), job.shardScheme().names());
        Map<List<String>, SkipGlobs> compiled = new HashMap<>();
        Map<Map.Entry<String, SideSettings>, FolderValues> shared = new HashMap<>();
        for (int owner = ARCHIVE; owner < job.shardCount(); owner++) {
            String path = owner == ARCHIVE
                    ? job.archivePath()
                    : job.sources().get(owner).path();
            List<String> globs = job.settingsOf(owner).skip();
            if (path != null && !globs.isEmpty()) {
                skips.put(owner, new Skip(compiled.computeIfAbsent(globs, SkipGlobs::new), PathPattern.rootOf(path)));
            }
            if (path != null && owner != ARCHIVE && !Stores.isDatabase(path)) {
                sourceColumns.put(
                        owner,
                        shared.computeIfAbsent(
                                Map.entry(path, job.settingsOf(owner)),
                                side -> new FolderValues(
                                        job,
                                        side.getValue(),
                                        PathPattern.source(side.getKey())
                                                .withShardNames(
                                                        job.shardScheme().names()))));
            }
        }
    }

    /** Whether the job has a range, and its archive's pattern spells out a folder {@code name=value} below a placeholder. */
    public static boolean seesPartOfArchive(Job job) {
        return job.range() != null && PathPattern.archive(job).names().stream().anyMatch(NamePattern::spellsOutValue);
    }

    /** Whether a file lies under another value of such a folder, and so is no part of the job. */
    public boolean liesOutside(StoredFile file) {
        return seesPartOfArchive && file.path().startsWith(archiveRoot) && archive.leadsToOtherValue(file.path());
    }

    /** The archive's top folder, which ends in a slash. */
    public String archiveRoot() {
        return archiveRoot;
    }

    /** The sources' top folders, each ending in a slash. None lies in another, so a file is listed once. */
    public List<String> sourceRoots() {
        return sourceRoots;
    }

    /** The top folders of both sides, the archive's last. */
    public List<String> roots() {
        return Stream.concat(sourceRoots.stream(), Stream.of(archiveRoot)).toList();
    }

    /** Refuses a work store, ending in a slash, whose writes could land in the input. */
    public void requireApart(String workFolder) {
        for (String input : roots()) {
            if (Locations.overlap(workFolder, input)) {
                throw new BadInputException(
                        input + " overlaps the work store " + workFolder + "; keep state outside the input");
            }
        }
    }

    /** Such a folder could never be read, and the ledger would show it to every reader. */
    public void requireNoLogin() {
        JobRules.require(
                Stream.concat(
                                Stream.of(job.archivePath()),
                                job.sources().stream().map(Job.Source::path))
                        .noneMatch(
                                path -> path != null && WITH_LOGIN.matcher(path).lookingAt()),
                "an s3:// path cannot hold keys; give them in a profile, or in the AWS_ variables");
        JobRules.require(
                job.profiles().values().stream().noneMatch(name -> name.contains("://")),
                "a profile is a name in the AWS configuration, and no URL");
    }

    /** A shard's source folder for messages, spelt without leading zeros; null while the shard is not exported. */
    public @Nullable String sourceFolder(int shard) {
        return sourceFolder(shard, 0);
    }

    /** The same with the shard's number padded to {@code width} digits. */
    public @Nullable String sourceFolder(int shard, int width) {
        String path = job.sources().get(shard).path();
        return path == null
                ? null
                : PathPattern.source(path)
                        .withShardNames(job.shardScheme().names())
                        .folderOf(shard, width);
    }

    public Job job() {
        return job;
    }

    SourceFolders sourceFolders() {
        return sourceFolders;
    }

    /** Whether the file is passed over or refused under any job. */
    public static boolean holdsNoRows(StoredFile file) {
        return special(file, NO_SHARD) != null;
    }

    /** Whether query engines pass over a file or folder of this name. */
    public static boolean isHidden(String name) {
        return name.startsWith("_") || name.startsWith(".");
    }

    /** Whether a name has the ending that Hadoop gives a copy until it is complete. Spark passes over such a name. */
    static boolean isUnfinishedCopy(String name) {
        return name.endsWith(COPYING);
    }

    /** The path up to its last slash. */
    public static String folderOf(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    /** What a file below {@link #archiveRoot} or one of the {@link #sourceRoots} is. */
    public FileRole classify(StoredFile file) {
        return file.path().startsWith(archiveRoot) ? classifyArchive(file) : classifySource(file);
    }

    /** The owner that {@link #classify} gives, without the cost of reading an archive path's values. */
    public int ownerOf(StoredFile file) {
        return file.path().startsWith(archiveRoot) ? ARCHIVE : first(shardsOf(file));
    }

    /** Reads the ends of a {@link Skipped} file. Null means that it holds no rows, and is passed over. */
    public @Nullable Refusal examineSkipped(StoredFile file, Store store) throws IOException {
        int owner = ownerOf(file);
        if (ParquetRows.mayLieIn(file, store)) {
            return new Skipped(owner).refusal(file.path(), "holds Parquet rows");
        }
        return special(file, owner) == null && CsvRows.mayLieIn(file, store, job, owner)
                ? new Skipped(owner).refusal(file.path(), "may hold CSV rows")
                : null;
    }

    private FileRole classifyArchive(StoredFile file) {
        if (job.archiveSettings().table() != null) {
            return FileRole.Data.inTable();
        }
        if (liesOutside(file)) {
            return new PassedOver(ARCHIVE);
        }
        String path = file.path();
        FileRole special = special(file, ARCHIVE);
        if (special != null) {
            return special;
        }
        Skip skip = skips.get(ARCHIVE);
        List<String> skipped = skip == null ? List.of() : skip.matches(path).toList();
        if (!skipped.isEmpty()) {
            return skipped.stream().anyMatch(name -> isHidden(name) || isUnfinishedCopy(name))
                    ? new PassedOver(ARCHIVE)
                    : new Skipped(ARCHIVE);
        }
        List<PathMatch> matches = archive.match(path);
        if (matches.isEmpty()) {
            return unmatched(
                    "does not match the archive's pattern " + job.archivePath() + ": " + archive.explain(path));
        }
        if (matches.size() > 1) {
            return unmatched("matches the archive's pattern " + job.archivePath() + " in more than one way");
        }
        PathMatch match = matches.getFirst();
        if (match.shard() >= job.shardCount()) {
            return unmatched("names shard " + match.shard() + ", but the job's last is " + (job.shardCount() - 1));
        }
        int end = archive.end(path);
        if (path.indexOf("/_", end - 1) >= 0 || path.indexOf("/.", end - 1) >= 0) {
            return new Faulty(
                    ARCHIVE,
                    Code.PATH_HIDDEN,
                    "is hidden by a name that starts with _ or a dot: query engines skip it, and clean-up jobs delete it;"
                            + " if it is no part of the table, name it under skip");
        }
        boolean emptySegment = path.indexOf("//", archiveRoot.length() - 1) >= 0;
        return withoutNullKeys(archiveFolders.ofArchive(path, match, emptySegment));
    }

    /** 0.3.0 took the folder for NULL as text, and its releases must still be audited. So such a file is read, and faulted. */
    private FileRole withoutNullKeys(FileRole.Data role) {
        List<String> nulls = job.key().stream()
                .filter(column -> role.pathValues().containsKey(column)
                        && Encoding.isNull(requireNonNull(role.pathValues().get(column)), 0))
                .toList();
        if (nulls.isEmpty()) {
            return role;
        }
        String cause = "lies in the folder for NULL of the key column " + nulls.getFirst();
        Map<String, byte[]> values = new HashMap<>(role.pathValues());
        try {
            for (String column : nulls) {
                values.put(column, Values.parse(job.typeOf(column), FolderText.NULL_FOLDER));
            }
        } catch (InvalidValueException noTextType) {
            return new Faulty(ARCHIVE, Code.NULL_KEY, cause);
        }
        return new FileRole.Data(
                ARCHIVE,
                role.pathShard(),
                values,
                role.folderValues(),
                role.emptySegment(),
                new Refusal(Code.NULL_KEY, cause));
    }

    private static Faulty unmatched(String cause) {
        return new Faulty(ARCHIVE, Code.PATH_UNMATCHED, cause);
    }

    private FileRole classifySource(StoredFile file) {
        String path = file.path();
        BitSet shards = shardsOf(file);
        int owner = first(shards);
        if (owner != NO_SHARD && Stores.isDatabase(path)) {
            return new FileRole.Data(owner, owner, Map.of());
        }
        FileRole special = special(file, owner);
        if (special != null) {
            return special;
        }
        if (shards.cardinality() > 1) {
            return new Faulty(owner, Code.PATH_UNMATCHED, ambiguity(shards));
        }
        if (owner != NO_SHARD) {
            return skips(owner, path)
                    ? new Skipped(owner)
                    : requireNonNull(sourceColumns.get(owner)).ofSource(path, owner);
        }
        boolean skipped = !skips.isEmpty()
                && sourceFolders.listedWith(path).stream()
                        .mapToObj(skips::get)
                        .distinct()
                        .anyMatch(skip ->
                                skip != null && skip.matches(path).findAny().isPresent());
        return skipped ? new Skipped(NO_SHARD) : new Faulty(NO_SHARD, Code.PATH_UNMATCHED, "lies in no shard's folder");
    }

    static String ambiguity(BitSet shards) {
        return "fits the source paths of shards %s alike; spell out more of the path in place of {*}"
                .formatted(ShardSet.format(shards.stream().boxed().toList()));
    }

    /** Whether the shard's {@code skip} names a file or folder of its source, or a folder above it. */
    boolean skips(int shard, String path) {
        Skip skip = skips.get(shard);
        return skip != null
                && path.startsWith(skip.root())
                && skip.matches(path).findAny().isPresent();
    }

    /** A link counts for each shard whose folder it could stand for or lead to. */
    BitSet shardsOf(StoredFile file) {
        return file.regular() ? sourceFolders.holding(file.path()) : sourceFolders.overlapping(file.path() + "/");
    }

    private static int first(BitSet shards) {
        return shards.isEmpty() ? NO_SHARD : shards.nextSetBit(0);
    }

    /** The role of a file that holds no rows wherever it lies, or null for any other. */
    private static @Nullable FileRole special(StoredFile file, int owner) {
        String path = file.path();
        if (!file.regular()) {
            return new Faulty(owner, Code.NOT_A_REGULAR_FILE, file.irregularity());
        }
        TableFormat table = TableFormat.of(path);
        if (table != null) {
            return new Faulty(owner, Code.TABLE_FORMAT, table.cause());
        }
        if (path.endsWith("/") || path.endsWith(HADOOP_MARKER)) {
            return file.size() == 0 ? new PassedOver(owner) : new Faulty(owner, Code.PATH_UNMATCHED, FULL_MARKER);
        }
        // Jobs write a summary into _SUCCESS, so unlike a marker it need not be empty.
        return path.endsWith(SUCCESS) || isChecksum(path) || RdsReport.isOne(path) ? new PassedOver(owner) : null;
    }

    private static boolean isChecksum(String path) {
        if (!path.endsWith(".crc")) {
            return false;
        }
        int name = path.lastIndexOf('/') + 1;
        return path.charAt(name) == '.' && path.length() - name > ".crc".length();
    }
}
