package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorArchive.SHARDS;
import static shardproof.control.operator.RandomOperatorModel.require;
import static shardproof.control.operator.RandomOperatorSite.passes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.certificate.BadEvidenceException;
import shardproof.common.BadInputException;
import shardproof.common.TemporaryFolder;
import shardproof.control.custody.export.JobExport;
import shardproof.control.operator.RandomOperatorArchive.Item;
import shardproof.evidence.Bundle;
import shardproof.rules.custody.Obligation;

/** Rolls the ledger of a {@link RandomOperatorSite} back, and restores bundles. With the latest of each job, all is owed as before. */
final class RandomOperatorBackups implements AutoCloseable {
    static final String FORK = "a shard with two histories passes only what both of them leave";
    static final String RESTORE = "bundles of one history restore in any order";

    private final RandomOperatorSite site;

    /** A bundle is slow to seal, so it is written from such a clone only when it is needed. */
    private final List<RandomOperatorSite> saved = new ArrayList<>();

    RandomOperatorBackups(RandomOperatorSite site) {
        this.site = site;
    }

    /** Keeps the present moment, for a backup of the ledger or for bundles. */
    void save() {
        saved.add(new RandomOperatorSite(site, site.log));
    }

    /** Restores bundles that the ledger has no need of. */
    void restoreOld(int age) {
        restore(moment(age));
        site.noteClosures();
    }

    /** Goes back to an earlier ledger or an empty one, perhaps runs a command there, and restores one or two sets of bundles. */
    void rollBack(int age, int pick) {
        RandomOperatorSite backup = moment(age);
        RandomOperatorSite older = moment(pick / 12);
        save();
        RandomOperatorSite latest = saved.getLast();
        if (pick % 5 == 4) {
            site.service.close();
            site.service = new RandomOperatorService(site.store, "/work-" + saved.size() + "/");

            site.log.accept("ledger lost");
        } else if (backup.service.workFolder.equals(site.service.workFolder)) {
            site.service.start(backup.service.backUp(), true);
            site.log.accept("rolled back: to moment " + saved.indexOf(backup));
        }
        // A ledger that has forgotten something is held to no promise.
        for (RandomOperatorJobFile job : site.jobs.values()) {
            if (pick % 3 == 1) {
                var _ = site.auditUnchecked(job);
            } else if (pick % 3 == 2 && !site.isMigrated(job)) {
                site.verifyUnchecked(job).ifPresent(status -> site.noteCompared(job, status));
            }
        }
        List.of(List.of(latest), List.of(latest), List.of(older, latest), List.of(latest, older))
                .get(pick % 4)
                .forEach(this::restore);
        site.noteClosures();
    }

    /** An earlier clone erases a tenant, and then gets a bundle that knows another erasure in the same shard. */
    void fork(RandomOperatorJobFile job, int tenant, int age) {
        int shard = tenant % SHARDS.size();
        var choice = new RandomOperatorChoice(tenant, false, false);
        try (var fork = new RandomOperatorSite(moment(age), site.log)) {
            if (!fork.jobs.equals(site.jobs)
                    || fork.sharing(job).size() > 1
                    || !fork.oracle.open().isEmpty()) {
                return;
            }
            Set<Item> owed = fork.oracle.debts(job.name()).get(shard).required;
            if (owed.stream().noneMatch(choice::changes)
                    || site.oracle.everSelected(job.name()).stream()
                            .skip(fork.oracle.everSelected(job.name()).size())
                            .noneMatch(later -> owed.stream()
                                    .anyMatch(row -> later.changes(row)
                                            && site.oracle
                                                    .debts(job.name())
                                                    .get(shard)
                                                    .forbidden
                                                    .contains(row)))
                    || !new RandomOperatorActs(fork, "fork").erase(job, choice, false)) {
                return;
            }
            require(restore(saved.getLast(), job.name(), fork) != null, FORK, "restore exits with 0");
            // The blank of a shard without a release would fail every audit by itself.
            Obligation blank = fork.service.custody(job.name()).blank(shard);
            if (blank != null) {
                var _ = fork.ask(new Request.Withdraw(null, List.of(), List.of(blank.id()), "restored", false));
            }
            List<RandomOperatorChoice> both = Stream.concat(
                            site.oracle.selected(job.name()).stream(), Stream.of(choice))
                    .toList();
            RandomOperatorArchive erased = site.archive(job).without(choice::selects);
            for (var archive :
                    List.of(fork.archive(job), fork.archive(job).without(choice::selects), site.archive(job), erased)) {
                fork.put(archive);
                boolean fitsBoth =
                        site.oracle.debts(job.name()).get(shard).objection(archive.shard(shard), both) == null;
                require(!passes(fork.auditUnchecked(job), shard) || fitsBoth, FORK, "%s", archive);
            }
            var accepted =
                    fork.ask(new Request.Erase(job.job(), "forked", null, true, List.of(shard), false, Map.of()));
            require(passes(fork.auditUnchecked(job), shard), RandomOperatorSite.SOUND_AUDIT, "after %s", accepted);
            site.log.accept("forked");
        }
    }

    private RandomOperatorSite moment(int age) {
        return saved.reversed().get(age % saved.size());
    }

    private void restore(RandomOperatorSite from) {
        for (String job : from.jobs.keySet()) {
            String refusal = restore(from, job, site);
            require(refusal == null, RESTORE, "%s", refusal);
            site.oracle.restored(job);
            site.log.accept("restored: " + job + " of moment " + saved.indexOf(from));
        }
    }

    /** Returns why the command exits with 2, if it does. */
    private static @Nullable String restore(RandomOperatorSite from, String job, RandomOperatorSite to) {
        try (var folder = TemporaryFolder.create(_ -> {})) {
            Path file = folder.path().resolve("bundle.zip");
            var _ = Bundle.write(file, from.service, job, null, "seven tall ledgers", to.log);
            // This is what the bundle seals. Unsealing it would double the time.
            var export =
                    JobExport.parse(from.service.call(new Request.Export(job)).bytes());
            try (Bundle bundle = Bundle.open(file)) {
                var _ = bundle.restore(export, to.service);
            }
            return null;
        } catch (BadInputException e) {
            return e.getMessage();
        } catch (IOException | BadEvidenceException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        saved.forEach(RandomOperatorSite::close);
    }
}
