package shardproof.control.listing;

import static org.assertj.core.api.Assertions.assertThat;
import static shardproof.control.Site.archive;
import static shardproof.control.Site.verdicts;
import static shardproof.reconcile.Verdict.REFUSED;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import shardproof.control.OnSite;
import shardproof.control.WatchedStore.Moment;

/** A verdict is recorded only if the listing after its scans allows it. */
class SecondListingTest extends OnSite {
    @ParameterizedTest
    @ValueSource(strings = {"source/_temporary/0/part", "source/_delta_log/00000000000000000000.json"})
    void aWriterThatStartsDuringTheScansRefusesTheShards(String marker) {
        site.store.once(Moment.AFTER_READ, archive(1), 1, () -> site.write(marker, "{}"));

        assertThat(verdicts(site.verify())).containsOnly(REFUSED);
        assertThat(site.history(1)).noneMatch(event -> event.what().equals("VERIFIED"));
    }
}
