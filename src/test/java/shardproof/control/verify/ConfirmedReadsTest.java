package shardproof.control.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.offenders;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.common.Sha256;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore.Moment;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Manifest;

/** Nothing rests on bytes that neither the store's checksum nor a second read has confirmed. */
class ConfirmedReadsTest extends OnSite {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMisreadThatUndoesADifferenceDoesNotPassTheShard(int wrongRead) throws IOException {
        site.write(archive(1), Row.altered(1));
        misread(archive(1), wrongRead, Row.file(Row.all(1)).bytes());

        assertThat(offenders(site.verify(), 1)).singleElement().asString().startsWith("altered");
    }

    @Test
    void theManifestHasTheChecksumOfTheStoredBytes() throws IOException {
        byte[] stored = Files.readAllBytes(site.path(archive(1)));
        byte[] equalRows = Row.file(Row.all(1).reversed()).bytes();
        misread(archive(1), 1, equalRows);

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        List<FileEntry> entries = new ArrayList<>();
        new Manifest(
                        site.status().shards().get(1).manifest(),
                        name -> site.call(new Request.ManifestNode(name)).bytes())
                .forEachArchiveFile(entries::add);
        assertThat(entries).map(FileEntry::sha256).contains(Sha256.hex(stored)).doesNotContain(Sha256.hex(equalRows));
    }

    @Test
    void twoDifferentMisreadsInARowRefuseNothing() throws IOException {
        byte[] stored = Files.readAllBytes(site.path(archive(1)));
        AtomicInteger reads = new AtomicInteger();
        site.store.always(Moment.BEFORE_READ, archive(1), () -> {
            byte[] given = stored.clone();
            int read = reads.incrementAndGet();
            given[given.length - read] ^= (byte) (read <= 2 ? 1 : 0);
            site.rot(archive(1), given);
        });

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
    }

    @Test
    void onlyFilesWithoutAStoresChecksumAreReadTwiceAndOnlyInTheirScan() throws IOException {
        site.store.keepsChecksum = path -> !path.endsWith(source(4));

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);

        assertThat(site.takeReads()).hasSize(2 * Site.WORKSPACES).doesNotHaveDuplicates();
        assertThat(site.store.confirmations())
                .containsExactly(site.path(source(4)).toString());
        assertThat(site.counter("bytesFetched") - site.counter("bytesRead"))
                .isEqualTo(Files.size(site.path(source(4))));
    }

    @Test
    void aLocalSourceFileWithOtherBytesUnderItsVersionIsNotReleased() throws IOException {
        site.verify();
        site.rot(source(1), Row.file(Row.altered(1)).bytes());

        assertThat(site.release(1, null).refusal()).contains(source(1));
        assertThat(site.deletable(0)).containsExactly(source(0), source(3));
        assertThat(offenders(site.verify(), 1)).singleElement().asString().startsWith("altered");
    }

    /** Has one read of a file, counted from 1, give other bytes. */
    private void misread(String file, int wrongRead, byte[] wrong) throws IOException {
        byte[] stored = Files.readAllBytes(site.path(file));
        AtomicInteger reads = new AtomicInteger();
        site.store.always(
                Moment.BEFORE_READ, file, () -> site.rot(file, reads.incrementAndGet() == wrongRead ? wrong : stored));
    }
}
