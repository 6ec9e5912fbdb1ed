package shardproof.rules.custody;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import shardproof.job.Job;
import shardproof.reconcile.Digest;

class RestoreRuleTest {
    private static final Job JOB = Owings.job("notes", "");
    private static final Obligation CHECK = Owings.owed(JOB, Obligation.Kind.CHECK, 0);
    private static final Obligation RELEASE = Owings.owed(JOB, Obligation.Kind.RELEASE, 0);

    @Test
    void heirsThatAnEarlierVersionGaveOneIdStayApart() {
        Custody kept = Custody.of(List.of(CHECK), List.of(heir("second", 7, CHECK.id())));
        Custody bundled = Custody.of(
                List.of(CHECK, RELEASE), List.of(heir("second", 8, RELEASE.id()), heir("third", 9, "second")));

        Custody joined = RestoreRule.join(kept, bundled).custody();

        assertThat(joined.lineage(CHECK)).map(rows -> rows.digest().count()).containsExactly(6L, 7L);
        assertThat(joined.lineage(RELEASE)).map(rows -> rows.digest().count()).containsExactly(6L, 8L, 9L);
        assertThat(RestoreRule.join(joined, bundled).custody()).isEqualTo(joined);
    }

    @Test
    void restoringABundleAgainRemovesTheRemainderThatAnEarlierVersionLeftBesideIt() {
        Heir current = Heir.remainder("current", RELEASE, new Digest(2, 1, 1), RELEASE.home(), Remainder.NONE);
        Heir stale = Heir.remainder("stale", RELEASE, new Digest(4, 1, 1), RELEASE.home(), Remainder.NONE);
        Custody bundled = Custody.of(List.of(RELEASE), List.of(current));

        assertThat(RestoreRule.join(Custody.of(List.of(RELEASE), List.of(stale, current)), bundled)
                        .custody())
                .isEqualTo(bundled);
    }

    private static Heir heir(String id, long rows, String of) {
        return new Heir(
                id,
                0,
                CHECK.terms(),
                CHECK.hashKey(),
                new Digest(rows, 1, 1),
                CHECK.reader(),
                CHECK.home(),
                null,
                Set.of(of));
    }
}
