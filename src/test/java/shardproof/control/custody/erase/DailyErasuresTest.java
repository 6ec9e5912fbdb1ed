package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.certificate.ActVolume;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Envelope;
import shardproof.common.Json;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;

/** A live archive loses its oldest rows every day, and gains new ones. */
@Tag("slow")
class DailyErasuresTest extends OnErasures {
    private static final int DAYS = Integer.getInteger("erasures.days", 200);
    /** Frequent audits have filled the history by this day, that of the job and that of the shard. */
    private static final int SETTLED = 120;

    @Test
    void theLedgerAndTheScratchStayBounded() throws Exception {
        site.write(
                "job.yaml",
                Site.JOB.replace("archive:\n", "archive:\n  live: true\n") + "range: {column: id, before: 10000}\n");
        site.writeBoth(0, Row.range(0, 1, DAYS + 1));
        releaseAll();
        List<Integer> ledgerBytes = new ArrayList<>();
        List<Integer> scratchFiles = new ArrayList<>();
        List<String> acts = new ArrayList<>();

        for (int day = 1; day <= DAYS; day++) {
            acts.add(erase(idsBefore(day + 1)).id());
            site.write(archive(0), Row.range(0, day + 1, DAYS + 1));
            for (int workspace = 1; workspace < Site.WORKSPACES && day == 3; workspace++) {
                site.delete(archive(workspace));
            }
            site.write("archive/workspace=0/new.parquet", Row.range(0, 10_000, 10_000 + day));
            if (day > 3 && day % (day < SETTLED ? 2 : 7) == 0) {
                passes();
            }
            if (day >= SETTLED && day % 4 == 0) {
                var snapshot = new ByteArrayOutputStream();
                ledger().snapshot(snapshot);
                ledgerBytes.add(snapshot.size());
                scratchFiles.add(site.filesBelow("state/work/scratch").size());
            }
        }

        for (List<Integer> sizes : List.of(ledgerBytes, scratchFiles)) {
            int early = Collections.max(sizes.subList(0, 8));
            assertThat(Collections.max(sizes)).as("%s", sizes).isLessThanOrEqualTo(early + early / 20);
        }
        Custody custody = ledger().state("notes").custody();
        assertThat(custody.heirs()).hasSizeLessThanOrEqualTo(Site.SHARDS + 1);
        assertThat(custody.tallies()).hasSizeBetween(Site.SHARDS, Site.SHARDS + 1);
        assertThat(Stream.concat(
                        shelved(custody.actVolumes()).stream(),
                        custody.acts().stream().map(Act::id)))
                .isEqualTo(acts);
        site.write(archive(0), List.of());
        assertThat(damaged()).containsExactly("0 1 0");
    }

    /** The ids of the acts in these volumes and those before them, each of which must be signed. */
    private List<String> shelved(List<String> volumes) throws BadEvidenceException {
        List<String> ids = new ArrayList<>();
        String key = site.call(new Request.Overview()).publicKey();
        for (String name : volumes) {
            ActVolume volume =
                    Json.parse(site.call(new Request.ManifestNode(name)).bytes(), ActVolume.class);
            ids.addAll(shelved(volume.earlier()));
            for (String envelope : volume.acts()) {
                ids.add(ActRecord.parse(Envelope.open(envelope, key)).id());
            }
        }
        return ids;
    }
}
