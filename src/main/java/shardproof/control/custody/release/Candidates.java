package shardproof.control.custody.release;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.control.runtime.Futures;
import shardproof.control.runtime.TaskFailedException;
import shardproof.control.tasks.Session;
import shardproof.job.Job;
import shardproof.ledger.JobState;
import shardproof.manifest.Page;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.StolenKeyRule;
import shardproof.rules.custody.Risk;
import shardproof.rules.custody.WaiverScope;
import shardproof.task.Result;

/** The claimed shards that were VERIFIED when a check began, and what its steps have found against each. */
final class Candidates {
    final Session session;
    final Request.Check request;
    final String caller;

    /** The job as it was when the check began. */
    final JobState before;

    /** Takes the objections that a waiver could answer. */
    final WaiverScope waiver;

    /** Takes what speaks for the shards. */
    final Dossier dossier;

    private final SortedMap<Integer, Decision.Basis> bases = new TreeMap<>();
    private final ListMultimap<Integer, Refusal> objections = ArrayListMultimap.create();

    Candidates(Session session, Request.Check request, String caller) {
        this.session = session;
        this.request = request;
        this.caller = caller;
        before = session.state();
        dossier = new Dossier(session.alarms::ticks);
        request.claims().stream()
                .map(Request.Claim::shard)
                .filter(shard -> isShard(shard) && before.shard(shard).verdict() == Verdict.VERIFIED)
                .forEach(shard -> bases.put(shard, standing(shard)));
        waiver = new WaiverScope(request.waive(), request.risks());
        for (int shard : shards()) {
            Refusal stolen = StolenKeyRule.ofGate(before.context().keyStolen(), before.shard(shard));
            if (stolen != null) {
                waiver.add(shard, new Risk(Risk.Kind.STOLEN_KEY, "", List.of(), List.of(), stolen));
            }
        }
    }

    boolean isShard(int shard) {
        return shard >= 0 && shard < session.job.shardCount();
    }

    /** In ascending order. */
    Set<Integer> shards() {
        return Collections.unmodifiableSet(bases.keySet());
    }

    /** The verdict's basis, as the ledger has it. */
    Decision.Basis standing(int shard) {
        return requireNonNull(before.shard(shard).standing());
    }

    /** The same with the source pages on which this check rests. */
    Decision.Basis basis(int shard) {
        return requireNonNull(bases.get(shard));
    }

    /** The statement of the verdict's certificate. */
    String certificate(int shard) {
        return requireNonNull(before.shard(shard).statement());
    }

    /** The source's path and settings alone, so that the shards of one wave share their tasks. */
    Job.Source export(int shard) {
        Job.Source export = basis(shard).source().export();
        return new Job.Source(export.path(), null, null, export.settings());
    }

    List<String> archiveNodes() {
        return bases.values().stream()
                .map(Decision.Basis::archiveNode)
                .distinct()
                .toList();
    }

    /** Lets the pages of the files that are left stand in for a half-deleted source's lost ones. */
    void replacePages(int shard, List<Page> pages) {
        Decision.Basis basis = basis(shard);
        bases.put(shard, basis.withSource(basis.manifest(), basis.source().withPages(pages)));
    }

    boolean hasReplacedPages(int shard) {
        return !basis(shard).equals(standing(shard));
    }

    /** Stops a shard, unless {@code refusal} is null. The first objection is the one that the caller is told. */
    void object(int shard, @Nullable Refusal refusal) {
        if (refusal != null) {
            objections.put(shard, refusal);
        }
    }

    void objectToAll(@Nullable Refusal refusal) {
        shards().forEach(shard -> object(shard, refusal));
    }

    /** A fact that could not be had stops these shards. A void or a lost manifest is named first, as the likely cause. */
    CompletableFuture<Void> objectIfFailed(Collection<Integer> shards, CompletableFuture<?> step) {
        return step.thenRun(() -> {}).exceptionallyCompose(failure -> {
            Refusal refusal = TaskFailedException.of(failure) instanceof Result.Refused refused
                    ? refused.refusals().getFirst()
                    : new Refusal(Code.TRY_AGAIN, "the work store lost an object during this check; try again");
            shards.forEach(shard -> object(shard, refusal));
            return Futures.done();
        });
    }

    /** Those that a waiver answers come last, since any other may stand for a step that has not looked at every risk. */
    List<Refusal> objections(int shard) {
        return Stream.concat(objections.get(shard).stream(), Stream.ofNullable(waiver.refusal(shard)))
                .toList();
    }
}
