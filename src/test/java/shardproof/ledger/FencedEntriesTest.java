package shardproof.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.ledger.TestLedger.FILES;
import static shardproof.ledger.TestLedger.STAMP;
import static shardproof.ledger.TestLedger.job;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.PENDING;
import static shardproof.reconcile.Verdict.VERIFIED;
import static shardproof.reconcile.Verdict.VOID;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.SideSettings;
import shardproof.reconcile.Digest;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Proofs;

/** Each entry counts whole, once, and for the job that it was made for, and its sender learns whether it did. */
class FencedEntriesTest {
    private static final String NAME = "notes";

    private final TestLedger test = new TestLedger();
    private final Ledger ledger = test.ledger;

    @BeforeEach
    void submit() {
        test.submit(job(NAME, 4, 10));
    }

    @Test
    void aRevisionDoesNotComeBackWithAnUndoneEditAndADroppedListingSaysSo() {
        String first = state().revision();
        test.submit(job(NAME, 4, 11));
        assertThat(test.apply(listing(first)).effect()).isEqualTo(Outcome.Effect.STALE);
        test.submit(job(NAME, 4, 10));

        assertThat(state().revision()).isNotEqualTo(first);
        assertThat(test.apply(listing(state().revision())).applied()).isTrue();
    }

    @Test
    void eachConditionalCommandNamesTheShardsOnWhichItTookEffect() {
        List<Decision> decisions = List.of(test.decision(NAME, 0, VERIFIED), test.decision(NAME, 1, VERIFIED));
        test.apply(new VerdictCommand.Invalidate(NAME, List.of(0), "changed", STAMP));

        for (Command command : List.of(
                new VerdictCommand.Decide(NAME, decisions, STAMP),
                new VerdictCommand.Confirm(NAME, Map.of(0, 0L, 1, 0L), null))) {
            Outcome outcome = test.apply(command);
            assertThat(outcome.applied()).isFalse();
            assertThat(outcome.shards()).containsExactly(1);
        }
        assertThat(test.decide(NAME, 0, VERIFIED).applied()).isTrue();
        var grants = IntStream.of(0, 1)
                .mapToObj(shard -> TestLedger.release(ledger, NAME, shard, 0, "receipt", null, STAMP)
                        .shards()
                        .getFirst())
                .toList();
        Outcome released =
                test.apply(new CustodyCommand.Owe(NAME, grants, ledger.fence(), STAMP, null, Proofs.NONE, List.of()));
        assertThat(released.applied()).isFalse();
        assertThat(released.shards()).containsExactly(1);
        test.apply(new ListingCommand.Doubt(NAME, "403"));
        assertThat(test.apply(new ListingCommand.Resolve(NAME, 0)).applied()).isFalse();
        assertThat(test.apply(new ListingCommand.Resolve(NAME, 1)).applied()).isTrue();
    }

    @Test
    void aLateEntryOfAForgottenJobTouchesNeitherItsSuccessorNorAnyOther() {
        test.submit(job("other", 1, 10));
        test.decide("other", 0, VERIFIED);
        Entry late = Entry.of(new VerdictCommand.Decide(NAME, List.of(test.decision(NAME, 3, VERIFIED)), STAMP))
                .about(state().context().id());
        test.apply(new Command.Remove(NAME));
        JobState successor = test.submit(job(NAME, 2, 10));

        assertThat(test.apply(late).effect()).isEqualTo(Outcome.Effect.STALE);
        assertThat(state()).isEqualTo(successor);
        assertThat(test.verdict("other", 0)).isEqualTo(VERIFIED);
    }

    @Test
    void aJobThatWasForgottenSinceItWasNamedHasNoResultsAndNoHistory() {
        test.submit(job("trial", 1, 10));
        test.decide("trial", 0, VERIFIED);
        String other = ledger.others(NAME).getFirst().job().name();

        test.apply(new Command.Remove(other));

        assertThat(ledger.results(other)).isEmpty();
        assertThat(ledger.history(other)).isEmpty();
    }

    @Test
    void aFailedListingIsRememberedUntilTheNextSucceeds() {
        test.apply(new ListingCommand.Unlisted(NAME, "403"));
        test.apply(listing("an earlier revision"));
        assertThat(state().unlisted()).isEqualTo("403");

        test.apply(listing(state().revision()));
        assertThat(state().unlisted()).isNull();
    }

    @Test
    void aRepeatedRequestGetsItsFirstReply() {
        Entry first = Entry.of(test.submission(job(NAME, 4, 11))).answering("request");
        long run = test.apply(first).number();
        JobState later = test.submit(job(NAME, 4, 12));

        assertThat(test.apply(first).number()).isEqualTo(run);
        assertThat(state()).isEqualTo(later);
    }

    @Test
    void aLargeEntryCountsOnlyWithItsLastPartAndOnlyIfNoneIsLost() {
        test.decide(NAME, 0, VERIFIED);
        byte[] whole =
                Ledger.encode(new VerdictCommand.Invalidate(NAME, List.of(0), "x".repeat(2 * Entry.PART_BYTES), STAMP));
        List<byte[]> lost = Entry.parts(whole, "lost");
        List<byte[]> parts = Entry.parts(whole, "whole");
        assertThat(parts).hasSize(3);

        test.apply(lost.get(0));
        test.apply(lost.get(1));
        test.apply(new Command.DiscardParts());
        assertThatThrownBy(() -> test.apply(lost.get(2))).isInstanceOf(BadInputException.class);
        test.apply(parts.get(0));
        test.apply(parts.get(1));
        assertThat(test.verdict(NAME, 0)).isEqualTo(VERIFIED);

        assertThat(test.apply(parts.get(2)).applied()).isTrue();
        assertThat(test.verdict(NAME, 0)).isEqualTo(VOID);
        assertThat(ledger.hasUnfinishedParts()).isFalse();
    }

    @Test
    void aReleaseVoidsTheListsThatTheLeaderNamesAndAdvisesThoseOfItsTable() {
        test.decide(NAME, 0, MISMATCH);
        test.decide(NAME, 1, MISMATCH);
        test.submit(job("other", 1, 10));
        test.decide("other", 0, VERIFIED);
        String id = state().context().id();
        var voids = List.of(new Command.Listed(id, 0, -1), new Command.Listed(id, 1, 0));
        CustodyCommand.Owe release = test.owing("other", 0, Obligation.Kind.RELEASE);

        test.apply(new CustodyCommand.Owe("other", release.shards(), release.fence(), STAMP, null, Proofs.NONE, voids));

        assertThat(test.verdict(NAME, 0)).isEqualTo(MISMATCH);
        assertThat(state().shard(0).reason()).contains("keep it");
        assertThat(test.verdict(NAME, 1)).isEqualTo(VOID);
    }

    @Test
    void anotherJobsMisplacedRowOnlyAddsAdvice() {
        test.decide(NAME, 0, MISMATCH);
        test.submit(job("other", 1, 10));

        test.apply(new VerdictCommand.NoteMisplaced("other", Set.of("1"), STAMP, Map.of()));
        assertThat(test.verdict(NAME, 0)).isEqualTo(MISMATCH);
        assertThat(state().shard(0).reason()).contains("keep it");

        test.apply(new Entry(
                Entry.FENCED, new VerdictCommand.NoteMisplaced("other", Set.of("2"), STAMP, null), null, null));
        assertThat(test.verdict(NAME, 0)).isEqualTo(VOID);
    }

    @Test
    void aMisplacedRowAdvisesEachListThatItsEntryHasNotSeenToBeUnrelated() {
        IntStream.range(0, 3).forEach(shard -> test.decide(NAME, shard, MISMATCH));
        long generation = state().shard(0).generation();
        var unrelated = Map.of(
                0, new VerdictCommand.Advised(generation, null), 1, new VerdictCommand.Advised(generation + 1, null));

        test.apply(new VerdictCommand.NoteMisplaced(NAME, Set.of("1"), STAMP, unrelated));

        assertThat(state().shard(0).reason()).isNull();
        assertThat(List.of(1, 2))
                .allSatisfy(shard -> assertThat(state().shard(shard).reason()).contains("keep it"));

        Set<String> tooMany =
                IntStream.range(0, 10_001).mapToObj(Integer::toString).collect(Collectors.toSet());
        test.apply(new VerdictCommand.NoteMisplaced(NAME, tooMany, STAMP, unrelated));

        assertThat(state().shard(0).reason()).contains("keep it");
        assertThat(List.of(0, 1, 2)).map(shard -> test.verdict(NAME, shard)).containsOnly(MISMATCH);
    }

    @Test
    void tooManyMisplacedValuesVoidAListOnlyOnce() {
        Set<String> values =
                IntStream.range(0, 10_001).mapToObj(Integer::toString).collect(Collectors.toSet());
        test.decide(NAME, 0, MISMATCH);
        test.apply(new VerdictCommand.NoteMisplaced(NAME, values, STAMP, null));
        assertThat(test.verdict(NAME, 0)).isEqualTo(VOID);

        test.decide(NAME, 0, MISMATCH);
        test.apply(new VerdictCommand.NoteMisplaced(NAME, values, STAMP, null));
        assertThat(test.verdict(NAME, 0)).isEqualTo(MISMATCH);
    }

    @Test
    void anEditLeavesALiveArchiveStoppedUntilAListingSaysOtherwise() {
        test.submit(job(NAME, 4, 10).withArchive("/live/", true, null, SideSettings.NONE));
        var stop = new ListingCommand.LiveArchive(null, new Refusal(Code.TABLE_FORMAT, "a file of a table"));
        test.apply(new ListingCommand.Observe(
                NAME, state().revision(), FILES, null, null, Map.of(), null, stop, Strays.NONE, STAMP));

        assertThat(test.submit(job(NAME, 4, 11).withArchive("/live/", true, null, SideSettings.NONE))
                        .unread())
                .isEqualTo(stop.unread());
        assertThat(test.submit(job(NAME, 4, 11)).unread()).isNull();
    }

    @Test
    void aBundleThatContradictsAReleaseIsRefusedButStaysOwed() {
        test.decide(NAME, 0, VERIFIED);
        release("receipt", null);
        JobState before = state();
        var other = new Release(
                TestLedger.basis(new Digest(1, 9, 9)),
                "other",
                "other",
                before.shard(0).release().terms(),
                null);

        assertThatThrownBy(() -> test.apply(
                        new Command.Restore(test.context(before.job()), Map.of(0, List.of(other)), false, STAMP)))
                .hasMessageContaining("other rows");
        assertThat(state().context()).isEqualTo(before.context());
        assertThat(state().shard(0).releases()).isEqualTo(before.shard(0).releases());
        assertThat(state().shard(0).verdict()).isEqualTo(VOID);
        assertThat(state().custody().open(0))
                .map(Obligation::digest)
                .containsExactly(FILES, other.source().rows());
        assertThat(state().custody().shelvedReleases()).containsExactly(other);
        assertThat(state().restored()).isTrue();
    }

    @Test
    void equalAuditsShareTheirCopy() {
        var releases = Map.of(0, List.of(new Release(TestLedger.basis(FILES), "certificate", "receipt", null, null)));
        test.apply(new Command.Restore(test.context(job("audit", 1, 10)), releases, true, STAMP));
        JobState copy = ledger.state("audit");

        test.apply(new Command.Restore(test.context(job("audit", 1, 10)), releases, true, STAMP));

        assertThat(ledger.state("audit")).isEqualTo(copy);
    }

    @Test
    void aWiderReceiptIsNoSecondRelease() {
        test.decide(NAME, 0, VERIFIED);
        release("files", null);
        release("repeat", null);
        assertThat(state().shard(0).receipt()).isEqualTo("files");
        assertThat(release("rows", "files").applied()).isTrue();
        assertThat(release("late", "files").applied()).isFalse();

        assertThat(state().shard(0).receipt()).isEqualTo("rows");
        assertThat(state().shard(0).releases()).map(Release::firstReceipt).containsExactly("files");
    }

    @Test
    void aRevokedCredentialReleasesNothing() {
        test.decide(NAME, 0, VERIFIED);
        test.apply(new Command.Revoke(STAMP.by(), STAMP));

        assertThat(release("receipt", null).applied()).isFalse();
    }

    @Test
    void norDoSeveralThatAskedTogetherUnlessOneIsLeft() {
        test.decide(NAME, 0, VERIFIED);
        test.apply(new Command.Revoke("ana", STAMP));
        test.apply(new Command.Revoke("bob", STAMP));

        assertThat(releaseBy("ana, bob").applied()).isFalse();
        assertThat(releaseBy("ana, eve").applied()).isTrue();
    }

    private Outcome releaseBy(String callers) {
        return test.apply(
                TestLedger.release(ledger, NAME, 0, 0, "receipt", null, new Command.Stamp(callers, STAMP.at())));
    }

    @Test
    void releasedFilesThatNowGiveOtherRowsGetAPermit() {
        test.decide(NAME, 0, VERIFIED);
        release("receipt", null);
        test.apply(new VerdictCommand.Invalidate(NAME, List.of(0), "a column was added", STAMP));
        var wider = new Digest(1, 9, 9);
        test.apply(new VerdictCommand.Decide(NAME, List.of(test.decision(NAME, 0, VERIFIED, wider)), STAMP));

        test.owe(NAME, 0, Obligation.Kind.CHECK);

        assertThat(state().custody().open()).map(Obligation::digest).containsExactly(FILES, wider);
    }

    @Test
    void afterALossEachShardIsUnaccountedUntilItIsVerified() {
        test.decide(NAME, 0, VERIFIED);
        assertThat(unaccounted()).isEmpty();

        test.apply(ledger.doubtEntry("no mark was found"));
        assertThat(test.verdict(NAME, 0)).isEqualTo(VERIFIED);
        assertThat(unaccounted()).containsExactly(0, 1, 2, 3);

        test.apply(ledger.recoveryEntry("an old backup"));
        test.apply(listing(state().revision()));
        test.decide(NAME, 1, VERIFIED);
        test.decide(NAME, 2, MISMATCH);
        assertThat(test.verdict(NAME, 3)).isEqualTo(PENDING);
        assertThat(unaccounted()).containsExactly(0, 2, 3);
    }

    @Test
    void anEventKeepsItsNumberWhileOlderOnesGiveWay() {
        churn();
        test.decide(NAME, 1, VERIFIED);
        NavigableMap<Integer, Event> before = ledger.numberedHistory(NAME);

        churn();

        assertThat(ledger.numberedHistory(NAME).firstKey()).isEqualTo(before.lastKey());
        assertThat(ledger.numberedHistory(NAME)).containsEntry(before.lastKey(), before.get(before.lastKey()));
    }

    private void churn() {
        for (int round = 0; round < History.MAX_EVENTS_PER_SHARD / 2; round++) {
            test.decide(NAME, 0, VERIFIED);
            test.apply(new VerdictCommand.Invalidate(NAME, List.of(0), "changed", STAMP));
        }
    }

    private List<Integer> unaccounted() {
        return state().job().shards().stream()
                .filter(shard -> state().custody().blank(shard) != null)
                .toList();
    }

    private Outcome release(String receipt, @Nullable String replaces) {
        return test.apply(TestLedger.release(ledger, NAME, 0, 0, receipt, replaces, STAMP));
    }

    private static Command listing(String revision) {
        var sources = List.of(FILES, FILES, FILES, FILES);
        return new ListingCommand.Observe(
                NAME, revision, FILES, sources, null, Map.of(), Set.of(), null, Strays.NONE, STAMP);
    }

    private JobState state() {
        return ledger.state(NAME);
    }
}
