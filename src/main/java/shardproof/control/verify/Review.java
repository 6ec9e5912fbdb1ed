package shardproof.control.verify;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.certificate.GivenUp;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.listing.Findings;
import shardproof.control.listing.LiveArchive;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.runtime.TaskFailures;
import shardproof.control.scans.ListingSnapshot;
import shardproof.control.scans.ScanStage;
import shardproof.control.tasks.Session;
import shardproof.ledger.JobState;
import shardproof.ledger.VerdictCommand;
import shardproof.manifest.Changes;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Judge;
import shardproof.rules.ShardState;
import shardproof.task.ManifestTask;
import shardproof.task.Result;

/**
 * Holds the verdicts that stand against what a round has read again. Other content under the same listing voids them.
 * A failure to read shows no change, so it voids nothing, but the file may be lost for good: {@link Findings} then records a
 * doubt, and nothing may be deleted until a later read succeeds.
 */
final class Review {
    private static final String OTHER_CONTENT = "a second read found other content under the same listing";
    private static final String OTHER_RULES = "today's rules do not bear out the verdict as it was given";

    private final Session session;
    private final ListingSnapshot listing;
    private final ScanStage sides;
    private final String caller;
    private final boolean afresh;
    private final Set<Integer> borneOut = new TreeSet<>();
    private final Set<Integer> voided = new HashSet<>();
    private @Nullable String unreadable;

    Review(ScanStage sides, String caller, boolean afresh) {
        this.sides = sides;
        session = sides.session();
        listing = sides.listing();
        this.caller = caller;
        this.afresh = afresh;
    }

    Set<Integer> borneOut() {
        return borneOut;
    }

    /** The shards whose generation this review has ended. */
    Set<Integer> voided() {
        return voided;
    }

    /** Why a standing verdict could be neither borne out nor voided. */
    @Nullable
    String unreadable() {
        return unreadable;
    }

    /** Reviews every shard's verdict, asked for or not, once the reading of the archive has ended, well or not. */
    CompletableFuture<Void> archive(CompletableFuture<ScanStage.Archive> read) {
        JobState state = listing.state();
        if (read.isCompletedExceptionally() && session.job.live()) {
            Refusal fault = liveFault(read);
            unreadable = fault == null ? null : fault.reason();
            return Futures.done();
        }
        if (read.isCompletedExceptionally()) {
            return TaskFailedException.of(read.exceptionNow()) instanceof Result.Refused refused
                            && refused.found() != null
                            && !state.standing().isEmpty()
                    ? raise(session.job.shards(), refused.found().reason())
                    : Futures.done();
        }
        return (session.job.live() ? ownFiles(read.join()) : allFiles(read.join()))
                .thenCompose(voided -> Findings.resolve(session, state));
    }

    /** What has ended the reading of a live archive, unless the next round gets past it. */
    static @Nullable Refusal liveFault(CompletableFuture<ScanStage.Archive> failed) {
        return TaskFailedException.of(failed.exceptionNow()) instanceof Result.Refused refused
                        && !LiveArchive.fileVanished(refused)
                ? Judge.summary(refused.refusals())
                : null;
    }

    private CompletableFuture<Void> allFiles(ScanStage.Archive archive) {
        List<String> nodes = listing.state().standing().stream()
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
        return Futures.each(
                        nodes,
                        node -> node.equals(archive.node())
                                ? same()
                                : otherContent(ManifestTask.Diff.ofNodes(
                                        node, archive.node(), null, ManifestTask.Diff.Scope.LOSSES)))
                .thenCompose(causes -> causes.stream()
                        .flatMap(Optional::stream)
                        .findFirst()
                        .map(cause -> raise(session.job.shards(), cause))
                        .orElseGet(Futures::done));
    }

    private CompletableFuture<Void> ownFiles(ScanStage.Archive archive) {
        Map<Integer, String> causes = new HashMap<>();
        return LiveArchive.filesByShard(sides, archive)
                .thenCompose(files -> LiveArchive.explain(sides, archive, files, causes)
                        .thenCompose(explained -> Futures.inTurn(
                                LiveArchive.changed(listing.state(), files),
                                shard -> raise(
                                        List.of(shard), causes.getOrDefault(shard, "the archive's files changed")))));
    }

    /**
     * Reviews one shard's verdict.
     *
     * @param again what today's rules decide; null unless the verdict is provisional, since
     *     the same files would get it again.
     */
    CompletableFuture<Void> shard(
            int shard, CompletableFuture<ShardComparison> compared, @Nullable CompletableFuture<Decision> again) {
        ShardState state = listing.state().shard(shard);
        Decision standing = Objects.requireNonNull(state.decision());
        CompletableFuture<Optional<String>> files =
                compared.thenCompose(found -> otherFiles(Objects.requireNonNull(standing.basis()), found));
        CompletableFuture<Optional<String>> cause = again == null
                ? files
                : files.thenCombine(again, (other, now) -> other.or(() -> otherRuling(standing, now)));
        return cause.thenCompose(found -> found.map(why -> raise(List.of(shard), why))
                        .orElseGet(() -> {
                            borneOut.add(shard);
                            return again == null
                                    ? Futures.done()
                                    : session.commit(new VerdictCommand.Confirm(
                                            session.job.name(),
                                            Map.of(shard, state.generation()),
                                            again.join().objection()));
                        }))
                .exceptionallyCompose(failure -> {
                    if (TaskFailedException.of(failure) instanceof Result.Refused refused) {
                        if ((afresh || again != null) && refused.found() != null) {
                            return raise(List.of(shard), refused.found().reason());
                        }
                        unreadable = "a verdict's files cannot be read again: "
                                + refused.refusals().getFirst().reason();
                    }
                    return Futures.done();
                });
    }

    private static Optional<String> otherRuling(Decision standing, Decision now) {
        if (standing.verdict() != Verdict.VERIFIED) {
            return Optional.of("an earlier version listed its keys, and they are listed anew");
        }
        boolean same = now.verdict() == Verdict.VERIFIED
                && uncompared(standing).containsAll(uncompared(now))
                && (now.code() == standing.code()
                        ? sourceOf(now).rows().equals(sourceOf(standing).rows())
                        : onlyTheObjectionDiffers(standing, now)
                                && sourceOf(now).equals(sourceOf(standing)));
        return same ? Optional.empty() : Optional.of(OTHER_RULES + (now.reason() == null ? "" : ": " + now.reason()));
    }

    /** The source's columns that its certificate gives up. */
    private static List<String> uncompared(Decision verified) {
        try {
            GivenUp stated = Certificate.parse(Objects.requireNonNull(verified.statement()))
                    .givenUp();
            return stated == null ? List.of() : stated.uncompared();
        } catch (BadEvidenceException e) {
            throw new IllegalStateException("a certificate in the ledger cannot be read", e);
        }
    }

    /** An objection is no part of a VERIFIED, except for other terms, under which the shard shows as REFUSED. */
    private static boolean onlyTheObjectionDiffers(Decision standing, Decision now) {
        return standing.code() != null
                && standing.code() != Code.RELEASED_TERMS_DIFFER
                && now.code() != Code.RELEASED_TERMS_DIFFER;
    }

    private static Decision.Source sourceOf(Decision decision) {
        return Objects.requireNonNull(decision.basis()).source();
    }

    /** Two roots differ for the same files if the map has gained entries, or if the pages were cut otherwise. */
    private CompletableFuture<Optional<String>> otherFiles(Decision.Basis standing, ShardComparison found) {
        if (found.basis().manifest().equals(standing.manifest())) {
            return same();
        }
        CompletableFuture<Optional<String>> source =
                found.basis().source().pages().equals(standing.source().pages())
                        ? same()
                        : otherContent(ManifestTask.Diff.ofNodes(
                                standing.manifest(), found.basis().manifest(), null, ManifestTask.Diff.Scope.LOSSES));
        return source.thenCombine(
                sides.evidence().intact(standing),
                (other, intact) ->
                        other.or(() -> Optional.of("its manifest is lost, and cannot be made again as it was")
                                .filter(_ -> !intact)));
    }

    private CompletableFuture<Optional<String>> otherContent(ManifestTask.Diff diff) {
        return TaskFailures.ignore(
                session.run(diff)
                        .thenApply(found -> Optional.of(
                                        OTHER_CONTENT + ": " + Changes.losses(found.removals(), found.overwrites()))
                                .filter(_ -> found.anyLoss())),
                Optional.of(OTHER_CONTENT));
    }

    private static CompletableFuture<Optional<String>> same() {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    private CompletableFuture<Void> raise(List<Integer> shards, String cause) {
        voided.addAll(shards);
        return session.commit(
                new VerdictCommand.Invalidate(session.job.name(), shards, cause, session.environment.stamp(caller)));
    }
}
