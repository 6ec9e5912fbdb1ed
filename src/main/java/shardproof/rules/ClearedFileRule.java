package shardproof.rules;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.CsvDialect;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.manifest.Page;
import shardproof.manifest.PageList;
import shardproof.manifest.Span;
import shardproof.row.Column;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ObligationText;
import shardproof.store.Stores;

/**
 * A source file that an obligation covers may be deleted at any time, so it never counts as a file of a job's archive.
 *
 * @param covering obligations of one job and kind, with equal terms and source settings
 */
public record ClearedFileRule(Job job, List<Obligation> covering) {
    /** One rule for each group of the obligations for whose files the archive has to be searched. */
    public static List<ClearedFileRule> of(Job job, Collection<Obligation> obligations) {
        return obligations.stream()
                .filter(Obligation::covers)
                .collect(Collectors.groupingBy(
                        owed -> List.of(
                                owed.job(),
                                owed.kind(),
                                owed.terms(),
                                cover(owed).export().settings()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .map(group -> new ClearedFileRule(job, group))
                .filter(ClearedFileRule::needsSearch)
                .toList();
    }

    /** The pages on which an archive file may be listed. Only a local file stays the same under another path. */
    public List<Page> pages() {
        return pagesIn(folder -> Locations.overlap(folder, archive()) || areLocal(folder))
                .filter(page ->
                        liesInArchive(page.span()) || areLocal(page.span().first()))
                .toList();
    }

    /** The manifests that list the covered files whose pages the ledger lacks. */
    public List<String> manifestsOfOtherFiles() {
        return covers().filter(cover -> cover.pages() == null)
                .map(Obligation.Cover::manifest)
                .toList();
    }

    public List<String> manifests() {
        return covers().map(Obligation.Cover::manifest).distinct().toList();
    }

    public Refusal found(String path) {
        return Refusal.at(
                Code.RELEASED_FILE_IN_ARCHIVE,
                path,
                "may be deleted on " + grounds() + ", so it cannot count as an archive file."
                        + " Since a list of files to delete may still name this path, put a copy under another name in its place,"
                        + " or give the archive another folder"
                        + (first().kind() == Obligation.Kind.RELEASE || !first().isOpen()
                                ? ""
                                : ", or `withdraw` that obligation if nothing will be deleted on it"));
    }

    /**
     * Whether a lost manifest leaves a doubt about a shard. It leaves none if the job could not read those files, or if they
     * hold only the rows of its own other shards, and so cannot stand in for this one's.
     */
    public boolean doubts(int shard) {
        return !ofOtherShards(shard) && couldBeRead();
    }

    /** Whether the job knows every column that the covered files must have. The reader refuses a file with any other. */
    public boolean couldBeRead() {
        Set<String> known = namesHere();
        Terms terms = first().terms();
        return namesSayNothing()
                || terms.columns().stream()
                        .filter(column -> !terms.optional().contains(column.name()) && column.defaultValue() == null)
                        .noneMatch(column -> Collections.disjoint(known, side().namesInFiles(column.name())));
    }

    /** A time by which every covered file had been made. {@code now} serves where a certificate is unknown. */
    public Instant madeBefore(Instant now) {
        return covering.stream()
                .map(owed -> certificate(owed)
                        .map(signed -> Instant.parse(signed.verifiedAt()))
                        .orElse(now))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    /**
     * Why nothing may go although the manifest is lost; null if it may.
     *
     * @param older archive files that were made before the obligations, and so may be their files under other names
     */
    public @Nullable Refusal withoutManifest(List<String> older) {
        String suspect = pages().stream().anyMatch(page -> liesInArchive(page.span()))
                ? archive()
                : older.stream().findFirst().orElse(null);
        return suspect == null
                ? null
                : Refusal.at(
                        Code.RELEASED_FILE_IN_ARCHIVE,
                        suspect,
                        "may be among the files that may be deleted on " + grounds()
                                + ", whose manifest is lost."
                                + " Copy the files of its manifest/, as `manifest --out` or a bundle saved them, into"
                                + " the work store's evidence/, or verify a copy of this archive in a new folder");
    }

    /** To move a file into its own archive is a repair, and a job that shares no column with it could not read it. */
    private boolean needsSearch() {
        Terms terms = first().terms();
        // The terms of a release by an earlier version may name a later archive than its certificate does.
        String own = certificate(first()).map(Certificate::archivePath).orElse(terms.archivePath());
        return !archive().startsWith(Locations.topFolder(own))
                && (namesSayNothing() || !Collections.disjoint(namesHere(), knownNames(terms.columns(), side())));
    }

    private boolean namesSayNothing() {
        return CsvDialect.lacksHeader(job.archiveSettings()) || CsvDialect.lacksHeader(side());
    }

    /** No edit moves released rows to another shard, if their placing is known. */
    private boolean ofOtherShards(int shard) {
        Terms terms = first().terms();
        boolean placedAlike = first().kind() == Obligation.Kind.RELEASE
                ? terms.placing() != null
                : Placing.of(job).equals(terms.placing()) && Objects.equals(job.range(), terms.range());
        return job.name().equals(first().job())
                && placedAlike
                && covering.stream().noneMatch(owed -> owed.shard() == shard);
    }

    private String grounds() {
        return covering.size() == 1
                ? ObligationText.describe(first())
                : "a " + first().kind().word() + " of the job " + first().job();
    }

    private boolean liesInArchive(Span span) {
        return span.mayHoldFilesOf(archive());
    }

    private Set<String> namesHere() {
        return knownNames(job.columns(), job.archiveSettings());
    }

    /** The names that a side's files may have for their columns. The reader refuses a file with any other. */
    private static Set<String> knownNames(List<Column> columns, SideSettings side) {
        return Stream.concat(
                        columns.stream().flatMap(column -> side.namesInFiles(column.name()).stream()),
                        side.uncompared().stream())
                .collect(Collectors.toSet());
    }

    private static Optional<Certificate> certificate(Obligation owed) {
        try {
            return owed.certificate() == null ? Optional.empty() : Optional.of(Certificate.parse(owed.certificate()));
        } catch (BadEvidenceException e) {
            // Earlier versions imported releases without looking at them.
            return Optional.empty();
        }
    }

    private Stream<Page> pagesIn(Predicate<String> folders) {
        return covers().flatMap(cover -> Stream.ofNullable(cover.pages()))
                .filter(pages -> !pages.isEmpty() && folders.test(PageList.folderOf(pages)))
                .flatMap(List::stream);
    }

    private boolean areLocal(String source) {
        return !Stores.isRemote(archive()) && !Stores.isRemote(source);
    }

    private Stream<Obligation.Cover> covers() {
        return covering.stream().map(ClearedFileRule::cover);
    }

    private static Obligation.Cover cover(Obligation owed) {
        return requireNonNull(owed.cover());
    }

    private SideSettings side() {
        return cover(first()).export().settings();
    }

    private Obligation first() {
        return covering.getFirst();
    }

    private String archive() {
        return Locations.topFolder(job.archivePath());
    }
}
