package shardproof.store.s3;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;
import shardproof.store.FaultyProxy;
import shardproof.store.PathRange;
import shardproof.store.S3Server;
import shardproof.store.Store;
import shardproof.store.Stores;

/** What the search for hidden files costs on real servers, for sound sides that would fit into one page. */
@Tag("slow")
@Tag("tools")
class OpenListingCostsTest {
    private static final int FILES = 100;
    private static final Pattern VERSION = Pattern.compile("<Version>");

    @Test
    void minioIsNotAskedAboutEachFile() throws IOException {
        try (S3Server server = S3Server.minio();
                var proxy = new FaultyProxy(server.environment())) {
            fill(server, server.root() + "day-%03d.parquet");

            list(proxy, server.root());

            assertThat(proxy.requests()).isLessThan(FILES);
        }
    }

    @Test
    @KnownBug(
            "on SeaweedFS, each listing of an archive, or of a source without a count, takes requests for each folder")
    void seaweedFsIsNotAskedAboutEachFolder() throws IOException {
        try (S3Server server = S3Server.seaweedFs();
                var proxy = new FaultyProxy(server.environment())) {
            fill(server, server.root() + "ws=%03d/part-0.parquet");

            list(proxy, server.root());

            assertThat(proxy.requests()).isLessThan(FILES);
        }
    }

    /** SeaweedFS walks from the top for each page of versions, so their number enters the time squared. */
    @Test
    @KnownBug("on SeaweedFS, all versions are listed if deleted keys end two folders that lie far apart")
    void seaweedFsListsOnlyTheVersionsOfFoldersThatEndInDeletedKeys() throws IOException {
        try (S3Server server = S3Server.seaweedFs();
                var admin = new BucketAdmin(server);
                var proxy = new FaultyProxy(server.environment());
                Store direct = Stores.open(server.environment())) {
            admin.enableVersioning(server.root());
            fill(server, server.root() + "t/ws=%03d/part-0.parquet");
            direct.delete(server.root() + "t/ws=000/part-1.parquet");
            direct.delete(server.root() + "t/ws=099/part-1.parquet");
            AtomicLong versions = new AtomicLong();
            proxy.apply((request, real) -> {
                FaultyProxy.Answer answer = real.ask(request);
                versions.addAndGet(VERSION.matcher(answer.text()).results().count());
                return answer;
            });

            list(proxy, server.root() + "t/");

            assertThat(versions).hasValueLessThan(FILES);
        }
    }

    private static void fill(S3Server server, String pattern) throws IOException {
        try (Store store = Stores.open(server.environment())) {
            for (int number = 0; number < FILES; number++) {
                store.write(pattern.formatted(number), MemorySegment.ofArray(new byte[0]), Store.Durability.SYNCED);
            }
        }
    }

    private static void list(FaultyProxy proxy, String folder) throws IOException {
        try (Store store = Stores.open(proxy.environment())) {
            List<String> shown = new ArrayList<>();
            store.listing().visit(folder, PathRange.ALL, file -> shown.add(file.path()));
            var hidden = store.listing().blindSpots(folder, PathRange.ALL, shown, _ -> true, _ -> false);
            checkState(shown.size() == FILES && hidden.isEmpty(), "%s files, and hidden: %s", shown.size(), hidden);
        }
    }
}
