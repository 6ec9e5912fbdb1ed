package shardproof.control.custody.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static shardproof.control.Site.archive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.BadInputException;
import shardproof.control.Auditor;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.rules.custody.Act;

/** A restore leaves something unsettled, and the operator settles it. */
class PartialRestoresTest extends OnRestores {
    private static final String DIFFERS = "0 released-rows-differ";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForkOfOpenErasuresEndsWithTheirWithdrawals(boolean bundledFirst) throws Exception {
        List<ActRecord> both = fork(false);

        for (ActRecord erasure : bundledFirst ? both : both.reversed()) {
            recorded(withdraw(erasure));
        }

        passes();
        site.delete(archive(3));
        assertThat(findings()).contains(DIFFERS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withdrawingOneSideOfAForkLeavesTheOther(boolean closed) throws Exception {
        recorded(withdraw(fork(closed).getFirst()));

        Files.deleteIfExists(site.path(archive(0)));

        passes();
        site.write(archive(0), Row.all(0));
        assertThat(findings()).contains(DIFFERS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForkedErasureStaysOpenUntilItsRowsAreGone(boolean closed) throws Exception {
        fork(closed);
        Files.deleteIfExists(site.path(archive(0)));
        audit();
        assertThat(findings()).isEqualTo(PASSED);
        assertThat(ledger().hasOpenErasures()).isTrue();

        erase(tenants(3));
        site.delete(archive(3));

        passes();
        site.write(archive(3), Row.all(3));
        assertThat(findings()).contains(DIFFERS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForkWhoseRowsAreAllGoneIsAcceptedAfterAWithdrawal(boolean closed) throws Exception {
        ActRecord bundled = fork(closed).getFirst();
        Files.deleteIfExists(site.path(archive(0)));
        site.delete(archive(3));

        recorded(withdraw(bundled));
        recorded(ask(null, true, false, 0));

        passes();
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "retire", "withdraw"})
    void aSharedErasureWaitsForItsOtherJob(String wayOut) throws Exception {
        String twin = Site.JOB.replace("name: notes", "name: twin");
        site.verifyAs(twin);
        site.certificate(0);
        site.verifyAs(Site.JOB);
        site.deletable(0);
        ActRecord shared = erase(tenants(3));
        Path own = bundle();
        byte[] other = site.call(new Request.Export("twin")).bytes();
        loseTheState();
        restore(own);
        site.delete(archive(3));

        assertThat(findings()).contains("0 VERIFIED");
        assertThat(ledger().hasOpenErasures()).isTrue();

        if (wayOut.equals("retire")) {
            recorded(retire(shared));
        } else if (wayOut.equals("withdraw")) {
            recorded(withdraw(shared));
            recorded(ask(null, true, false, 0));
        } else {
            site.call(new Request.Import(other));
            site.write("job.yaml", twin);
        }
        audit();
        assertThat(ledger().hasOpenErasures()).isFalse();
    }

    @Test
    void aBundleWithoutKeysLeavesTheLedgerItsOwn() throws Exception {
        site.verify();
        assertThat(site.check(0, null).refusal()).isNull();
        byte[] export = site.call(new Request.Export("notes")).bytes();
        site.write(archive(0), Row.range(0, 1, 4));
        assertThat(findings()).contains("0 VERIFIED");

        site.call(new Request.Import(export));
        new Auditor(site).end(Act.Type.WITHDRAW, 0, "blank");
        site.write(archive(0), Row.range(0, 1, 5));

        assertThat(findings()).contains("0 VERIFIED");
        site.write(archive(0), Row.range(0, 2, 5));
        assertThat(findings()).contains("0 unaccounted");
    }

    /** The bundle has an open erasure of tenant 3, and the ledger one of tenant 0, which may be closed. Returns them in that order. */
    private List<ActRecord> fork(boolean closed) throws Exception {
        releaseAll();
        var backup = new Backup("state");
        ActRecord bundled = erase(tenants(3));
        Path latest = bundle();
        backup.putBack();
        ActRecord own = erase(tenants(0));
        if (closed) {
            site.delete(archive(0));
            passes();
        }
        assertThatThrownBy(() -> restore(latest)).isInstanceOf(BadInputException.class);
        return List.of(bundled, own);
    }
}
