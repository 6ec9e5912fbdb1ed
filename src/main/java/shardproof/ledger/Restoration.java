package shardproof.ledger;

import com.google.common.io.BaseEncoding;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.job.Job;
import shardproof.ledger.upgrade.Migration;
import shardproof.rules.EditRule;
import shardproof.rules.Release;
import shardproof.rules.ReleaseOrder;
import shardproof.rules.ShardState;
import shardproof.scan.RowScanner;
import shardproof.task.JobContext;

/**
 * What a {@link Command.Restore} makes of a job. It is worked out, or refused, before anything changes.
 *
 * @param releases all those of each shard that the bundle has, oldest first
 * @param keyStolen whether a job that stays is to learn that its hash key was stolen
 */
record Restoration(Job job, SortedMap<Integer, List<Release>> releases, boolean keyStolen) {
    static final String CAUSE = "the job was restored from a bundle";

    private static final Pattern JOB_ID = Pattern.compile("[0-9a-f]{32}");

    Restoration(Job job, SortedMap<Integer, List<Release>> releases) {
        this(job, releases, false);
    }

    /** For a job that has no release here. */
    static Restoration anew(Command.Restore command, int version) {
        return new Restoration(command.context().job(), merged(command, List.of(), version));
    }

    static Restoration joining(JobState kept, Command.Restore command, int version) {
        JobContext context = command.context();
        String name = context.job().name();
        Ledger.refuseIf(
                kept.context().hashKey().equals(context.hashKey()) && !command.temporary()
                        ? null
                        : "the job " + name
                                + " has releases here under another hash key than the bundle's, so only the bundle's obligations were added. Keep the bundle and every row of the archive, and test the archive with audit --bundle or restore into another state");
        SortedMap<Integer, List<Release>> releases = merged(command, kept.shards(), version);
        // Whichever knows all releases has the job as it was at the last one.
        boolean bundleIsNewer =
                command.releases().keySet().containsAll(kept.lastReleases().keySet())
                        && (version >= Entry.FENCED ? endsWithNews(releases, kept) : hasNews(command, kept));
        Job job = bundleIsNewer ? context.job() : kept.job();
        List<Release> given = command.releases().entrySet().stream()
                .map(entry -> Migration.withTerms(entry.getValue().getLast(), entry.getKey(), context.job()))
                .toList();
        Ledger.refuseIf(
                command.releases().keySet().stream().allMatch(job.shards()::contains)
                        ? EditRule.restoreRefusal(job, kept.lastReleases().values(), given)
                        : "the job " + name + " has fewer shards here than in the bundle");
        return new Restoration(job, releases, context.keyStolen());
    }

    /** With the bundle's job, which knows where the archive has moved, unless a release here rules that job out. */
    Restoration withJobOf(Command.Restore command, JobState kept) {
        Job given = command.context().job();
        boolean fits = given.shards().containsAll(kept.lastReleases().keySet())
                && EditRule.restoreRefusal(given, kept.lastReleases().values(), List.of()) == null;
        return fits ? new Restoration(given, releases, keyStolen) : this;
    }

    /** With the ledger's job, which knows where the archive has moved, unless a restored release rules that job out. */
    Restoration withKept(Job kept) {
        List<Release> last = releases.entrySet().stream()
                .map(shard -> Migration.withTerms(shard.getValue().getLast(), shard.getKey(), job))
                .toList();
        boolean fits =
                kept.shards().containsAll(releases.keySet()) && EditRule.restoreRefusal(kept, last, List.of()) == null;
        return fits ? new Restoration(kept, releases, keyStolen) : this;
    }

    /** The bundle's releases that the kept job lacks. */
    static List<Release> lacking(JobState kept, Command.Restore command) {
        return command.releases().entrySet().stream()
                .flatMap(shard -> shard.getValue().stream()
                        .filter(release ->
                                ReleaseOrder.twin(release, releasesOf(kept.shards(), shard.getKey())) == null))
                .toList();
    }

    /** The id names a scratch folder that will be emptied, so it must be a plain name, and nobody else's. */
    static @Nullable String malformed(Command.Restore command, List<String> idsInUse) {
        JobContext context = command.context();
        if (!JOB_ID.matcher(String.valueOf(context.id())).matches() || idsInUse.contains(context.id())) {
            return "the restored job needs an id of its own";
        }
        String hashKey = String.valueOf(context.hashKey());
        if (!BaseEncoding.base64().canDecode(hashKey)
                || BaseEncoding.base64().decode(hashKey).length != RowScanner.HASH_KEY_BYTES) {
            return "the bundle's hash key is malformed";
        }
        for (Map.Entry<Integer, List<Release>> entry : command.releases().entrySet()) {
            if (entry.getKey() < 0 || entry.getKey() >= context.job().shardCount()) {
                return "the bundle has a release of shard " + entry.getKey() + ", which its job lacks";
            }
            if (entry.getValue() == null
                    || entry.getValue().isEmpty()
                    || entry.getValue().stream().anyMatch(Objects::isNull)) {
                return "the bundle's releases of shard " + entry.getKey() + " are malformed";
            }
        }
        return null;
    }

    private static SortedMap<Integer, List<Release>> merged(
            Command.Restore command, List<ShardState> shards, int version) {
        SortedMap<Integer, List<Release>> merged = new TreeMap<>();
        command.releases().forEach((shard, given) -> {
            List<Release> own = version >= Entry.UNMIXED
                    ? ReleaseOrder.withLatestReceipts(releasesOf(shards, shard), given)
                    : releasesOf(shards, shard);
            List<Release> all = version >= Entry.FENCED
                    ? ReleaseOrder.merge(own, withTerms(given, shard, command))
                    : EditRule.merge(own, given);
            if (all == null) {
                throw new BadInputException("shard " + shard + " of the job "
                        + command.context().job().name()
                        + " has been released here with other rows than in the bundle, and neither release is known to hold"
                        + " the other's rows, so only the bundle's obligations were added. Keep the bundle and every row of"
                        + " the archive, and test the archive with audit --bundle");
            }
            merged.put(shard, all);
        });
        return merged;
    }

    /** The releases of 0.3.0 have no terms, and only the bundle's own job is sure to prove them. */
    private static List<Release> withTerms(List<Release> given, int shard, Command.Restore command) {
        return given.stream()
                .map(release ->
                        Migration.withTerms(release, shard, command.context().job()))
                .toList();
    }

    private static boolean endsWithNews(SortedMap<Integer, List<Release>> merged, JobState kept) {
        return merged.entrySet().stream()
                .anyMatch(shard ->
                        ReleaseOrder.twin(shard.getValue().getLast(), releasesOf(kept.shards(), shard.getKey()))
                                == null);
    }

    private static boolean hasNews(Command.Restore command, JobState kept) {
        return !receipts(kept.shards().stream().map(ShardState::releases))
                .containsAll(receipts(command.releases().values().stream()));
    }

    private static List<Release> releasesOf(List<ShardState> shards, int shard) {
        return shard < shards.size() ? shards.get(shard).releases() : List.of();
    }

    private static Set<String> receipts(Stream<List<Release>> releases) {
        return releases.flatMap(List::stream).map(Release::receipt).collect(Collectors.toSet());
    }
}
