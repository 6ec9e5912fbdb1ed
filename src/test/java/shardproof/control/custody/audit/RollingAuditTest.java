package shardproof.control.custody.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.control.custody.erase.OnErasures;

/** An archive of three chunks, of which each audit reads one. */
class RollingAuditTest extends OnErasures {
    private static final int CHUNK_FILES = 500;
    private static final int FILES = 3 * CHUNK_FILES;

    @BeforeEach
    void release() throws IOException {
        site.delete("source");
        site.delete("archive");
        site.write(
                "job.yaml", Site.JOB.replace("source:", "  live: true\nsource:").replace("count: 3", "count: 1"));
        site.write(Site.source(0), Row.range(0, 1000, 1000 + FILES - 1));
        for (int number = 0; number < FILES; number++) {
            site.write(file(number), List.of(Row.of(0, 1000 + number)));
        }
        assertThat(site.verifyAndRelease().note()).isNull();
        site.delete(Site.source(0));
        site.takeReads();
    }

    @Test
    void threeAuditsReadEachFileOnceAndThenVouchForTheFirstsStart() throws Exception {
        List<String> read = new ArrayList<>();
        List<Instant> oldest = new ArrayList<>();
        Instant before = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        for (int night = 0; night < 3; night++) {
            site.close();
            JobStatus status = audit(0.04);
            assertThat(status.lastAudit().passed()).isTrue();
            assertThat(status.auditedAt()).isEqualTo(status.lastAudit().oldestRead());
            oldest.add(Instant.parse(status.lastAudit().oldestRead()));
            read.addAll(site.takeReads());
            assertThat(read).hasSize((night + 1) * CHUNK_FILES).doesNotHaveDuplicates();
        }

        assertThat(oldest.get(1)).isEqualTo(oldest.get(0)).isBefore(before);
        assertThat(oldest.get(2)).isAfterOrEqualTo(before);
        assertThat(audit(null).lastAudit().oldestRead()).isNull();
        assertThat(site.takeReads()).hasSize(FILES);
    }

    @Test
    void deletionsAndOverwritesShowAtOnce() throws Exception {
        site.move(file(700), "aside");
        assertThat(audit(0.04).lastAudit().passed()).isFalse();

        site.move("aside", file(700));
        assertThat(audit(0.04).lastAudit().passed()).isTrue();

        site.write(file(1400), List.of(Row.of(0, 2400).withBody("other")));
        assertThat(audit(0.04).lastAudit().passed()).isFalse();
    }

    @Test
    void rotShowsWithinOneTurnAndIsNotForgotten() throws Exception {
        site.rot(file(700), Row.file(List.of(Row.of(0, 1701))).bytes());
        List<Boolean> passes = new ArrayList<>();
        for (int night = 0; night < 5; night++) {
            passes.add(audit(0.04).lastAudit().passed());
        }

        assertThat(passes.subList(2, 5)).containsOnly(false);
        assertThat(passes.reversed()).isSorted();
    }

    @Test
    void aLostCatalogCostsAWholeRead() throws Exception {
        site.delete("state/work/scratch");

        assertThat(audit(0.04).lastAudit().passed()).isTrue();
        assertThat(Set.copyOf(site.takeReads())).hasSize(FILES);
    }

    @Test
    void aScanThatACheckReplacesMeanwhileKeepsItsTime() throws Exception {
        String released = audit(0.04).lastAudit().oldestRead();
        site.store.once(WatchedStore.Moment.BEFORE_STATUS, "/archive/", 1, () -> {
            site.write(file(0) + ".old/_SUCCESS", "");
            site.write("archive/workspace=0/_SUCCESS", "");
            site.check(0, null);
        });

        assertThat(audit(0.04).lastAudit().oldestRead()).isEqualTo(released);
    }

    private JobStatus audit(Double share) throws InterruptedException {
        return new Auditor(site).reread(share);
    }

    private static String file(int number) {
        return "archive/workspace=0/%04d.parquet".formatted(number);
    }
}
