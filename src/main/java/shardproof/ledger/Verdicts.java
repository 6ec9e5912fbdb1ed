package shardproof.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.ledger.upgrade.Migration;
import shardproof.reconcile.Digest;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;
import shardproof.rules.Decision;
import shardproof.rules.Placing;
import shardproof.rules.Release;
import shardproof.rules.ShardState;
import shardproof.rules.Terms;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.VanishedSourceRule;

/** The states of a job's shards, with the history of how they came to be. {@link ShardState} has the transitions. */
final class Verdicts {
    final History history;
    private final List<ShardState> shards;

    /** The leader asks for all shards once for each, so the answer is kept until one changes. */
    private @Nullable List<ShardState> copy;

    /** Formats 1 and 2 kept every event, only the last release, and no earlier VERIFIED. */
    private final boolean guarded;

    Verdicts(JobLedger.Stored stored) {
        history = new History(stored.history(), stored.historyNumbers());
        shards = new ArrayList<>(stored.state().shards());
        guarded = stored.current();
    }

    List<ShardState> all() {
        if (copy == null) {
            copy = List.copyOf(shards);
        }
        return copy;
    }

    /** It never shrinks, so it may exceed the job's count. */
    int size() {
        return shards.size();
    }

    ShardState get(int shard) {
        return shards.get(shard);
    }

    void set(int shard, ShardState state) {
        shards.set(shard, state);
        copy = null;
    }

    void replaceAll(BiFunction<Integer, ShardState, ShardState> change) {
        for (int shard = 0; shard < shards.size(); shard++) {
            set(shard, change.apply(shard, shards.get(shard)));
        }
    }

    void growTo(int count) {
        while (shards.size() < count) {
            shards.add(ShardState.initial(guarded ? shards.getFirst().generation() : 0));
            copy = null;
        }
    }

    /** A bundle can bring obligations of a shard that this ledger has never had. */
    long generationOf(int shard) {
        return shard < shards.size() ? shards.get(shard).generation() : 0;
    }

    SortedMap<Integer, Release> lastReleases() {
        return JobState.lastReleases(shards);
    }

    long countReleases() {
        return shards.stream().mapToLong(state -> state.releases().size()).sum();
    }

    boolean wasAnyVerified() {
        return shards.stream().anyMatch(state -> state.verified() != null);
    }

    List<Integer> verifiedAmong(Collection<Integer> candidates) {
        return candidates.stream()
                .filter(shard -> shards.get(shard).verdict() == Verdict.VERIFIED)
                .toList();
    }

    void raise(int shard, String cause, Command.Stamp stamp) {
        ShardState state = shards.get(shard);
        if (state.standing() != null) {
            log(shard, Verdict.VOID.name(), cause, stamp);
        }
        set(shard, state.raise(cause));
    }

    void raiseAll(String cause, Command.Stamp stamp) {
        for (int shard = 0; shard < shards.size(); shard++) {
            raise(shard, cause, stamp);
        }
    }

    /** Voids some of the verdicts that stand. */
    void voidIf(Predicate<Decision> outdated, String cause, Command.Stamp stamp) {
        for (int shard = 0; shard < shards.size(); shard++) {
            ShardState state = shards.get(shard);
            if (state.standing() != null && outdated.test(requireNonNull(state.decision()))) {
                raise(shard, cause, stamp);
            }
        }
    }

    /** Adds advice, once, to each list that has keys of this kind. Its verdict stands, since its input is the same. */
    void advise(Offender.Kind kind, String why, String advice) {
        advise(list -> requireNonNull(list.offences()).has(kind) ? why + ": " + advice : null, advice);
    }

    /** The same with a sentence for each list, which ends in the advice, or is null if the list needs none. */
    void advise(Function<Decision, @Nullable String> sentences, String advice) {
        replaceAll((_, state) -> {
            Decision decision = state.verdict() == Verdict.MISMATCH ? state.decision() : null;
            if (decision == null
                    || decision.offences() == null
                    || String.valueOf(decision.reason()).contains(advice)) {
                return state;
            }
            String sentence = sentences.apply(decision);
            return sentence == null ? state : state.withDecision(decision.withAdvice(sentence));
        });
    }

    /** Records a decision that its shard accepts. */
    void decide(Decision decision, Job job, List<Obligation> obligations, Command.Stamp stamp, int version) {
        int shard = decision.shard();
        ShardState state = Migration.withReader(shards.get(shard).withDecision(decision));
        // In format 1, a released shard could be VERIFIED without its released rows.
        if (decision.verdict() == Verdict.VERIFIED && version > 1) {
            Decision.Basis basis = requireNonNull(decision.basis());
            state = placingReleasedRows(state, job);
            state = guarded
                    ? state.withVerified(
                            basis.manifest(),
                            basis.source().rows(),
                            version >= Entry.ERASABLE
                                    ? VanishedSourceRule.earlierEndings(obligations, basis.rows())
                                    : 0,
                            version > Entry.ERASABLE
                                    && obligations.stream()
                                            .anyMatch(owed -> owed.state() == Obligation.State.RETIRED
                                                    && basis.source().rows().equals(owed.digest())))
                    : state;
        }
        set(shard, state);
        log(shard, decision.verdict().name(), decision.reason(), stamp);
    }

    /** Returns whether the VERIFIED of that generation stands, and so has been confirmed. */
    boolean confirm(int shard, long generation, int reader, Decision.@Nullable Objection objection, Job job) {
        ShardState state = shards.get(shard);
        boolean stands = state.generation() == generation && state.verdict() == Verdict.VERIFIED;
        if (stands) {
            if (objection != null) {
                state = state.withDecision(requireNonNull(state.decision()).withObjection(objection));
            }
            set(shard, placingReleasedRows(state.confirmedBy(reader), job));
        }
        return stands;
    }

    void reread(int shard, Digest rows, boolean borneOut) {
        ShardState state = shards.get(shard);
        Release last = state.release();
        if (last != null && last.source().rows().equals(rows)) {
            set(shard, withLastRelease(state, last.withBorneOut(borneOut)));
        }
    }

    void read(int shard, long generation, Release.Reading reading) {
        ShardState state = shards.get(shard);
        Release last = state.release();
        if (last != null && state.generation() == generation) {
            set(shard, withLastRelease(state, last.withReading(reading)));
        }
    }

    /** Releases the VERIFIED that stands. Formats 1 and 2 kept no terms. */
    void release(int shard, String receipt, @Nullable Terms terms, Command.Stamp stamp, int version) {
        ShardState state = shards.get(shard);
        List<Release> releases = new ArrayList<>(guarded ? state.releases() : List.of());
        var made =
                new Release(requireNonNull(state.standing()), requireNonNull(state.statement()), receipt, terms, null);
        releases.add(version >= Entry.FENCED ? made.after(state.release()) : made);
        set(shard, state.withReleases(releases));
        log(shard, Ledger.RELEASED, null, stamp);
    }

    void replaceReceipt(int shard, String receipt, Command.Stamp stamp) {
        ShardState state = shards.get(shard);
        set(shard, withLastRelease(state, requireNonNull(state.release()).withReceipt(receipt)));
        log(shard, Ledger.RELEASED, "the same release, with a new receipt", stamp);
    }

    /** A VERIFIED has found all released rows in the shard, so today's placing can stand in for an unknown one. */
    private static ShardState placingReleasedRows(ShardState verified, Job job) {
        Release last = verified.release();
        return last != null && last.terms() != null && last.placing() == null
                ? withLastRelease(verified, last.withTerms(last.terms().withPlacing(Placing.of(job))))
                : verified;
    }

    private static ShardState withLastRelease(ShardState state, Release last) {
        List<Release> releases = new ArrayList<>(state.releases());
        releases.set(releases.size() - 1, last);
        return state.withReleases(releases);
    }

    private void log(int shard, String what, @Nullable String cause, Command.Stamp stamp) {
        history.add(shard, shards.get(shard), what, cause, stamp);
        if (guarded) {
            history.trim(shard);
        }
    }
}
