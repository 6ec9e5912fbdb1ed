package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.BODY;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;
import static shardproof.rules.Samples.LATER;
import static shardproof.rules.Samples.YEAR;
import static shardproof.rules.Samples.job;
import static shardproof.rules.Samples.mapped;
import static shardproof.rules.Samples.release;
import static shardproof.rules.Samples.released;
import static shardproof.rules.Samples.years;

import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.job.SideSettings;

class AuditTermsTest {
    @Test
    void theKeptJobAnswersOnlyAJobFileThatSaysNoMore() {
        Job wider = JOB.withColumns(List.of(ID, YEAR, BODY, LATER), List.of());
        List<Job> sayingMore = List.of(
                wider,
                JOB.withColumns(JOB.columns(), List.of("body")),
                with(new SideSettings(null, Map.of("body", "text"), List.of(), List.of())),
                with(new SideSettings(null, Map.of(), List.of("later"), List.of())),
                with(new SideSettings(null, Map.of(), List.of(), List.of("*.tmp"))));
        assertThat(sayingMore).noneMatch(more -> AuditTerms.answers(JOB, more, List.of()));
        assertThat(sayingMore).allMatch(more -> AuditTerms.answers(more, JOB, List.of()));
        assertThat(AuditTerms.answers(mapped("a"), mapped("b"), List.of())).isFalse();
        assertThat(answersMap(Set.of(), Set.of())).isTrue();
        assertThat(answersMap(Set.of(0), Set.of())).isFalse();
        assertThat(answersMap(Set.of(), Set.of(0))).isFalse();
        assertThat(List.of(
                        JOB.withArchive(JOB.archivePath(), false, LocalDate.of(2040, 1, 1), SideSettings.NONE),
                        JOB.withArchive("/moved/", false, null, SideSettings.NONE),
                        with(new SideSettings("other", Map.of(), List.of(), List.of())),
                        job("notes", List.of("id", "year"), null, 2),
                        job("notes", List.of("id"), null, 4),
                        JOB.withKeysRepeat(true),
                        years("1", null)))
                .noneMatch(other -> AuditTerms.answers(JOB, other, List.of()));
    }

    private static boolean answersMap(Set<Integer> losing, Set<Integer> gaining) {
        return AuditTerms.answers(
                mapped("a"), mapped("b"), List.of(new Placing.Move(Placing.of(mapped("b")), losing, gaining)));
    }

    @Test
    void rowsAreHeldAgainstAReleaseOnlyUnderItsTermsAndShard() {
        assertThat(difference(JOB, JOB, JOB)).isNull();
        assertThat(difference(JOB, JOB, job("notes", List.of("id"), null, 1))).isEqualTo("the number of shards");
        assertThat(difference(JOB, JOB, years("1", null))).isEqualTo("the range");
        assertThat(difference(JOB, JOB, job("notes", List.of("id"), null, 4))).contains("the shard rule");

        assertThat(difference(mapped("a"), mapped("b"), mapped("a"))).isNull();
        assertThat(difference(mapped("a"), mapped("b"), mapped("b"))).isNull();
        assertThat(difference(mapped("a"), mapped("b"), mapped("c"))).contains("the shard rule");
        var elsewhere = new Placing.Move(Placing.of(mapped("b")), Set.of(0), Set.of());
        assertThat(difference(mapped("a"), mapped("b"), mapped("c"), elsewhere)).isNull();
    }

    private static Job with(SideSettings settings) {
        return JOB.withArchive(JOB.archivePath(), false, null, settings);
    }

    private static @Nullable String difference(Job released, Job kept, Job asked, Placing.Move... moves) {
        return AuditTerms.difference(1, release(released), kept, asked, List.of(moves), List.of());
    }
}
