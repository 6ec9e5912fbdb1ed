package shardproof.ledger;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.ledger.upgrade.FormerOrders;
import shardproof.ledger.upgrade.OldExports;
import shardproof.rules.Release;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.RestoreRule;

/** Applies the commands after which the ledger cannot be sure to know every release: restores, recoveries and doubts. */
record Restores(Jobs jobs) {
    /**
     * Replies with the shards in which the bundle and the ledger have each had an act that the other lacks.
     *
     * @param chain the job's in this ledger
     * @param rival is told of an archive that the job does not get, although it may be the later one
     */
    Outcome restore(Command.Restore given, HashChain chain, Consumer<String> rival, int version) {
        String name = given.context().job().name();
        Ledger.refuseIf(Restoration.malformed(
                given, jobs.all().stream().map(JobLedger::id).toList()));
        Command.Restore command = version >= Entry.FENCED
                ? given.withReleases(FormerOrders.withTerms(given.context().job(), given.releases()))
                : given;
        JobLedger kept = jobs.find(name);
        // A copy is named after its content, and equal audits share it.
        if (version >= Entry.FENCED && command.temporary() && kept != null && kept.isTemporary()) {
            return Outcome.APPLIED;
        }
        Custody owed = version >= Entry.OBLIGED ? owedBy(command, kept) : Custody.NONE;
        boolean news = false;
        ArchiveChoice choice = ArchiveChoice.of(kept, chain, command, owed, version);
        List<Integer> forked = List.of();
        if (version >= Entry.OBLIGED && kept != null && !command.temporary()) {
            Custody before = kept.owed();
            forked = kept.unite(choice.order().ranking(owed, before), command.stamp(), version);
            news = kept.owed().goesBeyond(before);
            // The rest of the restore may be refused, and a verdict may rest on a remainder that has just gone.
            if (version >= Entry.UNMIXED && !kept.owed().actIds().equals(before.actIds())) {
                kept.distrust(Restoration.CAUSE, command.stamp());
            }
            command = withoutRetired(command, kept.owed());
        }
        try {
            if (kept != null && !kept.shards.lastReleases().isEmpty()) {
                Restoration joined = join(kept, command, news, version);
                kept.restore(choice.applyTo(joined, command, kept.state()), command.stamp(), version);
            } else {
                replace(kept, command, owed, choice, version);
            }
        } finally {
            Stream.ofNullable(jobs.find(name))
                    .flatMap(job -> Stream.ofNullable(choice.rivalOf(job.job())))
                    .forEach(rival);
        }
        if (!command.temporary()) {
            markRestored(command.stamp(), version);
            jobs.voidArchivesInSourcesOf(jobs.get(name), command.stamp());
            if (version >= Entry.UNMIXED) {
                spreadWithdrawals();
            }
        }
        return Outcome.of(forked, forked.size());
    }

    /** Jobs share erasures, and one job's bundle may be newer than what the ledger knows of another. */
    private void spreadWithdrawals() {
        for (Act act : jobs.lasting().flatMap(job -> job.owed().acts().stream()).toList()) {
            for (JobLedger job : jobs.lasting().toList()) {
                if (RestoreRule.withdrawsClosedErasure(act, job.owed())) {
                    job.custody.owed = RestoreRule.reopening(job.owed(), act);
                    job.distrust("an erasure was withdrawn", new Command.Stamp(act.by(), act.at()));
                } else if (RestoreRule.withdrawsOpenErasure(act, job.owed())) {
                    job.end(act);
                }
            }
        }
    }

    void recover(Command.Recover command, int version) {
        jobs.all().forEach(job -> job.recover(command));
        if (version >= Entry.GUARDED) {
            markRestored(command.stamp(), version);
        }
    }

    void doubt(String cause, int version) {
        jobs.doubtHistory(version);
        String why = "the ledger may lack a release, since " + cause;
        jobs.all().forEach(job -> job.advice.keepExtraRows(why));
        if (version >= Entry.ERASABLE) {
            jobs.all().forEach(job -> job.advice.keepOtherRows(why));
        }
    }

    /** A job without a release gives way to the bundle's, unless it has the later archive. */
    private void replace(
            @Nullable JobLedger kept, Command.Restore command, Custody owed, ArchiveChoice choice, int version) {
        String name = command.context().job().name();
        Ledger.refuseIf(kept != null && command.temporary() ? "a job named " + name + " is kept already" : null);
        Restoration restoration =
                kept != null && choice.outdated() && command.releases().isEmpty()
                        ? new Restoration(kept.job(), new TreeMap<>())
                        : choice.keepingLaterArchive(Restoration.anew(command, version));
        jobs.drop(name, version);
        JobLedger job = jobs.create(command.context(), command.temporary(), version);
        if (kept != null) {
            job.inherit(kept, version);
        } else {
            var _ = job.unite(owed, command.stamp(), version);
        }
        job.restore(restoration, command.stamp(), version);
    }

    /** A bundle that is refused still proves that rows were released which this ledger does not know. */
    private Restoration join(JobLedger kept, Command.Restore command, boolean owesMore, int version) {
        JobState state = kept.state();
        try {
            return Restoration.joining(state, command, version);
        } catch (BadInputException e) {
            List<Release> lacking = Restoration.lacking(state, command);
            if (owesMore) {
                kept.custody.shelve(lacking);
            }
            if (version >= Entry.WITNESSED && !command.temporary() && !lacking.isEmpty()) {
                doubt("a bundle of the job " + state.job().name() + " could not be restored", version);
            }
            throw e;
        }
    }

    private void markRestored(Command.Stamp stamp, int version) {
        jobs.doubtHistory(version);
        jobs.all()
                .forEach(job -> job.shards.voidIf(
                        Fence.fencedLists(version), "the ledger was restored, and may lack a release", stamp));
    }

    /** What a restore owes. A release whose obligation is missing gets the one that an earlier format's would. */
    private static Custody owedBy(Command.Restore command, @Nullable JobLedger kept) {
        Custody given = Objects.requireNonNullElse(command.custody(), Custody.NONE);
        Custody known = kept == null ? given : kept.owed().union(given);
        Map<Integer, List<Release>> unknown = Maps.filterEntries(
                command.releases(),
                shard -> command.custody() == null
                        || shard.getValue().stream()
                                .anyMatch(release -> !known.hasRelease(shard.getKey(), release.certificate())));
        return given.union(OldExports.custody(command.context(), unknown, Map.of(), Set.of())
                .keeping(each -> each.certificate() == null || !known.hasRelease(each.shard(), each.certificate())));
    }

    private static Command.Restore withoutRetired(Command.Restore command, Custody custody) {
        Map<Integer, List<Release>> open = new TreeMap<>(command.releases());
        open.replaceAll((shard, all) -> all.stream()
                .filter(release -> !custody.isRetired(shard, release))
                .toList());
        open.values().removeIf(List::isEmpty);
        return command.withReleases(open);
    }
}
