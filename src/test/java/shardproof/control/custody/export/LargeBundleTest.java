package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.control.Site;
import shardproof.evidence.Bundle;
import shardproof.format.TestColumn;
import shardproof.format.TestFile;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.ProofRule;
import shardproof.workstore.Ref;
import shardproof.workstore.RestoredKeys;

/** Jobs whose tasks and evidence travel in batches and in pieces. */
@Tag("slow")
class LargeBundleTest extends OnRestores {
    private static final String JOB = """
            name: notes
            columns: {id: int}
            key: [id]
            shards: {count: %d, column: id, rule: modulo}
            archive: {path: all/}
            source: {path: 'shards/{shard}/'}
            """;

    @Test
    void aKeyIndexOfSeveralPiecesIsRestoredWhole() throws Exception {
        write("shards/0/part.parquet", LongStream.range(0, 1_500_000));
        write("all/part.parquet", LongStream.range(0, 1_500_000).map(id -> 1_499_999 - id));
        site.verifyAs(JOB.formatted(1));
        site.certificate(0);
        Path bundle = bundle();
        Path run = site.filesBelow("state").stream()
                .filter(file -> file.toString().contains("/scratch/"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        byte[] index = Files.readAllBytes(run);
        assertThat(index.length).isGreaterThan(2 * RestoredKeys.PIECE_BYTES);
        JobExport export =
                JobExport.parse(site.call(new Request.Export("notes")).bytes());
        Ref ref = ProofRule.keptKeys(export.owed())
                .flatMap(keys -> keys.runs().stream())
                .filter(each -> run.endsWith(each.sha256()))
                .findAny()
                .orElseThrow();
        assertThat(site.call(new Request.ExportKeys("notes", ref, null)).bytes())
                .as("without an offset, as 0.8.0 was asked")
                .isEqualTo(index);

        loseTheState();
        site.call(new Request.ImportKeys(ref, null, index));
        assertRestoredKeysAre(index);

        loseTheState();
        restore(bundle);
        assertRestoredKeysAre(index);
    }

    private void assertRestoredKeysAre(byte[] index) throws IOException {
        assertThat(site.filesBelow("state"))
                .filteredOn(file -> file.toString().contains(RestoredKeys.FOLDER))
                .singleElement()
                .satisfies(restored -> assertThat(restored).hasBinaryContent(index));
    }

    @Test
    void eachOfAThousandShardsGetsItsOwnVerdictAndKeepsItsManifest() throws IOException {
        int shards = 1024;
        for (int shard = 0; shard < shards; shard++) {
            write("shards/" + shard + "/part.parquet", LongStream.of(shard, shard + shards));
        }
        write("all/part.parquet", LongStream.range(0, 2L * shards).filter(id -> id != 700));

        JobStatus status = site.verifyAs(JOB.formatted(shards));

        List<Verdict> verdicts = Site.verdicts(status);
        assertThat(IntStream.range(0, shards).filter(shard -> verdicts.get(shard) != Verdict.VERIFIED))
                .containsExactly(700);

        write("all/late.parquet", LongStream.of(700));
        assertThat(Site.verdicts(site.verifyAndRelease())).containsOnly(Verdict.VERIFIED);
        List<String> archived = site.archiveFiles(1023);
        Path bundle = bundle();
        loseTheState();
        restore(bundle);

        try (Bundle opened = Bundle.open(bundle);
                Stream<Path> saved = Files.list(opened.folder().nodes())) {
            assertThat(saved.map(node -> site.path("state/work/evidence/" + node.getFileName())))
                    .as("each shard's root and page, and the archive's")
                    .hasSizeGreaterThan(2 * shards + 1)
                    .allMatch(Files::exists);
        }
        site.verify();
        assertThat(site.archiveFiles(1023)).isEqualTo(archived);
    }

    private void write(String name, LongStream ids) throws IOException {
        site.write(name, new TestFile(TestColumn.longs("id", ids.boxed().toArray())).bytes());
    }
}
