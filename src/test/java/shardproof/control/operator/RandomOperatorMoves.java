package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorArchive.SHARDS;
import static shardproof.control.operator.RandomOperatorArchive.TENANTS;
import static shardproof.control.operator.RandomOperatorJobFile.FOR_GOOD;
import static shardproof.control.operator.RandomOperatorJobFile.SHORTEST_LIFETIME;
import static shardproof.control.operator.RandomOperatorModel.require;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import shardproof.control.operator.RandomOperatorArchive.Form;
import shardproof.control.operator.RandomOperatorArchive.Item;
import shardproof.control.operator.RandomOperatorMove.Verb;
import shardproof.rules.custody.Obligation.Kind;

/**
 * The random operator as the keeper of released archives: it erases, loses, mends, moves and restores. Its job files are always
 * true of the files, so that the {@link RandomOperatorOracle} can be exact.
 */
final class RandomOperatorMoves {
    static final String SOUND_EDIT = "a sound archive can be rewritten, moved and migrated";

    private static final List<Kind> GATES =
            List.of(Kind.RELEASE, Kind.RELEASE, Kind.RELEASE, Kind.CHECK, Kind.CERTIFICATE);

    /** These may change the ledger although the oracle stays the same. */
    private static final Set<Verb> UNSEEN = Set.of(Verb.RESTORE_OLD, Verb.SHELVE, Verb.ACCEPT, Verb.MEND);

    private final RandomOperatorSite site;
    private final RandomOperatorBackups backups;
    private final RandomOperatorActs acts;
    private final Set<RandomOperatorArchive> earlier = new LinkedHashSet<>();
    private final Map<Integer, List<String>> probed = new HashMap<>();
    private int lastId = 99;
    private int lastFolder;

    /** Where a second job's archive lies, if the first is in {@code /data/lake/a/}. */
    private enum Layout {
        ONE_JOB("", false),
        MONTHS_IN_ONE_FOLDER("/data/lake/a/", true),
        MONTHS_SIDE_BY_SIDE("/data/lake/b/", true),
        MONTHS_APART("/other/", true),
        TABLES_SIDE_BY_SIDE("/data/lake/b/", false);

        private final String folder;
        private final boolean ranged;

        Layout(String folder, boolean ranged) {
            this.folder = folder;
            this.ranged = ranged;
        }
    }

    private RandomOperatorMoves(RandomOperatorSite site, RandomOperatorBackups backups) {
        this.site = site;
        this.backups = backups;
        acts = new RandomOperatorActs(site, "operator");
    }

    /**
     * Without a {@code START}, one job has released all, and its source is gone.
     *
     *
     */
    static void run(List<RandomOperatorMove> moves, Consumer<String> log) {
        var oracle = new RandomOperatorOracle();
        try (var site = new RandomOperatorSite(oracle, line -> log.accept("    " + line));
                var backups = new RandomOperatorBackups(site)) {
            var operator = new RandomOperatorMoves(site, backups);
            if (moves.isEmpty() || moves.getFirst().verb() != Verb.START) {
                operator.start(0, 0);
            }
            for (RandomOperatorMove move : moves) {
                log.accept(move.verb() + ": " + move.whom() + " " + move.pick());
                if (move.verb() == Verb.START) {
                    operator.start(move.whom(), move.pick());
                } else {
                    backups.save();
                    operator.take(move);
                    operator.probe(move.pick(), UNSEEN.contains(move.verb()));
                }
            }
            operator.probe(moves.isEmpty() ? 0 : moves.getLast().pick(), true);
            site.jobs.values().forEach(new RandomOperatorProbes(site)::tryShorterLifetime);
        }
    }

    private void start(int which, int pick) {
        Layout layout = Layout.values()[which % Layout.values().length];
        for (int part = 0; part < (layout == Layout.ONE_JOB ? 1 : 2); part++) {
            String name = part == 0 ? "a" : "b";
            Form form = part == 0
                    ? new Form("/data/lake/a/", false, false, null)
                    : new Form(
                            layout.folder, pick % 2 == 1, pick % 4 > 1 && layout != Layout.MONTHS_IN_ONE_FOLDER, null);
            var source = new Form("/data/source-" + name + "/", false, false, null);
            var job = new RandomOperatorJobFile(
                    name, part, layout.ranged, source, form, null, pick % 7 == 1 ? SHORTEST_LIFETIME : FOR_GOOD);
            var archive = new RandomOperatorArchive(part, form, Map.of());
            for (int tenant = 0; tenant < TENANTS; tenant++) {
                int id = layout.ranged ? 10 * part : 0;
                List<Item> rows = List.of(new Item(tenant, id, false), new Item(tenant, id + 1, false));
                archive = archive.with("t" + tenant, rows);
                site.export(job, "t" + tenant, rows);
            }
            put(archive);
            gate(job, 0, pick);
            if (pick < 100) {
                gate(job, 1, 0);
            }
            if (pick % 8 < 7) {
                site.audit(job);
            }
            probed.put(part, summary(part));
        }
    }

    private void take(RandomOperatorMove move) {
        int pick = move.pick();
        int tenant = move.whom() % TENANTS;
        List<RandomOperatorJobFile> files = List.copyOf(site.jobs.values());
        RandomOperatorJobFile anyFile = files.get(move.whom() / TENANTS % files.size());
        // After a migration, late rows and edits go to the job that has made the present archive.
        RandomOperatorJobFile job = files.reversed().stream()
                .filter(file -> file.part() == anyFile.part())
                .findFirst()
                .orElseThrow();
        RandomOperatorJobFile acting = pick % 7 < 2 ? anyFile : job;
        switch (move.verb()) {
            case START -> throw new IllegalArgumentException("START comes first");
            case ERASE -> {
                var choice = RandomOperatorChoice.of(tenant, pick);
                if (acts.erase(acting, choice, pick >= 60) && pick % 3 > 0) {
                    carryOut(0, pick / 3);
                }
            }
            case CARRY_OUT -> carryOut(move.whom(), pick);
            case LOOK -> look(anyFile, pick);
            case GATE -> gate(job, tenant % SHARDS.size(), pick);
            case TOP_UP -> topUp(job, tenant, pick);
            case WITHDRAW -> oneOf(site.oracle.open(), pick).ifPresent(acts::withdraw);
            case LOSE -> lose(job, tenant, pick);
            case ACCEPT -> {
                if (pick % 5 > 0) {
                    lose(job, tenant, pick);
                }
                accept(acting, tenant, pick);
            }
            case MEND -> {
                mend(job, tenant);
                if (pick % 5 > 0) {
                    accept(acting, tenant, pick);
                }
            }
            case PUT_BACK ->
                oneOf(earlier(job).toList(), pick)
                        .ifPresent(archive -> put(archive.in(site.archive(job).form())));
            case COMPACT -> put(site.archive(job).compacted());
            case ROLL_BACK -> {
                backups.rollBack(move.whom(), pick);
                probe(pick, true);
                files.forEach(file -> look(file, 0));
            }
            case RESTORE_OLD -> backups.restoreOld(pick);
            case FORK -> backups.fork(job, tenant, pick);
            case REPEAT -> acts.repeat(pick);
            case SHELVE -> shelve(job, pick);
            case REWRITE -> rewrite(job, pick);
            case DEFAULT -> {
                var _ = site.verify(job.withPriority(job.priority() == null ? 0L : null));
            }
            case LIFETIME -> {
                var _ = site.verify(job.withKeptUntil(
                        List.of(FOR_GOOD, 2050, SHORTEST_LIFETIME).get(pick % 3)));
            }
            case MIGRATE -> migrate(job, pick);
        }
    }

    private List<String> summary(int part) {
        return site.jobs.values().stream()
                .filter(job -> job.part() == part)
                .map(job -> job.archive() + site.oracle.summary(job.name()))
                .toList();
    }

    /** Probes take most of the time, so an archive whose debts have not changed is normally left to the end. */
    private void probe(int pick, boolean all) {
        var probes = new RandomOperatorProbes(site);
        site.archives.forEach((part, archive) -> {
            if (!summary(part).equals(probed.put(part, summary(part))) || all) {
                probes.tryArchives(archive, earlier, pick);
            }
        });
        for (RandomOperatorJobFile job : site.jobs.values()) {
            if (!site.isMigrated(job)) {
                probes.tryOtherDefault(job, pick);
            }
        }
        acts.requireHistory();
    }

    private void look(RandomOperatorJobFile job, int pick) {
        if (pick % 3 == 0 && !site.isMigrated(job)) {
            require(site.verify(job), RandomOperatorSite.SOUND_VERIFY, "%s is refused", job);
        } else {
            site.audit(job);
        }
    }

    private void gate(RandomOperatorJobFile job, int shard, int pick) {
        if (site.gate(job, shard, GATES.get(pick % GATES.size())) && pick % 3 < 2) {
            site.deleteSource(job, shard);
        }
    }

    /** Archives and exports a late row, which is then left alone, verified, or taken through the gate. */
    private void topUp(RandomOperatorJobFile job, int tenant, int pick) {
        List<Item> late = List.of(new Item(tenant, ++lastId, false));
        put(site.archive(job).with("late" + lastId, late));
        site.export(job, "late" + lastId, late);
        if (pick % 8 >= 4) {
            gate(job, late.getFirst().shard(), pick);
        } else if (pick % 8 > 0) {
            look(job, 0);
        }
    }

    /** Erases all that an open erasure selects, or only one row of each archive. Its jobs may then look. */
    private void carryOut(int which, int pick) {
        oneOf(site.oracle.open(), which).ifPresent(erasure -> {
            List<RandomOperatorJobFile> jobs =
                    erasure.openFor.stream().map(site.jobs::get).toList();
            for (var archive : jobs.stream().map(site::archive).distinct().toList()) {
                List<Item> due = archive.rows(erasure.in(archive.part())::changes).stream()
                        .limit(pick % 4 == 3 ? 1 : Long.MAX_VALUE)
                        .toList();
                put(archive.rewritten(row -> due.contains(row) ? erasure.choice.leaves(row) : Stream.of(row)));
            }
            jobs.stream().limit(List.of(9, 9, 1, 0, 0).get(pick % 5)).forEach(job -> look(job, pick));
        });
    }

    private void lose(RandomOperatorJobFile job, int tenant, int pick) {
        RandomOperatorArchive archive = site.archive(job);
        Set<Item> rows = archive.rows(row -> row.tenant() == tenant);
        oneOf(List.copyOf(rows), pick / 4)
                .ifPresent(row -> put(archive.without(pick % 4 == 0 ? rows::contains : row::equals)));
    }

    /** Takes each row that a tenant lacks from the first backup that has it. */
    private void mend(RandomOperatorJobFile job, int tenant) {
        RandomOperatorArchive mended = site.archive(job);
        for (Item row : earlier(job)
                .flatMap(archive -> archive.rows(each -> each.tenant() == tenant).stream())
                .toList()) {
            if (mended.rows(each -> each.tenant() == tenant && each.id() == row.id())
                    .isEmpty()) {
                mended = mended.with("mended" + tenant + "-" + row.id(), List.of(row));
            }
        }
        put(mended);
    }

    private void accept(RandomOperatorJobFile job, int tenant, int pick) {
        if (pick % 3 == 0 || !acts.accept(job, tenant, false)) {
            var _ = acts.accept(job, tenant, true);
        }
    }

    /** Records so many erasures of tenants without rows that earlier acts leave the ledger, and repeats one of the first. */
    private void shelve(RandomOperatorJobFile job, int pick) {
        for (int nth = 0; nth < 33; nth++) {
            if (!acts.erase(job, new RandomOperatorChoice(TENANTS + nth, false, false), false)) {
                return;
            }
        }
        acts.repeat(pick % 3);
    }

    /** Rewrites a folder with other units or names, in place or elsewhere, and edits its jobs. The old copy may stay. */
    private void rewrite(RandomOperatorJobFile job, int pick) {
        List<RandomOperatorJobFile> jobs = site.sharing(job);
        String folder = pick % 3 == 0 ? job.archive().folder() : "/data/lake/moved" + ++lastFolder + "/";
        for (var old : jobs.stream().map(site::archive).distinct().toList()) {
            put(old.in(new Form(folder, old.form().millis() ^ (pick % 2 == 1), pick % 4 > 1, null)));
            if (pick % 3 == 1) {
                old.write(site.store);
            }
        }
        for (RandomOperatorJobFile each : jobs) {

            require(site.verify(each.reading(site.archive(each).form())), SOUND_EDIT, "%s", each);
        }
    }

    /** Releases a sound archive into another, under a new job. The earlier jobs' files keep the old path. */
    private void migrate(RandomOperatorJobFile job, int pick) {
        RandomOperatorArchive old = site.archive(job);
        List<RandomOperatorJobFile> jobs = site.sharing(job);
        if (SHARDS.stream().anyMatch(shard -> old.shard(shard).isEmpty())
                || jobs.stream().anyMatch(each -> each.part() != job.part())
                || !site.jobs.values().stream().allMatch(site::mustPassAudit)) {
            return;
        }
        RandomOperatorJobFile migration = job.withKeptUntil(FOR_GOOD)
                .withPriority(site.oracle.owesPriority() ? Long.valueOf(0) : job.priority())
                .migration(pick % 2 == 1, pick % 4 > 1, job.name() + "m");
        site.migrate(migration, jobs);
        if (pick % 3 > 0) {
            SHARDS.forEach(shard -> site.deleteSource(migration, shard));
        }
        if (pick % 5 == 4) {
            jobs.forEach(each -> require(site.verify(each.reading(migration.archive())), SOUND_EDIT, "%s", each));
        }
    }

    private Stream<RandomOperatorArchive> earlier(RandomOperatorJobFile job) {
        return earlier.stream().filter(archive -> archive.part() == job.part());
    }

    private void put(RandomOperatorArchive archive) {
        earlier.add(archive);
        site.put(archive);
    }

    private static <T> Optional<T> oneOf(List<T> choices, int pick) {
        return choices.isEmpty()
                ? Optional.empty()
                : Optional.of(choices.reversed().get(pick % choices.size()));
    }
}
