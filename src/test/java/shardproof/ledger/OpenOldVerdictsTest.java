package shardproof.ledger;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.ledger.TestLedger.STAMP;
import static shardproof.ledger.TestLedger.job;
import static shardproof.reconcile.Verdict.VERIFIED;

import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.common.KnownBug;

/** Ledger format 2 recorded no checks, so each of its VERIFIEDs counts as one that has passed a check. */
class OpenOldVerdictsTest {
    @Test
    @KnownBug("a job that 0.3.0 only verified cannot be forgotten, so its source never counts as an archive")
    void aJobThatWasOnlyVerifiedCanBeForgotten() {
        checkState(isForgotten("new", Entry.VERSION));

        assertThat(isForgotten("old", 2)).isTrue();
    }

    private static boolean isForgotten(String name, int format) {
        var test = new TestLedger();
        test.apply(new Entry(format, test.submission(job(name, 1, 10)), null, null));
        var verified = new Command.Decide(name, List.of(test.decision(name, 0, VERIFIED)), STAMP);
        test.apply(new Entry(format, verified, null, null));
        checkState(test.verdict(name, 0) == VERIFIED);
        test.ledger.apply(Ledger.encode(new Command.Remove(name)));
        return test.ledger.find(name) == null;
    }
}
