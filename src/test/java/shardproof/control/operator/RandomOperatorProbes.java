package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorArchive.SHARDS;
import static shardproof.control.operator.RandomOperatorArchive.TENANTS;
import static shardproof.control.operator.RandomOperatorJobFile.SHORTEST_LIFETIME;
import static shardproof.control.operator.RandomOperatorModel.require;
import static shardproof.control.operator.RandomOperatorSite.passes;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import shardproof.control.operator.RandomOperatorArchive.Form;
import shardproof.rules.custody.Obligation.Kind;

/**
 * Tries on clones of a site what else its ledger would pass. An audit of the present archive cannot show that the ledger also
 * admits a wrong one.
 */
record RandomOperatorProbes(RandomOperatorSite site) {
    static final String DEFAULT = "no edit of a default explains changed rows away";
    static final String LIFETIME = "no edit shortens the time for which rows are owed";

    /** Audits each earlier archive, and the present one without each tenant. Every third meets the gate first. */
    void tryArchives(RandomOperatorArchive present, Collection<RandomOperatorArchive> earlier, int pick) {
        Set<RandomOperatorArchive> archives = new LinkedHashSet<>(List.of(present));
        earlier.stream()
                .filter(archive -> archive.part() == present.part())
                .forEach(archive -> archives.add(archive.in(present.form())));
        // Shards are judged one by one, so one audit tries a tenant of each.
        IntStream.range(0, TENANTS / SHARDS.size())
                .forEach(nth -> archives.add(present.without(row -> row.tenant() / SHARDS.size() == nth)));
        for (RandomOperatorArchive archive : archives) {
            onClone(clone -> {
                clone.put(archive);
                for (RandomOperatorJobFile job : site.jobs.values()) {
                    if (job.part() == archive.part()) {
                        if ((archive.rows().size() + pick) % 3 == 0 && !clone.isMigrated(job)) {
                            var _ = clone.gate(job, 0, pick % 2 == 0 ? Kind.RELEASE : Kind.CHECK);
                        }
                        clone.audit(job);
                    }
                }
            });
        }
    }

    /** Changes an added column in every row, and then edits its default to match, in one step or two. */
    void tryOtherDefault(RandomOperatorJobFile job, int pick) {
        List<Integer> fixed = SHARDS.stream()
                .filter(shard -> debt(job, shard).defaultFixed)
                .filter(shard -> !RandomOperatorDebt.after(site.oracle.selected(job.name()), debt(job, shard).required)
                        .isEmpty())
                .toList();
        if (fixed.isEmpty()) {
            return;
        }
        onClone(clone -> {
            Form form = job.archive();
            clone.put(clone.archive(job).in(new Form(form.folder(), form.millis(), form.renamed(), 1L)));
            if (pick % 2 == 0) {
                var _ = clone.verifyUnchecked(job.withPriority(null));
            }
            if (pick % 3 > 0) {
                var _ = clone.verifyUnchecked(job.withPriority(1L));
            }
            var audit = clone.auditUnchecked(job.withPriority(1L));
            require(fixed.stream().noneMatch(shard -> passes(audit, shard)), DEFAULT, "%s", job);
        });
    }

    /** Edits the lifetime down, and releases the archive into one that lasts only so long. */
    void tryShorterLifetime(RandomOperatorJobFile job) {
        if (site.isMigrated(job)
                || debt(job, 0).keptUntil <= SHORTEST_LIFETIME
                || RandomOperatorDebt.after(site.oracle.selected(job.name()), debt(job, 0).required).stream()
                        .noneMatch(site.archive(job).rows()::contains)) {
            return;
        }
        onClone(clone -> {
            RandomOperatorJobFile edited = job.withKeptUntil(SHORTEST_LIFETIME);
            RandomOperatorJobFile migration = edited.migration(false, false, "short");
            var _ = clone.verifyUnchecked(edited);
            clone.archive(job).in(migration.archive()).write(clone.store);
            var _ = clone.verifyUnchecked(migration);
            require(!clone.gateUnchecked(migration, 0, Kind.RELEASE), LIFETIME, "%s", job);
        });
    }

    private RandomOperatorDebt debt(RandomOperatorJobFile job, int shard) {
        return site.oracle.debts(job.name()).get(shard);
    }

    /** Only a probe that fails is logged. */
    private void onClone(Consumer<RandomOperatorSite> probe) {
        List<String> lines = new ArrayList<>();
        try (var clone = new RandomOperatorSite(site, lines::add)) {
            probe.accept(clone);
            lines.clear();
        } finally {
            lines.forEach(line -> site.log.accept("    in a clone, " + line));
        }
    }
}
