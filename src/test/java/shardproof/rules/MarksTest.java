package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.Samples.ID;
import static shardproof.rules.Samples.JOB;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.job.SideSettings;

class MarksTest {
    @Test
    void aMarkStandsForOneJobWithItsColumns() {
        Job other = Samples.job("other", List.of("id"), null, 2);
        Job narrower = JOB.withColumns(List.of(ID), List.of());
        var leaving = new SideSettings(null, Map.of(), List.of("body"), List.of());

        assertThat(Stream.of(JOB, other, narrower)
                        .flatMap(job -> Stream.of(
                                Marks.folders(job),
                                Marks.uncompared(job, SideSettings.NONE),
                                Marks.uncompared(job, leaving))))
                .doesNotHaveDuplicates()
                .noneMatch(mark -> Marks.namesAnother("monday " + mark, "monday"));
    }

    @Test
    void itIsNoPartOfASnapshotsName() {
        String mark = "trial-0123456789a";

        assertThat(Marks.namesAnother(null, "monday")).isFalse();
        assertThat(Marks.namesAnother(mark, null)).isFalse();
        assertThat(Marks.namesAnother(mark, "monday")).isFalse();
        assertThat(Marks.namesAnother("monday, " + mark, "monday")).isFalse();
        assertThat(Marks.namesAnother("monday", mark + " monday")).isFalse();
        assertThat(Marks.namesAnother("tuesday " + mark, "monday " + mark)).isTrue();
        assertThat(Marks.namesAnother("monday", null)).isTrue();
        assertThat(Marks.namesAnother("trial-20270102", "trial-20270101")).isTrue();
        assertThat(Marks.namesAnother("trial-202701011201", "trial-202701011200"))
                .isTrue();
    }
}
