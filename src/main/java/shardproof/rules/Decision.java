package shardproof.rules;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.common.Shared;
import shardproof.format.ReaderVersion;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.manifest.PageList;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.OffenderList;
import shardproof.reconcile.SourceKeys;
import shardproof.reconcile.Verdict;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * A verdict on one generation of a shard's input.
 *
 * @param code the kind of cause, for every refusal and for an archive that has lost released rows
 * @param basis null if and only if the verdict is REFUSED
 * @param statement what the certificate signs, if the verdict is VERIFIED
 * @param reader the last {@link #READER} whose rules the files have been held to
 * @param keepsRows whether the reason says to keep every archive row that the offences list
 * @param keptFor the id of the obligation that the reason gives for that, if it gives one
 * @param path under REFUSED, the first file or folder that is at fault, if one is
 */
public record Decision(
        int shard,
        long generation,
        Verdict verdict,
        @Nullable Code code,
        @Nullable String reason,
        @Nullable Basis basis,
        @Nullable Offences offences,
        @Nullable String statement,
        int reader,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepsRows,
        @Nullable String keptFor,
        @Nullable String path) {

    public static final int READER = ReaderVersion.CURRENT;

    public Decision {
        code = code == null && verdict == Verdict.REFUSED ? Code.UNSPECIFIED : code;
        statement = statement == null ? null : Shared.copyOf(statement);
    }

    public Decision(
            int shard,
            long generation,
            Verdict verdict,
            @Nullable Code code,
            @Nullable String reason,
            @Nullable Basis basis,
            @Nullable Offences offences,
            @Nullable String statement,
            int reader) {
        this(shard, generation, verdict, code, reason, basis, offences, statement, reader, false, null, null);
    }

    public static Decision refused(int shard, long generation, Refusal refusal) {
        return new Decision(
                shard,
                generation,
                Verdict.REFUSED,
                refusal.code(),
                refusal.reason(),
                null,
                null,
                null,
                READER,
                false,
                null,
                refusal.path());
    }

    public Decision withAdvice(String advice) {
        return copy(code, reason == null ? advice : reason + ". Also, " + advice, reader);
    }

    public boolean listsExtraKeys() {
        return offences != null && offences.hasExtraRows();
    }

    /**
     * Whether a repair by this list could remove or overwrite a row of a release that it did not know. The altered
     * keys of 0.4.0 and earlier do not count: such a list stood through releases, and replay must agree.
     */
    public boolean endangersArchiveRows() {
        return listsExtraKeys() || (reader > 1 && offences != null && offences.has(Offender.Kind.ALTERED));
    }

    /** The same verdict, as borne out by the given reader. */
    Decision confirmedBy(int other) {
        return copy(code, reason, other);
    }

    public Objection objection() {
        return new Objection(code, reason);
    }

    public Decision withObjection(Objection other) {
        return copy(other.code(), other.reason(), reader);
    }

    private Decision copy(@Nullable Code code, @Nullable String reason, int reader) {
        return new Decision(
                shard, generation, verdict, code, reason, basis, offences, statement, reader, keepsRows, keptFor, path);
    }

    /** What stops the deletion of a released source whose shard is VERIFIED. Nothing does if there is no code. */
    public record Objection(@Nullable Code code, @Nullable String reason) {}

    /**
     * What a verdict is bound to.
     *
     * @param manifest the SHA-256 of the manifest's root
     * @param archiveNode the SHA-256 of the archive's node, which has {@code archivePages} pages
     * @param archiveFiles under {@code archive.live}, the digest of the archive files that hold the shard's rows
     * @param keys those of the source, or of a top-up's later rows, by which a proof can pick rows; null if they are not kept
     */
    public record Basis(
            String manifest,
            String archiveNode,
            int archivePages,
            long archiveRows,
            Source source,
            @Nullable Digest archiveFiles,
            @Nullable SourceKeys keys) {
        /** A pick by more keys would read the archive over a dozen times. */
        private static final long MOST_KEYS = 1 << 28;

        public Basis {
            requireNonNull(manifest);
            requireNonNull(archiveNode);
            requireNonNull(source);
        }

        public Basis(
                String manifest,
                String archiveNode,
                int archivePages,
                long archiveRows,
                Source source,
                @Nullable Digest archiveFiles) {
            this(manifest, archiveNode, archivePages, archiveRows, source, archiveFiles, null);
        }

        /** The digest that a VERIFIED gives the shard's archive rows, and that its obligations owe. */
        public Digest rows() {
            return source.shardRows();
        }

        public Basis withSource(String root, Source other) {
            return new Basis(root, archiveNode, archivePages, archiveRows, other, archiveFiles, keys);
        }

        public Basis withKeys(SourceKeys found) {
            boolean useful = found.rows() > 0 && found.rows() <= MOST_KEYS;
            return new Basis(
                    manifest, archiveNode, archivePages, archiveRows, source, archiveFiles, useful ? found : null);
        }
    }

    /**
     * All that is needed of a source once its files are gone.
     *
     * @param files the digest of its listing
     * @param rows the digest of its compared rows
     * @param encoding names the columns and algorithms under which {@code rows} was made
     * @param outsideRows how many rows lay outside the job's range
     * @param topUp null if the source has all of its shard's rows
     * @param nullRows those of the {@code outsideRows} with NULL in the range's column; null if none lie outside, or they were not counted
     */
    public record Source(
            Job.Source export,

            @JsonSerialize(using = PageList.PagesSerializer.class)
            @JsonDeserialize(using = PageList.PagesDeserializer.class)
            List<Page> pages,

            Digest files,
            Digest rows,
            String encoding,
            long outsideRows,
            @Nullable TopUp topUp,
            @Nullable Long nullRows) {
        public Source {
            requireNonNull(export);
            pages = PageList.copyOf(pages);
            requireNonNull(files);
            requireNonNull(rows);
            requireNonNull(encoding);
        }

        public Source(
                Job.Source export, List<Page> pages, Digest files, Digest rows, String encoding, long outsideRows) {
            this(export, pages, files, rows, encoding, outsideRows, null, null);
        }

        /** The rows that the database has, which for a top-up are the later ones. */
        public Digest exportedRows() {
            return topUp == null ? rows : topUp.later();
        }

        /** All rows of the shard, with those of a top-up's base. */
        public Digest shardRows() {
            return topUp == null ? rows : topUp.whole();
        }

        public Source with(TopUp parts) {
            return new Source(export, pages, files, rows, encoding, outsideRows, parts, nullRows);
        }

        public Source withPages(List<Page> others) {
            return new Source(export, others, files, rows, encoding, outsideRows, topUp, nullRows);
        }

        public Source withNullRows(long counted) {
            return new Source(
                    export, pages, files, rows, encoding, outsideRows, topUp, outsideRows == 0 ? null : counted);
        }
    }

    /**
     * The listed keys, and the totals by kind, which are lower bounds unless {@code exact}.
     *
     * @param totalsByColumn how many of the listed {@code altered} keys differ in each column, where that is known
     * @param allArchiveFiles under {@code archive.live}, the sum of all shards' {@link Basis#archiveFiles}, if an offender tells of a copy that may lie in any of them
     */
    public record Offences(
            OffenderList listed,
            boolean truncated,
            Map<Offender.Kind, Long> totals,
            boolean exact,
            @Nullable Map<String, Long> totalsByColumn,
            @Nullable Digest allArchiveFiles,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keysRepeat) {
        /** For a released source, which has no keys left to join. */
        public static final Offences UNKNOWN = new Offences(OffenderList.EMPTY, false, Map.of(), false, null, null);

        /** For a job with a unique key. */
        public Offences(
                OffenderList listed,
                boolean truncated,
                Map<Offender.Kind, Long> totals,
                boolean exact,
                @Nullable Map<String, Long> totalsByColumn,
                @Nullable Digest allArchiveFiles) {
            this(listed, truncated, totals, exact, totalsByColumn, allArchiveFiles, false);
        }

        /** The kinds under which archive rows are listed that no source row stands for. See {@link Offender#hasExtraRows}. */
        public Set<Offender.Kind> kindsOfExtraRows() {
            return keysRepeat ? Set.of(Offender.Kind.EXTRA, Offender.Kind.ALTERED) : Set.of(Offender.Kind.EXTRA);
        }

        public boolean hasExtraRows() {
            return kindsOfExtraRows().stream().anyMatch(this::has);
        }

        public boolean has(Offender.Kind kind) {
            return totals.getOrDefault(kind, 0L) > 0;
        }
    }
}
