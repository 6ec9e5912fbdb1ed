package shardproof.ledger;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.ledger.OldLedger.replay;
import static shardproof.ledger.OldLedger.upgraded;
import static shardproof.ledger.TestLedger.STAMP;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.certificate.Certificate;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Obligation;
import shardproof.task.JobContext;

/**
 * What the states that 0.6.0 really wrote owe in format 6. Each shard of the job {@code notes} began with three rows:
 *
 * <ol start=0>
 *   <li>It was released, its source deleted, and its archive compacted.
 *   <li>It was released, got a late row, and was released again.
 *   <li>It passed a check.
 *   <li>It was certified, got a late row, and was verified again.
 *   <li>It was released, got a late row, and passed a check.
 *   <li>It was only verified.
 * </ol>
 *
 * A certificate came before each release, and counts as a check, since 0.6.0 knew only whether the job had passed any.
 * The jobs {@code drafts} and {@code trial} were certified, and the second was forgotten. The state {@code restored}
 * has only a bundle of {@code notes}, and has verified shard 5 since.
 */
class ConversionTest {
    private static final String ZIP = "custody-of-0.6.0.zip";
    private static final OldLedger STATE = new OldLedger(ZIP, "state");
    private static final OldLedger RESTORED = new OldLedger(ZIP, "restored");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"state", "restored"})
    void replicasAgreeWhereverTheirSnapshotsFall(String name) throws IOException {
        OldLedger old = new OldLedger(ZIP, name);
        List<byte[]> entries = old.entries(folder);
        var whole = upgraded(old.fromSnapshot());

        for (int cut = 0; cut <= entries.size(); cut += Math.max(1, (entries.size() - cut) / 6)) {
            Ledger half = OldLedger.restore(OldLedger.snapshot(replay(new Ledger(), entries.subList(0, cut))));
            assertThat(upgraded(replay(half, entries.subList(cut, entries.size()))))
                    .as("a snapshot after %d entries", cut)
                    .isEqualTo(whole);
        }
    }

    @Test
    void readersSeeTheObligationsBeforeTheFirstNewEntry() throws IOException {
        Ledger ledger = STATE.fromSnapshot();
        List<Custody> before = ledger.custodies();
        Fence fence = ledger.fence();

        upgraded(ledger);

        assertThat(ledger.custodies()).isEqualTo(before).hasSize(3);
        assertThat(ledger.fence()).isEqualTo(fence);
    }

    @Test
    void eachReleaseAndPermitBecomesAnObligationAndABareVerdictNone() throws IOException {
        Ledger ledger = STATE.fromSnapshot();

        assertThat(owed(ledger.state("notes").custody()))
                .containsExactly(
                        "0 release 3",
                        "0 check 3",
                        "1 release 3 or 4",
                        "1 release 4",
                        "1 check 3 or 4",
                        "1 check 4",
                        "2 check 3",
                        "3 check 3",
                        "4 release 3 or 4",
                        "4 check 3 or 4",
                        "4 check 4");
        assertThat(owed(ledger.state("drafts").custody())).containsExactly("0 certificate 3");
    }

    @Test
    void aHomeHasTheFilesInWhichTheRowsWereLastSeen() throws IOException {
        JobState notes = STATE.fromSnapshot().state("notes");
        Obligation compacted = notes.custody().open(0).getFirst();

        assertThat(compacted.home().node())
                .isEqualTo(notes.shard(0).standing().archiveNode())
                .isNotEqualTo(compacted.basis().archiveNode());
    }

    @Test
    void aRestoredStateOwesTheSameReleasesAndABlankForWhatItCannotKnow() throws IOException {
        Custody restored = RESTORED.fromSnapshot().state("notes").custody();

        assertThat(owed(restored))
                .containsExactly(
                        "0 release 3",
                        "1 release 3 or 4",
                        "1 release 4",
                        "2 blank",
                        "3 blank",
                        "4 release 3",
                        "4 check 4");
        assertThat(releaseIds(restored))
                .isEqualTo(releaseIds(STATE.fromSnapshot().state("notes").custody()));
    }

    @Test
    void aForgottenCertificateStaysOpenWithoutADigestUnlessItWasDeclaredATrial() throws Exception {
        Ledger ledger = STATE.fromSnapshot();
        Obligation forgotten = ledger.custodies().getLast().open().getFirst();
        assertThat(forgotten.job()).isEqualTo("trial");
        assertThat(forgotten.digest()).isNull();
        assertThat(forgotten.covers()).isFalse();

        String word = "trial-"
                + Json.sha256(List.of(Certificate.parse(forgotten.certificate()).manifestSha256()))
                        .substring(0, 11);
        JobContext drafts = ledger.state("drafts").context();
        Job declaring = drafts.job().withSources(List.of(new Job.Source("/source/", "may, " + word, null)));
        var submit = new Command.Submit(
                new JobContext(drafts.id(), declaring, drafts.hashKey()), new Run(List.of(0), false, false, STAMP));
        ledger.apply(new Entry(Entry.WITNESSED, submit, null, null).encode());
        upgraded(ledger);

        assertThat(ledger.custodies().getLast().find(forgotten.id()).state()).isEqualTo(Obligation.State.WITHDRAWN);
    }

    @Test
    void aJobThatAnEarlierVersionMayHaveCheckedCanBeForgottenOnceThatIsWithdrawn() throws IOException {
        Ledger ledger = new OldLedger("upgraded-twice.zip", "0.3.0").fromSnapshot();
        JobState notes = ledger.state("notes");
        assertThat(owed(notes.custody())).hasSameSizeAs(notes.shards());
        assertThat(notes.custody().obligations()).allMatch(Obligation::covers);
        assertThatThrownBy(() -> Outcome.decode(ledger.apply(Ledger.encode(new Command.Remove("notes")))))
                .isInstanceOf(BadInputException.class);

        for (Obligation each : notes.custody().obligations()) {
            Act.Type type = each.kind() == Obligation.Kind.RELEASE ? Act.Type.RETIRE : Act.Type.WITHDRAW;
            var act = new Act(
                    each.id(), type, "notes", "ann", STAMP.at(), "why", List.of(each.id()), List.of(), "", null);
            ledger.apply(Ledger.encode(new CustodyCommand.End(act, List.of())));
        }
        ledger.apply(Ledger.encode(new Command.Remove("notes")));

        assertThat(ledger.jobNames()).doesNotContain("notes");
        assertThat(ledger.custodies().getLast().obligations())
                .filteredOn(Obligation::covers)
                .map(Obligation::kind)
                .containsExactly(Obligation.Kind.RELEASE);
    }

    /** Each is a shard, a kind, and the counts of the rows that would prove it. */
    private static List<String> owed(Custody custody) {
        return custody.obligations().stream()
                .map(each -> each.shard() + " "
                        + (each.isBlank()
                                ? "blank"
                                : custody.lineage(each).stream()
                                        .map(rows -> Long.toString(rows.digest().count()))
                                        .distinct()
                                        .collect(joining(" or ", each.kind().word() + " ", ""))))
                .toList();
    }

    private static List<String> releaseIds(Custody custody) {
        return custody.open().stream()
                .filter(each -> each.kind() == Obligation.Kind.RELEASE)
                .map(Obligation::id)
                .toList();
    }
}
