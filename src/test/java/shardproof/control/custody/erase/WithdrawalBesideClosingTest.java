package shardproof.control.custody.erase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import shardproof.api.Request;
import shardproof.control.MemorySite;
import shardproof.control.Site;
import shardproof.reconcile.Verdict;

/** Of two open erasures, one is withdrawn and the other closes. A ledger and a bundle have each seen some of that. */
class WithdrawalBesideClosingTest {
    @TempDir
    private Path folder;

    private String mistaken = "";

    @ParameterizedTest
    @CsvSource({"withdraw, close", "close, withdraw", "close, withdraw close", "withdraw close, close"})
    void theClosedOnesRowsFailTheAuditAfterARestore(String inLedger, String inBundle) throws IOException {
        Path saved = folder.resolve("saved");
        try (var site = new MemorySite(folder.resolve("first"), null)) {
            openBoth(site);
            site.save(saved);
        }

        try (var site = new MemorySite(folder.resolve("ledger"), saved);
                var other = new MemorySite(folder.resolve("bundle"), saved)) {
            play(site, inLedger);
            play(other, inBundle);
            site.restore(other.export());
            site.delete("archive/2-");
            assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.VERIFIED);

            site.put("archive", 2);

            assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);
        }
    }

    /** A search for marks through every subset of them would never end. */
    @Test
    void oneActWithdrawsManyErasures() throws IOException {
        try (var site = new MemorySite(folder, null)) {
            int[] further = IntStream.range(10, 40).toArray();
            site.put("source", further);
            site.put("archive", further);
            openBoth(site);
            play(site, "close");
            List<String> ids = Stream.concat(
                            Stream.of(mistaken), IntStream.of(further).mapToObj(site::erase))
                    .toList();

            site.service.call(new Request.Withdraw(null, List.of(), ids, "a mistake", false));

            assertThat(site.audit().erasures()).isEmpty();
            site.put("archive", 2);
            assertThat(Site.verdicts(site.audit())).containsExactly(Verdict.MISMATCH);
        }
    }

    private void openBoth(MemorySite site) {
        site.put("source", 1, 2, 5);
        site.put("archive", 1, 2, 5);
        release(site);
        mistaken = site.erase(1);
        site.putLate(2);
        release(site);
        site.erase(2);
    }

    private static void release(MemorySite site) {
        assertThat(site.gate(true, null).outcomes().getFirst().refusal()).isNull();
        site.delete("source");
    }

    private void play(MemorySite site, String steps) {
        for (String step : Splitter.on(' ').split(steps)) {
            if (step.equals("withdraw")) {
                site.withdraw(mistaken);
            } else {
                site.delete("archive/2-");
                assertThat(site.audit().erasures()).hasSizeLessThan(2);
            }
        }
    }
}
