package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.api.UnavailableException;
import shardproof.cli.client.Connection;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.evidence.EvidenceExport;
import shardproof.reconcile.Verdict;

/** A verdict changes between two replies of one answer. Shard 0 is MISMATCH, in more keys than it may list. */
class OneMomentTest {
    private Site site;
    private Connection service;
    private JobStatus first;

    @BeforeEach
    void readTheFirstReply(@TempDir Path folder) throws IOException {
        site = new Site(folder);
        service = new Connection(site::call, () -> {});
        site.delete(archive(0));
        first = site.verifyAs(Site.JOB + "offenderCap: 2\n");
    }

    @AfterEach
    void stop() throws IOException {
        site.close();
    }

    @Test
    void theKeysOfAVoidedVerdictAreNoAnswer() throws IOException {
        ShardStatus cut = first.shards().getFirst();
        assertThat(service.withAllOffenders(site.job(), cut).offenders()).hasSize(2);

        site.write(archive(0), Row.all(0));
        site.check(1, null);
        assertThatThrownBy(() -> service.withAllOffenders(site.job(), cut)).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aReportStartsAgainAndReturnsWhatItPrinted() throws IOException {
        site.write(archive(0), Row.all(0));
        site.verify();
        var out = new StringWriter();
        JobStatus shown = service.report(site.job(), first, true, new PrintWriter(out));
        assertThat(Site.verdicts(shown)).containsOnly(Verdict.VERIFIED);
        assertThat(Json.MAPPER.readValue(out.toString(), JobStatus.class)).isEqualTo(shown);
    }

    @Test
    void evidenceIsOfTheVerdictThatTheJobFileWasShown() throws IOException {
        List<ShardStatus> verified = first.shards().subList(1, 2);
        site.certificate(1);
        EvidenceExport.save(service, "notes", verified, site.path("sound"));
        assertThat(site.filesBelow("sound")).isNotEmpty();

        site.write(archive(0), Row.all(0));
        site.verify();
        site.certificate(1);
        assertThatThrownBy(() -> EvidenceExport.save(service, "notes", verified, site.path("later")))
                .isInstanceOf(UnavailableException.class);

        site.write("job.yaml", Site.JOB.replace("archive/", "copy/"));
        assertThatThrownBy(() ->
                        EvidenceExport.save(service, "notes", site.status().shards(), site.path("other")))
                .isInstanceOf(BadInputException.class);
        assertThat(site.path("later")).doesNotExist();
        assertThat(site.path("other")).doesNotExist();
    }
}
