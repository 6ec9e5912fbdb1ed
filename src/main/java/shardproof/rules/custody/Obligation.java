package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.common.Shared;
import shardproof.job.Job;
import shardproof.manifest.Page;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Terms;

/**
 * The record that some rows must survive, because their source may be gone.
 *
 * <pre>
 * PROVED, UNPROVED --a proof succeeds or fails--> PROVED, UNPROVED
 * BLANK            --the shard is VERIFIED------> SETTLED
 * any open state   --withdraw, unless a release-> WITHDRAWN
 * any open state   --retire---------------------> RETIRED
 * </pre>
 *
 * @param formerCover the source files, where an earlier version did not keep the whole {@code basis}
 * @param certificate the statement of the certificate that passed the gate, if it is known
 * @param tables the database tables that either side is an export of; null until somebody has looked
 * @param amendments null if there are none
 * @param sourceFolderId names the local folder of its source files through any renaming; null if none was recorded
 */
public record Obligation(
        String id,
        Kind kind,
        String job,
        int shard,
        Terms terms,
        String hashKey,
        @Nullable Digest digest,
        int reader,
        Home home,
        Decision.@Nullable Basis basis,
        @Nullable Cover formerCover,
        @Nullable String certificate,
        @Nullable Set<String> tables,
        State state,
        @Nullable Amendments amendments,
        @Nullable String sourceFolderId)
        implements Provable {

    private static final int ID_DIGITS = 32;

    public Obligation {
        Objects.requireNonNull(id);
        Objects.requireNonNull(kind);
        Objects.requireNonNull(job);
        Objects.requireNonNull(home);
        Objects.requireNonNull(state);
        terms = Shared.copyOf(terms);
        hashKey = Shared.copyOf(hashKey);
        basis = basis == null ? null : Shared.copyOf(basis);
        certificate = certificate == null ? null : Shared.copyOf(certificate);
        tables = tables == null ? null : ImmutableSortedSet.copyOf(tables);
        amendments = amendments == null || amendments.equals(Amendments.NONE) ? null : Shared.copyOf(amendments);
    }

    /** One as the gate records it. */
    public Obligation(
            String id,
            Kind kind,
            String job,
            int shard,
            Terms terms,
            String hashKey,
            @Nullable Digest digest,
            int reader,
            Home home,
            Decision.@Nullable Basis basis,
            @Nullable Cover formerCover,
            @Nullable String certificate,
            @Nullable Set<String> tables,
            State state) {
        this(
                id,
                kind,
                job,
                shard,
                terms,
                hashKey,
                digest,
                reader,
                home,
                basis,
                formerCover,
                certificate,
                tables,
                state,
                null,
                null);
    }

    /** The command whose gate recorded it. */
    public enum Kind {
        CERTIFICATE,
        CHECK,
        RELEASE;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Where it stands. The class header has the transitions. */
    public enum State {
        /** The last look at its home found the rows. */
        PROVED,
        UNPROVED,
        /** Something may be owed of which the ledger has no digest. */
        BLANK,
        /** A placeholder obligation whose shard has been VERIFIED since. It is kept only for the files that it covers. */
        SETTLED,
        WITHDRAWN,
        RETIRED;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /**
     * Source files that may be deleted at any time.
     *
     * @param pages null if only the manifest knows them
     */
    public record Cover(
            String manifest, Job.Source export, @Nullable List<Page> pages) {}

    /** An id that every replica works out alike, for a record that no leader gave a random one. */
    public static String idOf(Object... parts) {
        return Json.sha256(parts).substring(0, ID_DIGITS);
    }

    /** Stands for a release of the shard that the ledger may have lost. */
    public static Obligation blank(String id, String job, int shard, Terms terms, String hashKey) {
        return new Obligation(
                id,
                Kind.CHECK,
                job,
                shard,
                terms,
                hashKey,
                null,
                0,
                Home.of(terms, null),
                null,
                null,
                null,
                null,
                State.BLANK);
    }

    /** The files of its source; null if they are not known. */
    public @Nullable Cover cover() {
        return basis == null
                ? formerCover
                : new Cover(
                        basis.manifest(),
                        basis.source().export(),
                        basis.source().pages());
    }

    /** Whether the files of its {@link #cover} may still be deleted, so that they count as no archive. */
    public boolean covers() {
        return (basis != null || formerCover != null) && state != State.WITHDRAWN;
    }

    @JsonIgnore
    public boolean isOpen() {
        return state == State.PROVED || state == State.UNPROVED || state == State.BLANK;
    }

    @JsonIgnore
    public boolean isBlank() {
        return state == State.BLANK;
    }

    public Obligation with(State next) {
        return with(home, tables, next);
    }

    public Obligation with(Home found, @Nullable Set<String> names, State next) {
        return new Obligation(
                id,
                kind,
                job,
                shard,
                terms,
                hashKey,
                digest,
                reader,
                found,
                basis,
                formerCover,
                certificate,
                names,
                next,
                amendments,
                sourceFolderId);
    }

    public Obligation withSourceFolderId(@Nullable String folderId) {
        return new Obligation(
                id,
                kind,
                job,
                shard,
                terms,
                hashKey,
                digest,
                reader,
                home,
                basis,
                formerCover,
                certificate,
                tables,
                state,
                amendments,
                folderId);
    }

    public Obligation amendedBy(@Nullable Amendments more) {
        return with(Amendments.of(this).and(more));
    }

    Obligation withoutDoubts() {
        Amendments all = Amendments.of(this);
        return with(new Amendments(all.fills(), all.extensions()));
    }

    private Obligation with(Amendments all) {
        return all.equals(Amendments.of(this))
                ? this
                : new Obligation(
                        id,
                        kind,
                        job,
                        shard,
                        terms,
                        hashKey,
                        digest,
                        reader,
                        home,
                        basis,
                        formerCover,
                        certificate,
                        tables,
                        state,
                        all,
                        sourceFolderId);
    }

    /** After a reader's own reading has given the digest. */
    Obligation readBy(int other) {
        return other <= reader
                ? this
                : new Obligation(
                        id,
                        kind,
                        job,
                        shard,
                        terms,
                        hashKey,
                        digest,
                        other,
                        home,
                        basis,
                        formerCover,
                        certificate,
                        tables,
                        state,
                        amendments,
                        sourceFolderId);
    }

    /** For a release of an earlier version, whose terms have become known. */
    public Obligation withTerms(Terms known, Digest rows) {
        return new Obligation(
                id,
                kind,
                job,
                shard,
                known,
                hashKey,
                rows,
                reader,
                home,
                basis,
                formerCover,
                certificate,
                tables,
                state,
                amendments,
                sourceFolderId);
    }

    /** Leaves out the hash key. */
    @Override
    public String toString() {
        return kind.word() + " " + id + " of " + job + ", shard " + shard + ": " + state.word();
    }
}
