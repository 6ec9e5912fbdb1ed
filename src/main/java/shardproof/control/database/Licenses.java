package shardproof.control.database;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Json;
import shardproof.format.ReaderVersion;
import shardproof.input.database.SliceSum;
import shardproof.input.database.TableContent;
import shardproof.job.SideSettings;
import shardproof.ledger.JobState;
import shardproof.reconcile.Digest;
import shardproof.rules.DatabaseRule;
import shardproof.rules.Decision;
import shardproof.rules.Release;
import shardproof.workstore.EvidenceStore;

/** What a shard's releases have licensed in its table, oldest first. */
public record Licenses(JobState job, int shard, List<LicensedRows> all) {

    public static Licenses of(JobState job, int shard, EvidenceStore evidence) throws IOException {
        return new Licenses(job, shard, LicensedRows.of(job.shard(shard), evidence));
    }

    /** The last one for these very rows. One that found the table empty knows no slices, so any other goes before it. */
    public @Nullable LicensedRows lastOf(Digest certified) {
        return all.stream()
                .filter(each -> each.certified().equals(certified))
                .reduce((earlier, later) -> later.slices().content().rows() > 0 ? later : earlier)
                .orElse(null);
    }

    public DatabaseRule ruleFor(Digest certified) {
        String hashKey = job.context().hashKey();
        LicensedRows last = lastOf(certified);
        List<Release> releases = job.shard(shard).releases();
        return new DatabaseRule(
                hashKey,
                certified,
                last == null ? null : last.proven(hashKey),
                all.stream()
                        .filter(each -> !each.certified().equals(certified))
                        .map(each -> each.proven(hashKey))
                        .toList(),
                releases.stream().anyMatch(release -> !release.tables().isEmpty()),
                releases.stream()
                        .flatMap(release -> Stream.of(
                                release.source().rows(), release.source().exportedRows()))
                        .toList());
    }

    /** Names the rules and settings by which the job now turns the table's bytes into digests. It survives a restore. */
    public String reading() {
        SideSettings side = job.job().settingsOf(shard);
        return Json.sha256(
                ReaderVersion.CURRENT,
                job.job().columns(),
                side.names(),
                side.uncompared(),
                side.units(),
                side.nulls());
    }

    /** Whether unchanged slices may now give other digests than they were released with. */
    boolean anyReadOtherwise() {
        return all.stream().anyMatch(this::isReadOtherwise);
    }

    /** Whether a script of this source's release leaves these rows when it stops. */
    public boolean mayHaveLeft(Decision.Source source, Digest rows) {
        return all.stream().anyMatch(each -> each.source().equals(source) && isTail(each, rows));
    }

    /**
     * Whether the table holds only released slices. Their checksums change with the table's definition and with the reader,
     * and then the digest of its {@code rows} decides.
     */
    boolean cover(TableContent content, @Nullable Digest rows) {
        return coverBytes(content)
                || (rows != null
                        // Where keys repeat, late rows can give the digest of released ones.
                        && !job.job().keysRepeat()
                        && rows.count() == content.rows()
                        && all.stream()
                                .filter(each -> isReadOtherwise(each)
                                        || !each.slices().content().selection().equals(content.selection()))
                                .anyMatch(each -> isTail(each, rows)));
    }

    private boolean isTail(LicensedRows licensed, Digest rows) {
        String hashKey = job.context().hashKey();
        return DatabaseRule.isTail(licensed.proven(hashKey), hashKey, rows);
    }

    private boolean isReadOtherwise(LicensedRows licensed) {
        return !reading().equals(licensed.slices().reading());
    }

    /** Whether each slice that has rows has the very bytes of a released one. */
    boolean coverBytes(TableContent content) {
        Set<SliceSum> left = content.slices().stream()
                .filter(slice -> slice.rows() > 0)
                .collect(Collectors.toCollection(HashSet::new));
        for (LicensedRows each : all) {
            TableContent released = each.slices().content();
            if (released.selection().equals(content.selection())) {
                released.slices().forEach(left::remove);
            }
        }
        return left.isEmpty();
    }
}
