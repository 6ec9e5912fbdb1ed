package shardproof.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;

/** An operator's acts on a {@link Site}, each of which must be recorded. */
public final class SiteActs {
    private SiteActs() {}

    public static void withdraw(Site site, String job, Integer... shards) {
        assertThat(site.call(new Request.Withdraw(job, List.of(shards), List.of(), "nothing was deleted", false))
                        .refusal())
                .isNull();
    }

    public static void retire(Site site, String job, Integer... shards) {
        assertThat(site.call(new Request.Retire(job, List.of(shards), List.of(), "expired", false))
                        .refusal())
                .isNull();
    }

    /** Fetches a shard's certificate with a waiver of the risks that the gate shows, and returns that act. */
    public static ActRecord waive(Site site, int shard) {
        Reply.Checked checked = ShownRisks.waive(
                site::call,
                new Request.Check(site.job(), List.of(new Request.Claim(shard, null, null)), false, true),
                "another table");
        assertThat(checked.outcomes().getFirst().refusal()).isNull();
        return checked.waivers().getFirst().act();
    }

    /** The same with a waiver of a risk that the shard does not have. */
    public static ActRecord waiveNothing(Site site, int shard) {
        Reply.Checked checked =
                site.call(new Request.Check(site.job(), List.of(new Request.Claim(shard, null, null)), false, true)
                        .withWaiver("another table", "stolen-key"));
        assertThat(checked.outcomes().getFirst().refusal()).isNull();
        return checked.waivers().getFirst().act();
    }
}
