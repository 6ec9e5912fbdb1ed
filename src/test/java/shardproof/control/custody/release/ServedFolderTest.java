package shardproof.control.custody.release;

import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.SECONDS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Named.named;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.Auditor;
import shardproof.control.LocalService;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Place;
import shardproof.store.Retention;
import shardproof.store.Store;
import shardproof.store.StoredFile;
import shardproof.store.local.LocalVersion;

/** The archive is the source's own folder, behind a server that no mount table or address gives away. */
class ServedFolderTest extends OnSite {
    private static final String BUCKET = "s3://gateway/";
    private static final Place DISK = new Place("/ (ext4) on db7");
    private static final Place NFS = new Place("/ (nfs nas:/exports)");
    private static final Place GATEWAY = new Place("https://gateway.example");
    private static final Instant WRITTEN = Instant.parse("2026-01-01T00:00:00.123456Z");

    private Place sourceAt = DISK;
    private Place archiveAt = GATEWAY;
    private String job = Site.JOB;
    private ThrowingCallable afterwards = () -> {};
    private ThrowingCallable beforehand = () -> {};
    private String served = "source";
    private String assumed = "visible-expiry";
    private @Nullable JobStatus verified;

    @Test
    void aNetworkMountShowsTheSameVersionsWhateverIsAssumed() throws IOException {
        // The gate asks the mounted files themselves whether they are hard links.
        for (Path file : site.filesBelow("source")) {
            site.write("mount/" + site.path("source").relativize(file), "");
        }
        archiveAt = NFS;
        assumed = "separate-copy";

        assertThat(release(site.path("mount") + "/", StoredFile::version)).containsOnly(Code.SIDES_OVERLAP);
    }

    static Stream<Arguments> gateways() {
        Map<String, UnaryOperator<Instant>> times = Map.of(
                "the files' own times", time -> time.truncatedTo(MILLIS),
                "whole seconds", time -> time.truncatedTo(SECONDS),
                "no times", _ -> Instant.EPOCH,
                "later times", time -> time.plusSeconds(3600));
        return Stream.of(DISK, NFS)
                .flatMap(place -> new TreeMap<>(times)
                        .entrySet().stream().map(each -> arguments(place, named(each.getKey(), each.getValue()))));
    }

    @ParameterizedTest
    @MethodSource("gateways")
    void aGatewayIsRefusedWhateverItsTimes(Place place, UnaryOperator<Instant> times) throws IOException {
        setTimes(WRITTEN);
        sourceAt = place;

        assertThat(release(BUCKET, timed(times))).containsOnly(Code.SIDES_OVERLAP);
        assertThat(site.shardState(0).verdict()).isEqualTo(REFUSED);
    }

    @ParameterizedTest
    @MethodSource("gateways")
    void aCopyPassesOnTheOperatorsWordUnlessItHasTheFilesOwnTimes(Place place, UnaryOperator<Instant> times)
            throws IOException {
        setTimes(WRITTEN);
        sourceAt = place;
        assumed = "visible-expiry, separate-copy";

        assertThat(release(BUCKET, timed(times)))
                .containsOnly(
                        times.apply(WRITTEN).getEpochSecond() == WRITTEN.getEpochSecond() ? Code.SIDES_OVERLAP : null);
    }

    @Test
    void aDownloadThatWasGivenItsObjectsTimeIsACopy() throws IOException {
        setTimes(WRITTEN.truncatedTo(MILLIS));
        assumed = "visible-expiry, separate-copy";

        assertThat(release(BUCKET, timed(time -> time))).containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTouchTellsADownloadFromUnpackedFilesBehindAGateway(boolean download) throws IOException {
        Instant unpacked = WRITTEN.truncatedTo(SECONDS);
        setTimes(unpacked);
        assumed = "visible-expiry, separate-copy";
        Versions shown = timed(time -> download ? unpacked : time.truncatedTo(SECONDS));
        assertThat(release(BUCKET, shown)).containsOnly(Code.SIDES_OVERLAP);

        setTimes(WRITTEN.plusSeconds(60));

        assertThat(release(BUCKET, shown)).containsOnly(download ? null : Code.SIDES_OVERLAP);
    }

    @Test
    void anUploadFromADiskToAmazonIsACopy() throws IOException {
        archiveAt = Place.AMAZON;

        assertThat(release(BUCKET, timed(time -> time))).containsOnlyNulls();
    }

    @Test
    void butAMountMayServeAmazonsBucket() throws IOException {
        sourceAt = NFS;
        archiveAt = Place.AMAZON;

        assertThat(release(BUCKET, timed(time -> time))).containsOnly(Code.SIDES_OVERLAP);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void oneTwinStopsItsOwnShardAndRewrittenFilesStopNone(int twin) throws IOException {
        copySource();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            if (workspace != twin) {
                site.write(
                        Site.source(workspace).replace("source", "server"),
                        Row.all(workspace).reversed());
            }
        }
        List<@Nullable Code> expected = Arrays.asList(new Code[Site.SHARDS]);
        expected.set(twin % Site.SHARDS, Code.SIDES_OVERLAP);

        assertThat(releaseAsServed(BUCKET, timed(time -> time))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleasedArchiveThatMovesToAGatewayToItsSourcePassesNoVerifyNoGateAndNoAudit(boolean copy) throws IOException {
        site.store.place = DISK;
        site.verifyAndRelease();
        site.close();
        assumed = copy ? "visible-expiry, separate-copy" : assumed;
        List<ShardStatus> findings = new ArrayList<>();
        afterwards = () -> findings.addAll(new Auditor(site).audit(null).shards());

        assertThat(release(BUCKET, timed(time -> time.plusSeconds(copy ? 1 : 0))))
                .containsOnly(copy ? null : Code.SIDES_OVERLAP);
        assertThat(findings).hasSize(Site.SHARDS).map(ShardStatus::verdict).containsOnly(copy ? VERIFIED : REFUSED);
        assertThat(site.shardState(0).verdict()).isEqualTo(copy ? VERIFIED : REFUSED);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norAnAuditThatComesBeforeAnyVerifyThere(boolean released, boolean copy) throws IOException {
        site.store.place = DISK;
        site.verify();
        assertThat((released ? site.release(0, null) : site.check(0, site.certificate(0))).code())
                .isNull();
        site.close();
        assumed = copy ? "visible-expiry, separate-copy" : assumed;
        List<ShardStatus> findings = new ArrayList<>();
        beforehand = () -> findings.addAll(new Auditor(site).audit(List.of(0)).shards());

        release(BUCKET, timed(time -> time.plusSeconds(copy ? 1 : 0)));

        assertThat(findings).map(ShardStatus::code).containsExactly(copy ? null : Code.SIDES_OVERLAP);
    }

    @Test
    void anArchiveThatHasOutlastedItsSourceNeedsNoAssumption() throws IOException {
        site.store.place = DISK;
        site.verifyAndRelease();
        site.close();
        copySource();
        served = "server";
        for (Path file : site.filesBelow("source")) {
            Files.delete(file);
        }

        List<ShardStatus> findings = new ArrayList<>();
        afterwards = () -> findings.addAll(new Auditor(site).audit(null).shards());

        releaseAsServed(BUCKET, timed(time -> time));

        assertThat(site.shardState(0).verdict()).isEqualTo(VERIFIED);
        assertThat(findings).hasSize(Site.SHARDS).map(ShardStatus::verdict).containsOnly(VERIFIED);
    }

    /** The job's pin for the first source goes with the edit of its path. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReleasedFolderIsStillKnownAsAMountOrADiskWhenItsPinIsGone(boolean mount) throws IOException {
        releaseAndTakeTheArchiveAsSource("notes", mount ? NFS : DISK);
        archiveAt = Place.AMAZON;

        assertThat(release(BUCKET, timed(time -> time)))
                .allSatisfy(code -> assertThat(code == Code.SIDES_OVERLAP).isEqualTo(mount));
    }

    /** The second job would delete the first one's archive, and keep only the files that the first has released. */
    @ParameterizedTest
    @CsvSource({"second, false", "second, true", "notes, false"})
    void aGatewayToFilesThatAnyJobHasReleasedIsNoArchive(String name, boolean copy) throws IOException {
        releaseAndTakeTheArchiveAsSource(name, DISK);
        assumed = copy ? "visible-expiry, separate-copy" : assumed;

        assertThat(release(BUCKET, timed(time -> time.plusSeconds(copy ? 1 : 0))))
                .allSatisfy(code -> assertThat(code == Code.SIDES_OVERLAP).isNotEqualTo(copy));
        assertThat(verdicts(requireNonNull(verified))).containsOnly(copy ? VERIFIED : REFUSED);
    }

    @Test
    void norIsItOnTheOperatorsWordIfItShowsTheirTimes() throws IOException {
        setTimes(WRITTEN);
        releaseAndTakeTheArchiveAsSource("second", DISK);
        assumed = "visible-expiry, separate-copy";

        assertThat(release(BUCKET, timed(time -> time))).containsOnly(Code.SIDES_OVERLAP);
    }

    /** The first job last listed its source while that disk was away. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAFreshListingShowsThatThoseFilesAreDeleted(boolean returned) throws IOException {
        setTimes(WRITTEN);
        releaseAndTakeTheArchiveAsSource("second", DISK);
        copySource();
        site.move("source", "away");
        site.verify();
        site.close();
        served = returned ? "source" : "away";
        if (returned) {
            site.move("away", "source");
        }
        assumed = "visible-expiry, separate-copy";

        assertThat(releaseAsServed(BUCKET, timed(time -> time))).containsOnly(returned ? Code.SIDES_OVERLAP : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsItOnceTheWorkStoreIsWiped(boolean copy) throws IOException {
        releaseAndTakeTheArchiveAsSource("second", DISK);
        wipe();
        assumed = copy ? "visible-expiry, separate-copy" : assumed;

        assertThat(release(BUCKET, timed(time -> time.plusSeconds(copy ? 1 : 0))))
                .allSatisfy(code -> assertThat(code == Code.SIDES_OVERLAP).isNotEqualTo(copy));
        assertThat(verdicts(requireNonNull(verified))).containsOnly(copy ? VERIFIED : REFUSED);
    }

    /** The first job's verify makes the manifest again, or finds that its files are gone. */
    @ParameterizedTest
    @ValueSource(strings = {"verify", "delete and verify", "restore"})
    void aRewrittenArchivePassesAfterAWipeOnceTheReleasedFilesAreKnownAgain(String cure) throws IOException {
        releaseAndTakeTheArchiveAsSource("second", DISK);
        Path bundle = new Auditor(site).bundle();
        site.close();
        wipe();
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            List<Row> rows = new ArrayList<>(Row.all(workspace));
            Collections.rotate(rows, 1);
            site.write(Site.source(workspace).replace("source", "server"), rows);
            if (cure.startsWith("delete")) {
                site.delete(Site.source(workspace));
            }
        }
        served = "server";
        if (cure.equals("restore")) {
            new Auditor(site).restore(bundle);
        } else {
            site.verify();
        }
        site.close();

        releaseAsServed(BUCKET, timed(time -> time));

        assertThat(verdicts(requireNonNull(verified))).containsOnly(VERIFIED);
    }

    @Test
    void aWipeLetsNoAuditPassAGatewayToTheReleasedSource() throws IOException {
        site.store.place = DISK;
        site.verifyAndRelease();
        site.close();
        wipe();
        List<ShardStatus> findings = new ArrayList<>();
        beforehand = () -> findings.addAll(new Auditor(site).audit(null).shards());

        release(BUCKET, timed(time -> time));

        assertThat(findings).hasSize(Site.SHARDS).map(ShardStatus::code).containsOnly(Code.SIDES_OVERLAP);
    }

    private void wipe() throws IOException {
        site.delete("state/work/evidence");
        site.delete("state/work/scratch");
    }

    private void releaseAndTakeTheArchiveAsSource(String name, Place place) throws IOException {
        for (int workspace = 0; workspace < Site.WORKSPACES; workspace++) {
            site.delete(Site.archive(workspace));
            site.write(
                    Site.source(workspace).replace("source", "archive"),
                    Row.all(workspace).reversed());
        }
        site.store.place = place;
        site.write("job.yaml", Site.JOB.replace("archive/workspace={workspace}/", "archive/"));
        assertThat(verdicts(site.verifyAndRelease())).containsOnly(VERIFIED);
        site.close();
        job = Site.JOB.replace("name: notes", "name: " + name).replace("path: source/", "path: archive/");
    }

    private void setTimes(Instant time) throws IOException {
        for (Path file : site.filesBelow("source")) {
            Files.setLastModifiedTime(file, FileTime.from(time));
        }
    }

    private interface Versions {
        String of(StoredFile local);
    }

    private static Versions timed(UnaryOperator<Instant> shown) {
        return file -> "tag@"
                + shown.apply(Instant.EPOCH.plusNanos(
                        LocalVersion.of(file).orElseThrow().modifiedNanos()));
    }

    private List<@Nullable Code> release(String top, Versions versions) throws IOException {
        copySource();
        return releaseAsServed(top, versions);
    }

    private void copySource() throws IOException {
        for (Path file : site.filesBelow("source")) {
            site.write("server/" + site.path("source").relativize(file), Files.readAllBytes(file));
        }
    }

    /** By shard, the code with which its verdict or its release is refused. */
    private List<@Nullable Code> releaseAsServed(String top, Versions versions) throws IOException {
        site.write("job.yaml", job.replace("archive/workspace={workspace}/", top + "\n  assume: [" + assumed + "]"));
        var store = new Served(site.store, top, site.path(served), site.path("server"), versions, sourceAt, archiveAt);
        try (LocalService service = LocalService.open(site.path("state"), store, 2)) {
            site.use(service);
            assertThatCode(beforehand).doesNotThrowAnyException();
            JobStatus status = site.verify();
            verified = status;
            assertThatCode(afterwards).doesNotThrowAnyException();
            return IntStream.range(0, Site.SHARDS)
                    .mapToObj(shard -> verdicts(status).get(shard) == VERIFIED
                            ? site.release(shard, null).code()
                            : requireNonNull(Site.code(status, shard)))
                    .toList();
        }
    }

    /** Shows the files of {@code folder} below {@code top} too, and reads them from {@code bytes}. */
    private record Served(
            Store local, String top, Path folder, Path bytes, Versions versions, Place sourceAt, Place archiveAt)
            implements Store {
        @Override
        public Place place(String below) {
            return below.startsWith(top) ? archiveAt : sourceAt;
        }

        @Override
        public Retention retention(String folder) {
            return _ -> null;
        }

        @Override
        public Listing listing() {
            return (listed, range, visitor) -> {
                if (!listed.startsWith(top)) {
                    local.listing().visit(listed, range, visitor);
                    return;
                }
                local.listing().visit(folder + "/" + listed.substring(top.length()), PathRange.ALL, file -> {
                    String path = top + folder.relativize(Path.of(file.path()));
                    return !range.mayHold(path)
                            || visitor.test(new StoredFile(
                                    path, Path.of(real(path)).toFile().length(), versions.of(file), true));
                });
            };
        }

        @Override
        public void read(StoredFile file, MemorySegment into) throws IOException {
            into.copyFrom(MemorySegment.ofArray(read(file.path())));
        }

        @Override
        public byte[] read(String path, long offset, int length) throws IOException {
            return local.read(real(path), offset, length);
        }

        @Override
        public byte[] read(String path) throws IOException {
            return local.read(real(path));
        }

        @Override
        public void write(String path, MemorySegment content, Durability durability) throws IOException {
            local.write(path, content, durability);
        }

        @Override
        public void delete(String path) throws IOException {
            local.delete(path);
        }

        @Override
        public void close() {}

        private String real(String path) {
            return path.startsWith(top) ? bytes + "/" + path.substring(top.length()) : path;
        }
    }
}
