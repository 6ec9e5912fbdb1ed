package shardproof.control.custody.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.job.Job;
import shardproof.reconcile.Offender;

/** A listed misplaced source row says whether the archive holds a copy, however many there are. */
class MisplacedCopiesTest extends OnSite {
    @Test
    void afterTheRepairOfAFileThatHadMoreThanAScanNotes() throws IOException {
        site.write("source/shard=0/a-many", Row.range(1, 100, 12_000));
        site.write("source/shard=0/b-few", Row.range(1, 20_001, 20_005));
        site.verify(0);

        site.delete("source/shard=0/a-many");

        assertThat(site.verify(0).shards().getFirst().offenders())
                .map(Offender::archiveCopy)
                .hasSize(5)
                .containsOnly(Offender.Copy.ABSENT);
    }

    @Test
    void underTheHighestCap() throws IOException {
        site.write("job.yaml", Site.JOB + "offenderCap: " + Job.MAX_OFFENDER_CAP);
        site.write("source/shard=0/many", Row.range(1, 100, 10_400));

        assertThat(site.verify(0).shards().getFirst().offenders())
                .map(Offender::archiveCopy)
                .hasSize(Job.MAX_OFFENDER_CAP)
                .containsOnly(Offender.Copy.ABSENT);
    }
}
