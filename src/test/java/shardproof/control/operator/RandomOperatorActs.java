package shardproof.control.operator;

import static java.util.stream.Collectors.toSet;
import static shardproof.control.operator.RandomOperatorArchive.SHARDS;
import static shardproof.control.operator.RandomOperatorModel.require;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import shardproof.api.Event;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.control.custody.erase.UnlistedAdvice;
import shardproof.control.operator.RandomOperatorArchive.Item;
import shardproof.control.operator.RandomOperatorOracle.Erasure;

/** Erases, accepts and withdraws on a {@link RandomOperatorSite}, and holds each signed record to the oracle. */
final class RandomOperatorActs {
    static final String SOUND_ACT = "a sound act is recorded";
    static final String OLD_PATH = "erase refuses the path of an archive that was released into another";
    static final String AFTER_LOSS = "erase refuses an archive that has lost owed rows";
    static final String COUNT = "an erasure signs the number of rows that it selects";
    static final String REPEAT = "a repeated act is the same act";
    static final String WITHDRAWAL = "an erasure can be withdrawn until it closes for a job, or a gate builds on it";
    static final String SHARED = "a redaction shares no row with another open erasure";
    static final String HISTORY = "each act appears in the history";

    private final RandomOperatorSite site;
    private final RandomOperatorOracle oracle;
    private final String sender;
    private final List<Done> done = new ArrayList<>();
    private int requests;

    private record Done(Request<Reply.Acted> request, ActRecord act, RandomOperatorService service) {}

    /** {@code sender} keeps the keys of these requests apart from others. */
    RandomOperatorActs(RandomOperatorSite site, String sender) {
        this.site = site;
        this.sender = sender;
        oracle = site.oracle;
    }

    /** Announces an erasure for the jobs of one folder, or for all. Only months in other folders have to be left out by name. */
    boolean erase(RandomOperatorJobFile job, RandomOperatorChoice choice, boolean allJobs) {
        List<RandomOperatorJobFile> covered = allJobs ? List.copyOf(site.jobs.values()) : site.sharing(job);
        Set<String> names = covered.stream().map(RandomOperatorJobFile::name).collect(toSet());
        var request = new Request.Erase(job.job(), reason(), choice.selection(), false, List.of(), false, Map.of());
        boolean named = site.sharing(job).size() < site.jobs.size() && (allJobs || job.ranged());
        site.log.accept("erase: " + job.name() + " " + choice + (named ? " " + names : ""));
        Optional<ActRecord> act =
                send(named ? request.withJobs(names.stream().sorted().toList()) : request);
        require(act.isEmpty() || !site.isMigrated(job), OLD_PATH, "%s", act);
        List<Erasure> others = covered.stream()
                .flatMap(each -> oracle.open(each.name()).stream())
                .toList();
        if (act.isEmpty()) {
            // The command may first have closed an erasure whose rows are back.
            site.noteClosures();
            require(
                    site.isMigrated(job)
                            || others.stream().anyMatch(other -> clashes(other, choice, covered))
                            || others.stream()
                                    .anyMatch(other -> other.choice.equals(choice) && !other.openFor.equals(names))
                            || !covered.stream().allMatch(site::mustPassAudit),
                    SOUND_ACT,
                    "%s",
                    choice);
            return false;
        }

        site.noteClosures();
        List<Erasure> twins =
                others.stream().filter(other -> other.choice.equals(choice)).toList();
        if (twins.stream().noneMatch(twin -> twin.id.equals(act.get().id()))) {
            require(
                    twins.stream()
                            .noneMatch(twin -> twin.openFor.equals(names)
                                    && twin.closedFor.isEmpty()
                                    && site.count(covered, row -> choice.selects(row) && !twin.read.containsValue(row))
                                            == 0
                                    && isUnder(twin, job)),
                    REPEAT,
                    "%s is open already",
                    choice);
            covered.forEach(this::requireNoLoss);
            require(
                    others.stream().noneMatch(other -> !other.openFor.isEmpty() && clashes(other, choice, covered)),
                    SHARED,
                    "%s",
                    choice);
            SetMultimap<Integer, Item> read = HashMultimap.create();
            covered.forEach(each -> read.putAll(each.part(), site.archive(each).rows(choice::selects)));
            var erasure = new Erasure(act.get().id(), choice, names);
            erasure.read.putAll(read);
            requireCount(act.get(), choice, covered, others);
            oracle.changed();
            oracle.erasures.add(erasure);
        }
        site.noteClosures();
        return true;
    }

    /** Runs {@code erase --gone} for a tenant, or for its whole shard. */
    boolean accept(RandomOperatorJobFile job, int tenant, boolean wholeShard) {
        int shard = tenant % SHARDS.size();
        var choice = new RandomOperatorChoice(tenant, false, false);
        RandomOperatorDebt debt = oracle.debts(job.name()).get(shard);
        Set<Item> rows = site.archive(job).shard(shard);
        site.log.accept("erase --gone: " + job.name() + (wholeShard ? " shard " + shard : " tenant " + tenant));
        Optional<ActRecord> act = send(new Request.Erase(
                job.job(),
                reason(),
                wholeShard ? null : choice.selection(),
                true,
                wholeShard ? List.of(shard) : List.of(),
                false,
                Map.of()));
        require(act.isEmpty() || !site.isMigrated(job), OLD_PATH, "%s", act);
        if (act.isEmpty()) {
            require(
                    !wholeShard || site.isMigrated(job) || debt.objection(rows, oracle.selected(job.name())) == null,
                    SOUND_ACT,
                    "%s",
                    debt);
        } else {
            debt.accepted(wholeShard ? _ -> true : choice::selects, rows);
            oracle.changed();
        }
        site.noteClosures();
        return act.isPresent();
    }

    void withdraw(Erasure erasure) {
        site.log.accept("withdraw: " + erasure.id);
        Optional<ActRecord> act = send(new Request.Withdraw(null, List.of(), List.of(erasure.id), reason(), false));
        require(
                act.isPresent() == erasure.closedFor.isEmpty() || (act.isEmpty() && erasure.builtUpon),
                WITHDRAWAL,
                "closed for %s",
                erasure.closedFor);
        if (act.isPresent()) {
            oracle.withdraw(erasure);
        }
        site.noteClosures();
    }

    /** Sends an earlier request again under its key, as after a lost answer. The oracle's debts stay as they are. */
    void repeat(int pick) {
        List<Done> here = done.stream()
                .filter(each -> each.service().equals(site.service))
                .toList();
        if (!here.isEmpty()) {
            Done first = here.get(pick % here.size());
            Optional<Reply.Acted> again = site.ask(first.request());
            require(
                    again.map(Reply.Acted::act).equals(Optional.of(first.act())),
                    REPEAT,
                    "%s, and then %s",
                    first.act(),
                    again);
            site.log.accept("act repeated: " + first.act().id());
            site.noteClosures();
        }
    }

    void requireHistory() {
        for (String job : site.jobs.keySet()) {
            List<Event> events =
                    site.service.call(new Request.History(job, null)).events();
            for (Done each : done) {
                require(
                        !each.act().job().equals(job)
                                || events.stream()
                                        .anyMatch(event -> Objects.toString(event.cause())
                                                .contains(each.act().reason())),
                        HISTORY,
                        "%s is not among %s",
                        each.act(),
                        events);
            }
        }
    }

    private void requireNoLoss(RandomOperatorJobFile job) {
        for (int shard : SHARDS) {

            RandomOperatorDebt debt = oracle.debts(job.name()).get(shard);
            require(!site.hasLoss(job, shard), AFTER_LOSS, "%s, %s", job.name(), debt);
        }
    }

    private boolean isUnder(Erasure erasure, RandomOperatorJobFile job) {
        return done.stream()
                .map(Done::act)
                .anyMatch(act -> act.id().equals(erasure.id) && act.job().equals(job.name()));
    }

    /** The manual does not say whether a row counts that is redacted already, or that another open erasure selects. */
    private void requireCount(
            ActRecord act, RandomOperatorChoice choice, List<RandomOperatorJobFile> covered, List<Erasure> others) {
        long most = site.count(covered, choice::selects);
        long least = site.count(
                covered,
                row -> choice.changes(row)
                        && others.stream()
                                .noneMatch(other -> other.read.keySet().stream()
                                        .anyMatch(part -> other.in(part).selects(row))));
        require(least <= act.rows() && act.rows() <= most, COUNT, "%d to %d, not %s", least, most, act);
    }

    private boolean clashes(Erasure open, RandomOperatorChoice choice, List<RandomOperatorJobFile> covered) {
        return (choice.redacts() || open.choice.redacts())
                && covered.stream()
                        .filter(job -> open.openFor.contains(job.name()))
                        .anyMatch(job -> open.read.get(job.part()).stream()
                                .map(Item::original)
                                .anyMatch(read -> site.archive(job).rows(choice::selects).stream()
                                        .anyMatch(row -> row.original().equals(read))));
    }

    private String reason() {
        return "(reason " + ++requests + ")";
    }

    private Optional<ActRecord> send(Request<Reply.Acted> request) {
        var named = new Request.Named<>(sender + requests, request);
        Optional<Reply.Acted> reply = site.ask(named);
        reply.ifPresent(it -> site.log.accept(
                it.act() == null ? "act " + it.code() + ": " + it.refusal() : "act signed: " + it.act()));
        reply.ifPresent(it -> UnlistedAdvice.follow(it, site.service::call));
        Optional<ActRecord> act = reply.map(Reply.Acted::act);
        // A request that is answered with an open erasure has no act of its own.
        act.filter(it -> done.stream().noneMatch(each -> each.act().equals(it)))
                .ifPresent(it -> done.add(new Done(named, it, site.service)));
        return act;
    }
}
