package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.rules.custody.Overlap.APART;
import static shardproof.rules.custody.Overlap.AROUND;
import static shardproof.rules.custody.Overlap.PARTLY;
import static shardproof.rules.custody.Overlap.SAME;
import static shardproof.rules.custody.Overlap.UNKNOWN;
import static shardproof.rules.custody.Overlap.WITHIN;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;

final class OverlapTest {
    private static final String MAIN = "https://main.example.com";
    private static final String MIRROR = "https://mirror.example.com";
    private static final String PATH = "s3://history/events/ws={ws}/";

    @Test
    void onePathIsOneArchiveOnlyInOneStore() {
        assertOverlap(home(PATH, MAIN), home(PATH, MAIN), SAME);
        assertOverlap(home(PATH, MAIN), home("s3://history/events/ws={tenant}/", MAIN), SAME);
        assertOverlap(home(PATH, MAIN), home(PATH, MIRROR), APART);
        assertOverlap(home(PATH, MAIN), home(PATH, null), UNKNOWN);
        assertOverlap(home(PATH, null), home(PATH, null), UNKNOWN);
        assertOverlap(home(PATH, null), home("s3://history/other/ws={ws}/", null), APART);
    }

    @Test
    void atGivesAllNamesOfAStore() {
        var both = new Home(PATH, SideSettings.NONE.withAt(List.of(MAIN, MIRROR)), null, null);
        assertOverlap(both, home(PATH, MIRROR), SAME);
        assertOverlap(both, home(PATH, "amazon"), APART);
        assertOverlap(home("/data/a/", "/data (ext4)"), home("/data/a/", "/data (ext4) on db7"), SAME);
        assertOverlap(home("/data/a/", "/data (ext4) on db8"), home("/data/a/", "/data (ext4) on db7"), APART);
    }

    @Test
    void speltOutFoldersDivideATopFolder() {
        Home live = home(PATH + "copy=live/", MAIN);
        assertOverlap(live, home(PATH + "copy=backup/", MAIN), APART);
        assertOverlap(live, home(PATH + "copy=backup/", null), APART);
        assertOverlap(live, home("s3://history/events/ws=1/copy=backup/", MAIN), APART);
        assertOverlap(live, home(PATH, MAIN), WITHIN);
        assertOverlap(live, home("s3://history/events/ws=1/", MAIN), PARTLY);
    }

    @Test
    void aFolderWithinAnArchiveIsAPartUnlessItIsSkipped() {
        Home inner = home("s3://history/events/old/ws={ws}/", MAIN);
        assertOverlap(inner, home(PATH, MAIN), WITHIN);
        assertOverlap(inner, home(PATH, MAIN, "old"), APART);
        assertOverlap(inner, home(PATH, MAIN, "events"), PARTLY);
        assertOverlap(inner, home(PATH, MIRROR), APART);
        assertOverlap(home(PATH + "live/", MAIN), home(PATH + "backup/", MAIN, "live"), APART);
        assertOverlap(home(PATH, MAIN, "_tmp"), home(PATH, MAIN), WITHIN);
    }

    @Test
    void theMountsOfTwoLocalFoldersDoNotCompare() {
        assertOverlap(
                home("/data/a/", "/data (ext4) + /data/a/old (xfs) on db7"),
                home("/data/a/old/", "/data/a/old (xfs) on db7"),
                UNKNOWN);
    }

    @Test
    void aTableHasOnlySomeFilesOfItsFolder() {
        SideSettings iceberg = SideSettings.NONE.withTable(TableSettings.of(TableSettings.Format.ICEBERG));
        var table = new Home("s3://history/events/", iceberg, MAIN, null);
        assertOverlap(table, table, SAME);
        assertOverlap(table, home("s3://history/events/", MAIN), PARTLY);
    }

    @Test
    void theUnknownHelpsNoPermission() {
        assertThat(UNKNOWN.mayShareFiles()).isTrue();
        assertThat(UNKNOWN.isWithin()).isFalse();
    }

    private static void assertOverlap(Home one, Home other, Overlap expected) {
        assertThat(Overlap.of(one, other)).isEqualTo(expected);
        assertThat(Overlap.of(other, one)).isEqualTo(expected == WITHIN ? AROUND : expected);
    }

    private static Home home(String path, @Nullable String place, String... skip) {
        return new Home(path, new SideSettings(null, Map.of(), List.of(), List.of(skip)), place, null);
    }
}
