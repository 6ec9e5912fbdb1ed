package shardproof.task;

import com.fasterxml.jackson.annotation.JsonTypeName;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import shardproof.job.ArchivePaths;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.manifest.Span;
import shardproof.store.PathRange;
import shardproof.store.Place;

/** Follows the files that a certificate or a release covers. */
public sealed interface CustodyTask<R extends Result> extends Task<R> {
    /** Fingerprints the released files of some manifest pages. */
    @JsonTypeName("enroll")
    record FingerprintFiles(List<Page> pages) implements CustodyTask<CustodyResult.Fingerprints> {}

    /** Finds the files that lack a fingerprint in {@code roster}, the list of a release's files. */
    @JsonTypeName("match")
    record Match(List<FingerprintsRef> roster, List<Files> now) implements CustodyTask<CustodyResult.Matched> {}

    /**
     * Finds the files of {@code pages} that {@code now} has at the same versions.
     *
     * @param deletable true to name pages of those that may be deleted; false to name the first few paths in the archive, a table's delete and metadata files included
     */
    @JsonTypeName("covered")
    record Covered(List<Page> pages, List<Files> now, boolean deletable) implements CustodyTask<Result.Named> {}

    /** Counts the files that a {@link Covered} would call deletable, and writes nothing. */
    @JsonTypeName("count-deletable")
    record CountDeletable(List<Page> pages, List<Files> now) implements CustodyTask<CustodyResult.FileCount> {}

    /** Counts the files of these pages that were read, which leaves out markers such as {@code _SUCCESS}. */
    @JsonTypeName("count-data-files")
    record CountDataFiles(List<Page> pages) implements CustodyTask<CustodyResult.FileCount> {}

    /**
     * Looks in {@code now}, under any path, for the files with rows that {@code pages} and {@code nodes} list.
     *
     * @param nowNodes whose pages are searched as well as {@code now}
     * @param madeBefore if set, any local file that was made before this time counts too, since a manifest is lost
     * @param ownArchives the manifests of the archives of those files. A file of theirs does not count for its path alone.
     * @param onlyCovered whether to look only for the files that a release can print
     */
    @JsonTypeName("recognize")
    record Recognize(
            List<Page> pages,
            List<String> nodes,
            List<Files> now,
            List<String> nowNodes,
            By by,
            @Nullable Instant madeBefore,
            List<String> ownArchives,
            boolean onlyCovered)
            implements CustodyTask<CustodyResult.Recognized> {
        public Recognize(
                List<Page> pages,
                List<String> nodes,
                List<Files> now,
                List<String> nowNodes,
                By by,
                @Nullable Instant madeBefore,
                List<String> ownArchives) {
            this(pages, nodes, now, nowNodes, by, madeBefore, ownArchives, false);
        }

        public Recognize(List<Page> pages, List<String> nodes, List<Files> now, By by) {
            this(pages, nodes, now, List.of(), by, null, List.of());
        }

        public Recognize ofCovered() {
            return new Recognize(pages, nodes, now, nowNodes, by, madeBefore, ownArchives, true);
        }

        /** Equal content shows a copy. An equal version shows the very same local file. */
        public enum By {
            CONTENT,
            LOCAL_VERSION,
            /** The same path, or the same local file, whatever has been done to its name, mode or times. */
            SAME_FILE
        }
    }

    /** Finds which of the job's columns some of an export's files lack, by their paths and footers. */
    @JsonTypeName("find-traits")
    record FindTraits(Job.Source export, List<Page> pages)
            implements CustodyTask<CustodyResult.Traits>, Kept<CustodyResult.Traits> {}

    /** Finds the database tables whose exports are the files of {@code pages}, and of every {@code parts}th page of a node. */
    @JsonTypeName("find-tables")
    record FindTables(
            String topFolder, List<Page> pages, @Nullable String node, int part, int parts)
            implements CustodyTask<CustodyResult.Tables> {}

    /**
     * Lists a folder afresh, for the files in which a job has last seen the rows of some shards.
     *
     * @param shardsByNode nodes of that archive, or manifests that stand for them, with the shards that count in each
     * @param archive the job whose archive the folder is; null if each manifest stands for its source instead
     * @param places the names of the folder's store, if they are known. Elsewhere a folder is a namesake, and shows no file.
     * @param range the paths that this task answers for
     */
    @JsonTypeName("remains")
    record Remains(
            SortedMap<String, List<Integer>> shardsByNode,
            String folder,
            Map<String, String> profiles,
            @Nullable Job archive,
            List<Place> places,
            PathRange range)
            implements CustodyTask<CustodyResult.Recognized> {
        public Remains(
                SortedMap<String, List<Integer>> shardsByNode,
                String folder,
                Map<String, String> profiles,
                @Nullable Job archive,
                List<Place> places) {
            this(shardsByNode, folder, profiles, archive, places, PathRange.ALL);
        }
    }

    /** Cuts an archive into ranges for tasks of their own, by the pages of these nodes. It tries to make {@code least} or more. */
    @JsonTypeName("cut-archive")
    record CutArchive(List<String> nodes, int least) implements CustodyTask<CustodyResult.Cuts> {}

    /**
     * Finds whether a listing differs from an archive's node only in hard links of {@code released} files.
     *
     * @param now in the order of the node's pages
     */
    @JsonTypeName("unlinked")
    record Unlinked(String node, List<Files> now, List<Page> released)
            implements CustodyTask<CustodyResult.Recognized> {}

    /** Looks in {@code now} for all the files of a lost page, below another folder. None of them is later than {@code verifiedAt}. */
    @JsonTypeName("renamed")
    record Renamed(List<Span> spans, Instant verifiedAt, List<Files> now)
            implements CustodyTask<CustodyResult.Recognized> {}

    /**
     * Finds the local files of {@code now} that have not changed since {@code verifiedAt}, and are not those of an earlier archive.
     *
     * @param nodes of that archive, or manifests that have it, as far as the work store has kept them
     * @param spans of its files, which are found only whole
     */
    @JsonTypeName("unexplained")
    record Unexplained(Instant verifiedAt, List<String> nodes, List<Span> spans, List<Files> now)
            implements CustodyTask<CustodyResult.Recognized> {}

    /** Gives each of these local folders that exists a name that outlasts its renaming. */
    @JsonTypeName("name-folders")
    record NameFolders(List<String> folders) implements CustodyTask<CustodyResult.FolderIds> {}

    /** Finds the local files of {@code now} that lie below one of these folders, and have not changed since {@code verifiedAt}. */
    @JsonTypeName("in-folders")
    record InFolders(List<String> folderIds, Instant verifiedAt, List<Files> now)
            implements CustodyTask<CustodyResult.Recognized> {}

    /** Names one file of the folder, unless it has none outside {@code except}. It fails if the folder is at none of the known {@code places}. */
    @JsonTypeName("find-file")
    record FindFile(
            String folder, List<Place> places, @Nullable ArchivePaths except) implements CustodyTask<Result.Named> {}

    /** Finds a file of these pages whose footer has any of the job's {@code columns}. */
    @JsonTypeName("find-columns")
    record FindColumns(SideSettings side, List<Page> pages, List<String> columns)
            implements CustodyTask<Result.Named> {}

    /** Some released files' fingerprints in the evidence area, and the spans of their pages. */
    record FingerprintsRef(String sha256, List<Span> spans) {}
}
