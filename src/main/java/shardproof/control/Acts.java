package shardproof.control;

import static shardproof.control.runtime.Procedures.await;
import static shardproof.control.runtime.Procedures.awaitEnd;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Caller;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.certificate.ActRecord;
import shardproof.common.BadInputException;
import shardproof.common.Refusal;
import shardproof.control.custody.erase.EarlierActs;
import shardproof.control.custody.erase.Erasing;
import shardproof.control.custody.release.Statements;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.job.ShardScheme;
import shardproof.ledger.Command;
import shardproof.ledger.CustodyCommand;
import shardproof.ledger.Entry;
import shardproof.ledger.JobState;
import shardproof.ledger.Ledger;
import shardproof.ledger.Outcome;
import shardproof.log.Log;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.ActRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Lifetime;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.ObligationText;
import shardproof.rules.custody.WithdrawalRule;

/** Records the acts by which an operator ends obligations or erases rows. Used only by a procedure. */
record Acts(Environment environment, Ledger ledger, Log log, Erasing erasing, Removals removals) {
    /**
     * Withdraws or retires obligations.
     *
     * @param name that of the request, if its sender gave it one. The act's id follows from it, so a repeat finds the act.
     */
    Reply.Acted end(Caller caller, Request.Ending request, @Nullable String name) {
        Request.Ending.checkReason(request.reason());
        String id = idOf(name);
        Act earlier = ledger.findAct(id);
        if (ledger.knowsAct(id)) {
            return earlier == null ? EarlierActs.ANSWERED : finish(caller, earlier);
        }
        if (request instanceof Request.Withdraw
                && request.shards().isEmpty()
                && !request.ids().isEmpty()
                && !request.dryRun()) {
            Optional<Act> repeated = new WithdrawalRule(ledger.custodies()).repeatedBy(request.ids());
            if (repeated.isPresent() && ledger.knowsAct(request.ids().getFirst())) {
                return finish(caller, repeated.get());
            }
        }
        if (request instanceof Request.Retire retire
                && retire.keptUntil() == null
                && request.shards().isEmpty()
                && !request.ids().isEmpty()
                && request.ids().stream()
                        .allMatch(each -> keepersOf(each).findAny().isPresent())) {
            return retireLists(caller, request, name);
        }
        if (request.ids().stream()
                .flatMap(each -> Stream.ofNullable(ledger.findAct(each)))
                .anyMatch(act -> act.type() == Act.Type.ERASE)) {
            return withdrawErasures(caller, request, name);
        }
        Act.Type type = request instanceof Request.Retire ? Act.Type.RETIRE : Act.Type.WITHDRAW;
        LocalDate day = request instanceof Request.Retire retire ? retire.keptUntil() : null;
        ActRule.Ending ending = day == null
                ? ActRule.end(type, chosen(request))
                : new Lifetime(day).shorten(chosen(request), ledger.custodies());
        if (ending.refusal() != null) {
            return Reply.Acted.refused(ending.refusal());
        }
        Command.Stamp stamp = environment.stamp(caller.name());
        String job = ending.ended().getFirst().job();
        Act act = ActRule.ending(
                new ActRule.Decree(id, type, job, stamp.by(), stamp.at(), request.reason()), ending.ended());
        return commit(
                caller,
                request,
                name,
                day == null ? act : act.stating(Statements.record(act).withKeptUntil(day)));
    }

    /** Records an erasure. Its {@code name} is as for {@link #end}. */
    Reply.Acted erase(Caller caller, Request.Erase request, @Nullable String name) {
        request.check();
        if (request.gone()
                && request.selection() != null
                && request.job().shardScheme().equals(ShardScheme.SINGLE)) {
            throw new BadInputException(
                    "--gone --match accepts whole tenants, and a job without shards has none. Use --shards 0");
        }
        Views.require(ledger, request.job().name());
        return erasing.erase(caller, request, idOf(name));
    }

    /** Closes erasures without a look at the archive, and gives their lists up. Their rows are owed no more, and not known if they come back. */
    private Reply.Acted retireLists(Caller caller, Request.Ending request, @Nullable String name) {
        List<String> ids = request.ids().stream().distinct().toList();
        Command.Stamp stamp = environment.stamp(caller.name());
        String job = keepersOf(ids.getFirst())
                .filter(each -> each.equals(request.name()))
                .findFirst()
                .orElse(keepersOf(ids.getFirst()).findFirst().orElseThrow());
        var decree = new ActRule.Decree(idOf(name), Act.Type.RETIRE, job, stamp.by(), stamp.at(), request.reason());
        return commit(caller, request, name, ActRule.act(decree, ids, List.of(), 0, List.of()));
    }

    private Stream<String> keepersOf(String erasure) {
        return ledger.states().stream()
                .filter(job -> !job.temporary() && job.custody().keepsErasure(erasure))
                .map(job -> job.job().name());
    }

    private Reply.Acted withdrawErasures(Caller caller, Request.Ending request, @Nullable String name) {
        List<String> ids = request.ids().stream().distinct().toList();
        List<Act> acts = ids.stream()
                .flatMap(id -> Stream.ofNullable(ledger.findAct(id)))
                .toList();
        // A repeat under any of its jobs gets the erasure, so each of them may withdraw it.
        String named = request.name();
        String job = named == null || Statements.record(acts.getFirst()).jobs().contains(named)
                ? acts.getFirst().job()
                : named;
        var rule = new WithdrawalRule(ledger.custodies());
        List<String> twins = rule.withTwins(List.of(ids.getFirst()));
        if (request instanceof Request.Retire
                || !request.shards().isEmpty()
                || acts.size() < ids.size()
                || acts.stream().anyMatch(act -> act.type() != Act.Type.ERASE)
                || !acts.getFirst().job().equals(job)
                || acts.stream().anyMatch(act -> !act.job().equals(job) && !twins.contains(act.id()))) {
            throw new BadInputException(
                    "give an erasure's id only with those of other erasures of its job, and to retire only while it has a list");
        }
        Refusal refusal = rule.refusal(ids);
        if (refusal != null) {
            return Reply.Acted.refused(refusal);
        }
        List<String> warnings = rule.warnings(ids);
        List<ActRecord> records = Lists.transform(acts, Statements::record);
        Command.Stamp stamp = environment.stamp(caller.name());
        Act counted = ActRule.act(
                new ActRule.Decree(idOf(name), Act.Type.WITHDRAW, job, stamp.by(), stamp.at(), request.reason()),
                ids,
                records.stream().flatMap(each -> each.columns().stream()).toList(),
                records.stream().mapToLong(ActRecord::rows).sum(),
                List.of());
        Act act = counted.stating(Statements.record(counted)
                .erasing(
                        records.stream()
                                .flatMap(each -> each.jobs().stream())
                                .distinct()
                                .toList(),
                        records.stream().allMatch(each -> each.exact() == null)));
        return commit(caller, request, name, rule.sparesOthers() ? act.asSparing() : act)
                .warning(warnings);
    }

    /** Does what follows the entry of an act that ends erasures. Every repeat does it too, since the first request may have been cut off. */
    private Reply.Acted finish(Caller caller, Act act) {
        if (ledger.custodies().stream()
                .anyMatch(custody -> !custody.subjectsOf(act).isEmpty())) {
            return recorded(act);
        }
        // The act stands even if a selector cannot be deleted now.
        awaitEnd(removals.sweep(act.job(), false));
        return recorded(act).warning(erasing.catchUp(caller, act.id()));
    }

    private String idOf(@Nullable String name) {
        return name == null ? environment.randomId() : Obligation.idOf(name);
    }

    private Reply.Acted commit(Caller caller, Request.Ending request, @Nullable String name, Act act) {
        if (request.dryRun()) {
            return new Reply.Acted(null, null, Statements.record(act), null);
        }
        caller.requireWaiting();
        // A gate whose entry is still on its way may build on an erasure, which then cannot be withdrawn.
        Long fence = act.type() == Act.Type.WITHDRAW
                        && ledger.knowsAct(act.obligations().getFirst())
                ? ledger.fence().obligations()
                : null;
        Outcome outcome =
                await(new Appender(environment, log).append(Entry.of(new CustodyCommand.End(act, List.of(), fence))));
        // The entry does nothing if another act has ended some of them meanwhile, or a gate has passed.
        return outcome.effect() == Outcome.Effect.UNMET ? end(caller, request, name) : finish(caller, act);
    }

    private Reply.Acted recorded(Act act) {
        return Statements.sign(Statements.signingKey(ledger), act);
    }

    private List<Obligation> chosen(Request.Ending request) {
        String job = request.name();
        if (request.shards().isEmpty() == request.ids().isEmpty()) {
            throw new BadInputException("name the obligations either by their shards or by their ids");
        }
        if (request.ids().isEmpty()) {
            if (job == null) {
                throw new BadInputException("shards name obligations only together with their job");
            }
            JobState state = Views.require(ledger, job);
            Custody custody = state.custody();
            for (int shard : request.shards()) {
                // A shard that an edit has taken from the job keeps its obligations.
                if ((shard < 0 || shard >= state.job().shardCount())
                        && custody.of(shard).isEmpty()) {
                    throw new BadInputException("the job " + job + " has no shard " + shard);
                }
            }
            return request.shards().stream()
                    .distinct()
                    .flatMap(shard -> custody.of(shard).stream())
                    .toList();
        }
        List<Obligation> chosen =
                request.ids().stream().distinct().map(this::find).toList();
        String expected = job != null ? job : chosen.getFirst().job();
        chosen.stream().filter(owed -> !owed.job().equals(expected)).findFirst().ifPresent(other -> {
            throw new BadInputException("an act concerns one job, but " + ObligationText.describe(other)
                    + " is not of the job " + expected);
        });
        return chosen;
    }

    private Obligation find(String id) {
        return ledger.custodies().stream()
                .flatMap(custody -> Stream.ofNullable(custody.find(id)))
                .findFirst()
                .orElseThrow(() -> new BadInputException("there is no obligation " + Ascii.truncate(id, 80, "...")
                        + "; `status --json` lists each shard's"));
    }
}
