package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.cli.Result;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.ShownRisks;
import shardproof.control.Site;
import shardproof.control.custody.erase.UnlistedAdvice;

/** The manual's cure for a stolen control disk, which holds every job's hash key. */
class StolenKeyTest extends OnSite {
    private static final String STOLEN = "key-stolen";

    /** The command line releases only an archive on a disk. */
    @Override
    @BeforeEach
    public void open(@TempDir Path folder) throws IOException {
        super.open(folder);
        site.write("passphrase", "seven tall ledgers");
    }

    @Test
    void theJobKeepsItsReleasesAndTheOtherShardsGoOnUnderANewKey() throws IOException {
        onJob("verify", "--shard=0", "--release").expect(0);
        onJob("verify").expect(0);
        onJob("certificate", "--shard=1", "--out", site.path("certificates")).expect(0);
        moveToANewLedger("--key-stolen");

        assertThat(refusals()).containsExactly(STOLEN, STOLEN);
        onJob("verify", "--shard=1", "--release").expect(3);
        onJob("verify", "--shard=0", "--release").expect(0);
        site.delete("source/shard=0");
        onJob("audit", "--shard=0").expect(0);

        site.write("job.yaml", Site.JOB.replace("name: notes", "name: later"));
        onJob("verify", "--shards=1-2", "--release").expect(0);
        onJob("withdraw", "--shards=0", "--reason=the old job has it").expect(0);
        onJob("audit").expect(0);

        site.write("job.yaml", Site.JOB);
        onJob("withdraw", "--shards=1-2", "--reason=the new job has them").expect(0);
        onJob("audit").expect(0);
        site.delete(Site.archive(3));
        onJob("audit", "--shard=0").expect(1);
    }

    @Test
    void aTopUpCanHaveNoOtherKeySoItsReleaseNeedsAWaiver() throws IOException {
        onJob("verify", "--shards=0-2", "--release").expect(0);
        site.delete("source/shard=0");
        restore(bundle("own.zip"), "--key-stolen");
        site.write("source/shard=0/late", List.of(Row.of(0, 9)));
        site.write("archive/workspace=0/late", List.of(Row.of(0, 9)));

        Result refused = onJob("verify", "--shard=0", "--release").expect(1);
        assertThat(refused.err()).contains(STOLEN);
        onJob("audit").expect(0);

        onJob("verify", "--shard=0", "--release", "--waive=the thief cannot write rows", "--risk=stolen-key")
                .expect(0);
        site.delete("source/shard=0");
        onJob("audit").expect(0);
    }

    @Test
    void aWaiverForTheTheftCoversNoLoss() throws IOException {
        onJob("verify", "--shards=0-2", "--release").expect(0);
        site.delete(Site.archive(3));
        String warning = onJob("erase", "--gone", "--shards=0", "--reason=lost")
                .expect(0)
                .out();
        onJob("retire", "--id", UnlistedAdvice.idsIn(warning).getFirst(), "--reason=they may come back")
                .expect(0);
        restore(bundle("own.zip"), "--key-stolen");
        site.write("source/shard=0/late", List.of(Row.of(0, 9)));
        site.write("archive/workspace=0/late", List.of(Row.of(0, 9)));

        Result refused = onJob("verify", "--shard=0", "--release").expect(1);

        assertThat(refused.err()).contains(STOLEN, "erase has given up", "--risk stolen-key --risk accepted-loss");
        String waiver = "--waive=the thief cannot write rows";
        onJob("verify", "--shard=0", "--release", waiver).expect(1);
        onJob("verify", "--shard=0", "--release", waiver, "--risk=stolen-key").expect(1);
        onJob("verify", ShownRisks.options(refused.err(), "--shard=0", "--release"))
                .expect(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noOlderOrLaterBundleForgetsTheTheft(boolean released) throws IOException {
        onJob("verify", "--shard=0", "--release=" + released).expect(0);
        onJob("certificate", "--shard=0", "--out", site.path("out")).expect(0);
        Path before = bundle("before.zip");
        restore(before, "--key-stolen");
        restore(before);

        moveToANewLedger();

        assertThat(refusals()).isNotEmpty().containsOnly(STOLEN);
    }

    @Test
    void anOrdinaryRestoreGoesOnVerifying() throws IOException {
        onJob("verify", "--shard=0", "--release").expect(0);

        moveToANewLedger();

        onJob("verify", "--shards=0-2", "--release").expect(0);
    }

    private List<String> refusals() {
        return onJob("verify", "--json").expect(3).json().required("shards").findValuesAsString("code");
    }

    private void moveToANewLedger(Object... options) throws IOException {
        Path latest = bundle("latest.zip");
        site.delete("state");
        restore(latest, options);
    }

    private Path bundle(String name) {
        onJob("bundle", "--out", site.path(name), "--passphrase-file", site.path("passphrase"))
                .expect(0);
        return site.path(name);
    }

    private void restore(Path bundle, Object... options) {
        onState(options, "restore", "--bundle", bundle, "--passphrase-file", site.path("passphrase"))
                .expect(0);
    }

    private Result onJob(String command, Object... options) {
        return onState(options, command, site.path("job.yaml"));
    }

    private Result onState(Object[] options, Object... command) {
        return Result.run(ObjectArrays.concat(
                ObjectArrays.concat(command, options, Object.class), "--state=" + site.path("state")));
    }
}
