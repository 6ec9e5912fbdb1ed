package shardproof.control.custody.release;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.source;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.MISMATCH;
import static shardproof.reconcile.Verdict.REFUSED;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.api.JobStatus;
import shardproof.common.Code;
import shardproof.control.OnSite;
import shardproof.control.Row;
import shardproof.control.Site;
import shardproof.control.WatchedStore;
import shardproof.ledger.Command;

/** A release that rests on a wrong reading of its source permits no further deletion, once that reading is redone. */
class ContradictedReleaseTest extends OnSite {
    @BeforeEach
    void release() throws IOException {
        site.verifyAndRelease();
        site.append(new Command.AdmitWorker("worker"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoundReleaseGoesOn(boolean halfDeleted) throws IOException {
        if (halfDeleted) {
            site.delete(source(4));
        }
        revokeTheWorker();

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.deletable(1)).hasSize(halfDeleted ? 1 : 2);
    }

    @Test
    void aWholeSourceIsJudgedAsItIs() throws IOException {
        site.rot(source(1), Row.file(Row.altered(1)).bytes());
        revokeTheWorker();

        JobStatus status = site.verify();
        assertThat(verdicts(status).get(1)).isIn(MISMATCH, REFUSED);
        assertThat(site.release(1, null).code()).isEqualTo(Code.NOT_VERIFIED);
        assertThat(site.release(2, null).refusal()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHalfDeletedSourceIsRefusedAndStillAudited(boolean unreadable) throws IOException {
        byte[] content = Row.file(Row.altered(1)).bytes();
        site.rot(source(1), unreadable ? new byte[content.length] : content);
        site.delete(source(4));
        revokeTheWorker();

        JobStatus status = site.verify();
        assertThat(verdicts(status)).containsExactly(VERIFIED, REFUSED, VERIFIED);
        assertThat(Site.reason(status, 1)).contains(source(1));

        assertThat(verdicts(site.audit()).get(0)).isEqualTo(VERIFIED);
        assertThat(site.release(1, null).refusal()).isNotNull();
    }

    @Test
    void aSourceThatCouldNotBeReadIsNotPrintedAndIsReadLater() throws IOException {
        site.rot(source(1), Row.file(Row.altered(1)).bytes());
        revokeTheWorker();
        site.store.always(WatchedStore.Moment.BEFORE_READ, source(1), () -> {
            throw new IOException(source(1) + ": access is denied");
        });
        assertThat(Site.reason(site.verify(), 1)).contains(source(1), "denied");

        site.store.behave();
        site.rot(source(1), Row.file(Row.altered(1)).bytes());
        assertThat(site.release(1, null).refusal()).isNotNull();
        assertThat(verdicts(site.verify()).get(1)).isIn(MISMATCH, REFUSED);
        assertThat(site.release(1, null).refusal()).isNotNull();
    }

    @Test
    void aSoundReleaseGoesOnOnceItsSourceCanBeRead() throws IOException {
        revokeTheWorker();
        site.store.always(WatchedStore.Moment.BEFORE_READ, source(1), () -> {
            throw new IOException(source(1) + ": access is denied");
        });
        JobStatus unread = site.verify();
        assertThat(verdicts(unread)).containsOnly(VERIFIED);
        assertThat(site.release(1, null).code()).isEqualTo(Code.FILE_UNREADABLE);

        site.store.behave();
        JobStatus read = site.verify();
        assertThat(verdicts(read)).containsOnly(VERIFIED);
        assertThat(read.shards().get(1).generation())
                .as("no file has changed, so nothing is void")
                .isEqualTo(unread.shards().get(1).generation());
        assertThat(site.deletable(1)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceThatWasNotMountedIsReadWhenItIsBack(boolean sound) throws IOException {
        if (!sound) {
            site.rot(source(1), Row.file(Row.altered(1)).bytes());
        }
        revokeTheWorker();
        site.move("source", "unmounted");
        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        site.move("unmounted", "source");

        assertThat(site.release(1, null).code()).isEqualTo(Code.NOT_VERIFIED);
        site.verify();
        assertThat(site.release(1, null).refusal() == null).isEqualTo(sound);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatAnAuditCouldNotList(boolean sound) throws IOException {
        revokeTheWorker();
        site.store.always(WatchedStore.Moment.BEFORE_LISTING, "/source/", () -> {
            throw new IOException("access is denied");
        });
        assertThat(verdicts(site.audit())).containsOnly(VERIFIED);
        site.store.behave();

        assertThat(site.release(1, null).refusal()).contains("could not be listed");
        if (!sound) {
            site.rot(source(1), Row.file(Row.altered(1)).bytes());
        }
        site.verify();
        assertThat(site.release(1, null).refusal() == null).isEqualTo(sound);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFindingOutlastsTheNextDeletion(boolean ofAllFiles) throws IOException {
        site.rot(source(1), Row.file(Row.altered(1)).bytes());
        revokeTheWorker();
        assertThat(verdicts(site.verify()).get(1)).isIn(MISMATCH, REFUSED);

        site.delete(ofAllFiles ? "source/shard=1" : source(1));
        site.write(Site.archive(0), Row.all(0));
        assertThat(Site.reason(site.verify(), 1)).contains("gave other rows");
        assertThat(site.release(1, null).code()).isEqualTo(Code.NOT_VERIFIED);
    }

    @Test
    void aFileThatIsLeftIsNotReadAgainForANewVerdict() throws IOException {
        site.delete(source(4));
        site.write(Site.archive(0), Row.all(0));
        site.takeReads();

        assertThat(verdicts(site.verify())).containsOnly(VERIFIED);
        assertThat(site.takeReads()).isNotEmpty().noneMatch(path -> path.contains("source/"));
    }

    private void revokeTheWorker() throws IOException {
        site.append(new Command.Revoke("worker", new Command.Stamp("operator", "2027-01-07T00:00:00Z")));
    }
}
