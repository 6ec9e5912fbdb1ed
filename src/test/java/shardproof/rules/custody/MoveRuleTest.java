package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.job.Job;
import shardproof.job.SideSettings;

class MoveRuleTest {
    private static final Job JOB = Owings.job("notes", "");
    private static final Job MOVING =
            Owings.job("moving", Owings.COLUMNS, "path: '/kept/{shard}/'", "path: /cold/", "");
    private static final Home COLD = Home.of(MOVING, null, null);
    private static final Obligation STAYED = Owings.owed(JOB, Obligation.Kind.RELEASE, 0);
    private static final Obligation MOVED = STAYED.with(COLD, null, STAYED.state());

    @ParameterizedTest
    @CsvSource({"RELEASE, true", "CHECK, false"})
    void onlyAReleaseOfTheArchiveExplainsAnotherHome(Obligation.Kind kind, boolean moved) {
        List<Custody> all = List.of(Custody.of(List.of(MOVED, Owings.owed(MOVING, kind, 0)), List.of()));

        assertThat(MoveRule.destination(JOB, List.of(MOVED), all)).isEqualTo(moved ? COLD : null);
        assertThat(Stream.of(List.of(MOVED, STAYED), List.of(STAYED), List.<Obligation>of()))
                .allMatch(owed -> MoveRule.destination(JOB, owed, all) == null);
    }

    @Test
    void withoutThatReleaseOnlyTheHomeItselfCanTell() {
        Job edited = JOB.withArchive("/other/", false, null, SideSettings.NONE);
        List<Obligation> released = List.of(STAYED.with(COLD.succeeding(STAYED.home()), null, STAYED.state()));
        assertThat(MoveRule.destination(JOB, released, List.of()).path()).isEqualTo(COLD.path());
        assertThat(MoveRule.destination(edited, released, List.of())).isNull();
        assertThat(MoveRule.destination(JOB, List.of(MOVED), List.of())).isNull();
    }
}
