package shardproof.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.job.Assumption.COMPLETE_LISTING;
import static shardproof.job.Assumption.ONE_STORE;
import static shardproof.job.Assumption.SEPARATE_COPY;
import static shardproof.job.Assumption.VISIBLE_EXPIRY;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Assumption;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.SideSettings;
import shardproof.job.TableSettings;
import shardproof.store.Place;

/** Which stores are believed without a count or an assumption. */
class StoreRuleTest {
    private static final String TWIN = "the/twin";
    private static final Map<String, Place> PLACES = Map.of(
            "amazon", Place.AMAZON,
            "minio", new Place("https://minio.example"),
            "disk", new Place("/ (ext4) on db7"),
            "container", new Place("/ (overlay 3fa9) on db7"),
            "overlay", new Place("/data/view (overlay 77c1) on db7"),
            "nfs", new Place("/data (nfs filer:/data)"),
            "fuse", new Place("/ (ext4) + /data/old (fuse.s3fs) on db7"));

    @ParameterizedTest
    @CsvSource({"amazon, true", "disk, true", "nfs, true", "minio, false", "fuse, false"})
    void aSourceNeedsACountUnlessItsPlaceListsEverything(String place, boolean known) {
        assertThat(code(rule(place, "amazon", null).ofVerdict(0, null, false)))
                .isEqualTo(known ? null : Code.COUNT_NEEDED);
        assertThat(rule(place, "amazon", 0L).ofVerdict(0, null, false)).isNull();
        assertThat(rule(place, "amazon", null, COMPLETE_LISTING).ofVerdict(0, null, false))
                .isNull();
    }

    @ParameterizedTest
    @CsvSource({"amazon, true", "disk, true", "nfs, true", "minio, false"})
    void anArchiveNeedsTheOperatorsWordUnlessItsPlaceShowsEveryLifetime(String place, boolean known) {
        assertThat(code(rule("amazon", place, null).ofExpiry(false))).isEqualTo(known ? null : Code.ARCHIVE_EXPIRES);
        assertThat(rule("amazon", place, null, VISIBLE_EXPIRY).ofExpiry(false)).isNull();
        assertThat(rule("amazon", place, null).ofVerdict(0, null, false)).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "amazon, amazon, true",
        "disk, disk, true",
        "amazon, disk, true",
        "amazon, minio, true",
        "amazon, nfs, false",
        "amazon, fuse, false",
        "minio, minio, false",
        "minio, disk, false",
        "container, disk, true",
        "overlay, overlay, true",
        "overlay, disk, false",
        "overlay, container, false",
        "nfs, nfs, false",
        "nfs, disk, false"
    })
    void twinsPassOnlyWhereOneSideCannotServeTheOther(String first, String second, boolean apart) {
        for (List<String> sides : List.of(List.of(first, second), List.of(second, first))) {
            StoreRule rule = rule(sides.getFirst(), sides.getLast(), 1L);

            assertThat(code(rule.ofVerdict(0, TWIN, true))).isEqualTo(apart ? null : Code.SIDES_OVERLAP);
            assertThat(rule.ofVerdict(0, null, true)).as("another shard's twin").isNull();
            assertThat(rule(sides.getFirst(), sides.getLast(), 1L, SEPARATE_COPY)
                            .ofVerdict(0, TWIN, true))
                    .isNull();
        }
    }

    @Test
    void eachRefusalNamesEveryLineThatTheJobLacks() {
        StoreRule rule = rule("minio", "minio", null);
        for (Refusal refusal : List.of(rule.ofVerdict(0, null, true), rule.ofTwin(0, TWIN), rule.ofExpiry(true))) {
            assertThat(refusal.reason())
                    .contains("rows: ", "assume: [complete-listing]", "assume: [visible-expiry, separate-copy]");
        }
        assertThat(rule.ofVerdict(0, null, false).reason()).contains("assume: [visible-expiry]");
        assertThat(rule("minio", "minio", 1L, VISIBLE_EXPIRY).ofTwin(0, TWIN).reason())
                .as("the line replaces the one that the job has")
                .contains("assume: [visible-expiry, separate-copy]")
                .doesNotContain("complete-listing");
    }

    @Test
    void aStoreIsKnownNoBetterThanItsLeastKnownName() {
        Job job = job("amazon", "amazon", null, List.of());

        assertThat(new StoreRule(job, _ -> List.of(Place.AMAZON)).lacksExpiry()).isFalse();
        assertThat(new StoreRule(job, _ -> List.of(Place.AMAZON, PLACES.get("minio"))).lacksExpiry())
                .isTrue();
        assertThat(new StoreRule(job, _ -> List.of()).lacksCount(0)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"amazon, false", "disk, false", "nfs, true", "minio, true", "fuse, true"})
    void aSideNeedsTwoWorkersUnlessItsPlaceOrTheOperatorSaysThatItIsOneStore(String place, boolean needsTwo) {
        assertThat(rule(place, "amazon", null).needsTwoWorkers(0)).isEqualTo(needsTwo);
        assertThat(rule("amazon", place, null).needsTwoWorkers(FileRole.ARCHIVE))
                .isEqualTo(needsTwo);
        assertThat(rule(place, place, null, ONE_STORE).needsTwoWorkers(FileRole.ARCHIVE))
                .isFalse();
        assertThat(rule(place, place, null, ONE_STORE).needsTwoWorkers(0)).isEqualTo(needsTwo);
    }

    @Test
    void soDoesOneWithAnUnknownPlaceASecondNameOrACatalog() {
        Job job = job("amazon", "amazon", null, List.of());
        var catalog = new TableSettings(
                TableSettings.Format.ICEBERG, "https://catalog.example/v1/namespaces/a/tables/b", null);

        assertThat(new StoreRule(job, _ -> List.of()).needsTwoWorkers(0)).isTrue();
        assertThat(new StoreRule(job, _ -> List.of(Place.AMAZON, PLACES.get("minio"))).needsTwoWorkers(0))
                .isTrue();
        assertThat(rule("amazon", "amazon", null)
                        .needsTwoWorkers(
                                new StoreRule.Side("s3://other/", List.of(Place.AMAZON)),
                                SideSettings.NONE.withTable(catalog)))
                .isTrue();
    }

    @Test
    void aJobsWordCoversAnotherJobsFolderOnlyInTheSameStore() {
        var home = new StoreRule.Side("s3://other/", List.of(PLACES.get("minio")));

        assertThat(rule("disk", "minio", null).needsTwoWorkers(home, SideSettings.NONE))
                .isTrue();
        assertThat(rule("disk", "nfs", null, ONE_STORE).needsTwoWorkers(home, SideSettings.NONE))
                .isTrue();
        assertThat(rule("disk", "minio", null, ONE_STORE).needsTwoWorkers(home, SideSettings.NONE))
                .isFalse();
        assertThat(rule("disk", "disk", null).needsTwoWorkers(home, SideSettings.NONE.withAssume(List.of(ONE_STORE))))
                .isFalse();
    }

    private static StoreRule rule(String source, String archive, @Nullable Long rows, Assumption... assumed) {
        return new StoreRule(
                job(source, archive, rows, List.of(assumed)),
                owner -> List.of(PLACES.get(owner == FileRole.ARCHIVE ? archive : source)));
    }

    private static Job job(String source, String archive, @Nullable Long rows, List<Assumption> assumed) {
        SideSettings ofSource = SideSettings.NONE.withAssume(
                assumed.stream().filter(COMPLETE_LISTING::equals).toList());
        SideSettings ofArchive = SideSettings.NONE.withAssume(
                assumed.stream().filter(each -> each != COMPLETE_LISTING).toList());
        return Samples.JOB
                .withSources(List.of(new Job.Source(folder(source, "source") + "{shard}/", null, rows, ofSource)))
                .withArchive(folder(archive, "archive"), false, null, ofArchive);
    }

    private static String folder(String place, String side) {
        return (place.equals("amazon") || place.equals("minio") ? "s3://" : "/") + side + "/";
    }

    private static @Nullable Code code(@Nullable Refusal refusal) {
        return refusal == null ? null : refusal.code();
    }
}
