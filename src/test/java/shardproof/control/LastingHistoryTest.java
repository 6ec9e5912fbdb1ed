package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import shardproof.api.Event;
import shardproof.control.custody.export.OnRestores;

/** Every act stays in the history, exactly once. */
class LastingHistoryTest extends OnRestores {
    /** Enough that the first ones leave the ledger for a volume. */
    private static final int ERASURES = 34;

    @Test
    void erasuresOutlastAuditsShelvingAWipeAndARestore() throws Exception {
        releaseAll();
        for (int tenant = 100; tenant < 100 + ERASURES; tenant++) {
            erase(tenants(tenant));
        }
        List<Event> erasures = erasures();
        assertThat(erasures).hasSize(ERASURES);

        for (int night = 0; night < 100; night++) {
            audit();
        }
        assertThat(erasures()).isEqualTo(erasures);
        assertThat(history().lastIndexOf("ERASED")).isLessThan(history().indexOf("AUDITED"));

        Path bundle = bundle();
        site.delete("state/work/evidence");
        assertThat(erasures()).hasSize(ERASURES).anyMatch(event -> event.cause().contains("lost"));

        loseTheState();
        restore(bundle, bundle);
        assertThat(erasures()).isEqualTo(erasures);
    }

    @Test
    void aJobWithoutAnOpenReleaseKeepsItsHistoryThroughARestoreAndABundleBringsItsActs() throws Exception {
        site.verify();
        site.deletable(0);
        site.certificate(1);
        site.certificate(2);
        SiteActs.retire(site, "notes", 0);
        SiteActs.withdraw(site, "notes", 1);
        List<Event> before = events();
        Path bundle = bundle();

        restore(bundle);
        assertThat(events()).startsWith(before.toArray(Event[]::new));
        assertThat(history()).containsOnlyOnce("RELEASED", "RETIRED", "WITHDRAWN");

        loseTheState();
        restore(bundle);
        assertThat(history()).containsExactly("RELEASED", "RETIRED", "WITHDRAWN");
        assertThat(site.history(1)).map(Event::cause).containsExactly("nothing was deleted");
    }

    private List<Event> erasures() {
        return events().stream().filter(event -> event.what().equals("ERASED")).toList();
    }
}
