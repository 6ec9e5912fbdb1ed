package shardproof.load;

import com.google.common.base.Strings;
import java.util.AbstractList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.RandomAccess;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import shardproof.common.Json;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.row.Column;
import shardproof.row.ColumnType;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.StoredFile;

/** The stores of a made-up job, of which no file is held: each follows from its number. Files of a side are alike.
 *
 * @param name of its job, and of its folders unless it is the only one
 * @param versions how often each archive file has been rewritten, if at all
 */
record Estate(
        int shards,
        int sourceFiles,
        int archiveFiles,
        long rows,
        long bytesPerSide,
        String name,
        boolean live,
        NavigableMap<Integer, Integer> versions) {
    private static final String ONLY_JOB = "load";

    static final Estate TARGET = new Estate(150, 100_000_000, 20_000_000, 2_000_000_000_000L, 300_000_000_000_000L);

    static final String SOURCE_ROOT = "s3://tallybook-exports/2027-01-05/";
    static final String ARCHIVE_ROOT = "s3://tallybook-archive/revisions/";

    /** With the place given, no control node is asked for its own, so none looks for keys or for an endpoint. */
    private static final SideSettings AT_AMAZON = SideSettings.NONE.withAt(List.of(Place.AMAZON.name()));

    Estate(int shards, int sourceFiles, int archiveFiles, long rows, long bytesPerSide) {
        this(shards, sourceFiles, archiveFiles, rows, bytesPerSide, ONLY_JOB, false, new ConcurrentSkipListMap<>());
    }

    /** The same as one of many, with its own folders and columns. */
    Estate asTable(String table, boolean isLive) {
        return new Estate(
                shards, sourceFiles, archiveFiles, rows, bytesPerSide, table, isLive, new ConcurrentSkipListMap<>());
    }

    /** Gives an archive file a new version. It is taken to hold no row of a shard that has a verdict. */
    void rewrite(int file) {
        versions.merge(file, 1, Integer::sum);
    }

    private String own(String root) {
        return name.equals(ONLY_JOB) ? root : root + name + "/";
    }

    /** The same proportions with another number of files. */
    Estate scaledTo(long files, int shardCount) {
        double scale = (double) files / (double) files();
        return new Estate(
                shardCount,
                (int) Math.round(sourceFiles * scale),
                (int) Math.round(archiveFiles * scale),
                Math.round((double) rows * scale),
                Math.round((double) bytesPerSide * scale));
    }

    long files() {
        return (long) sourceFiles + archiveFiles;
    }

    Job job() {
        String archivePath = own(ARCHIVE_ROOT) + "workspace_id={workspace_id}/";
        List<Column> columns = List.of(
                new Column("workspace_id", ColumnType.UUID),
                new Column("revision_id", ColumnType.UUID),
                new Column(name.equals(ONLY_JOB) ? "body" : name, ColumnType.STRING));
        return new Job(
                        name,
                        columns,
                        List.of("workspace_id", "revision_id"),
                        "workspace_id",
                        Json.sha256("a map that nobody reads"),
                        Collections.nCopies(
                                shards,
                                new Job.Source(
                                        own(SOURCE_ROOT) + "shard-{shard}/", "2027-01-05T00:00:00Z", null, AT_AMAZON)),
                        archivePath,
                        Job.DEFAULT_OFFENDER_CAP)
                .withArchive(archivePath, live, null, AT_AMAZON);
    }

    Side side(String path) {
        return new Side(this, path.startsWith(ARCHIVE_ROOT));
    }

    /** One side's files, in the order of their paths. */
    record Side(Estate estate, boolean archive) {
        private static final HexFormat HEX = HexFormat.of();

        int files() {
            return archive ? estate.archiveFiles : estate.sourceFiles;
        }

        long fileBytes() {
            return estate.bytesPerSide / files();
        }

        long fileRows() {
            return estate.rows / files();
        }

        int owner(int file) {
            return archive ? FileRole.ARCHIVE : (int) ((long) file * estate.shards / files());
        }

        /** The number of the first file after {@code file} that has another owner. */
        int ownerEnd(int file) {
            return archive ? files() : firstOf(owner(file) + 1);
        }

        long rewrites(int from, int to) {
            return archive
                    ? estate.versions.subMap(from, to).values().stream()
                            .mapToLong(Integer::longValue)
                            .sum()
                    : 0;
        }

        StoredFile file(int file) {
            return new StoredFile(path(file), fileBytes(), "e:" + noise(file) + noise(~file), true);
        }

        /** As RDS names its parts, and with 20 archive files to 7 workspaces. */
        String path(int file) {
            if (archive) {
                long workspace = file * 7L / 20;
                long step = Long.divideUnsigned(-1, files() * 7L / 20 + 1);
                UUID id = new UUID(workspace * step + Long.remainderUnsigned(mix(workspace), step), mix(~workspace));
                return estate.own(ARCHIVE_ROOT) + "workspace_id=" + id + "/part-"
                        + padded(file - Math.ceilDiv(workspace * 20, 7), 5) + ".zstd.parquet";
            }
            int shard = owner(file);
            return estate.own(SOURCE_ROOT) + "shard-" + padded(shard, estate.shards > 1000 ? 5 : 3)
                    + "/ledger/public.revisions/1/part-"
                    + padded(file - firstOf(shard), files() / estate.shards < 1_000_000 ? 6 : 9) + "-"
                    + new UUID(mix(shard), mix(~shard)) + "-c000.gz.parquet";
        }

        int start(PathRange range) {
            return range.after() == null ? 0 : countUpTo(range.after());
        }

        int end(PathRange range) {
            return range.upTo() == null ? files() : countUpTo(range.upTo());
        }

        /** A view, whose paths are made when they are asked for. */
        List<String> paths(int from, int to) {
            return new Paths(this, from, to);
        }

        int countUpTo(String path) {
            return Math.abs(Collections.binarySearch(paths(0, files()), path) + 1);
        }

        private int firstOf(int shard) {
            return (int) Math.ceilDiv((long) shard * files(), estate.shards);
        }

        private static String noise(long seed) {
            return HEX.toHexDigits(mix(seed));
        }

        private static long mix(long seed) {
            return new SplittableRandom(seed).nextLong();
        }

        private static String padded(long number, int width) {
            return Strings.padStart(Long.toString(number), width, '0');
        }
    }

    private static final class Paths extends AbstractList<String> implements RandomAccess {
        private final Side side;
        private final int from;
        private final int to;

        Paths(Side side, int from, int to) {
            this.side = side;
            this.from = from;
            this.to = to;
        }

        @Override
        public String get(int index) {
            return side.path(from + index);
        }

        @Override
        public int size() {
            return to - from;
        }
    }
}
