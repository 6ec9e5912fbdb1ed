package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.reconcile.Offender;
import shardproof.row.Column;
import shardproof.rules.Decision;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.AdviceRule;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.ForgottenRule;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.InheritedLists;
import shardproof.rules.custody.MoveRule;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.OutdatingRule;
import shardproof.rules.custody.Proofs;
import shardproof.rules.custody.Remainder;

/** The part of the {@link Ledger} that spans jobs: it fences decisions about custody, and keeps what forgotten jobs owe. */
final class CustodyLedger {

    private final Jobs jobs;
    private final Set<String> erased;
    private Custody left;
    private Fence fence;
    private boolean mended;

    /**
     * The form in which a snapshot holds it.
     *
     * @param left the obligations of forgotten jobs that are open, or still cover files
     * @param erased the top folders of the archives in which forgotten jobs had erased rows
     * @param mended false until the first entry of format 10
     */
    record Stored(
            Custody left,
            Fence fence,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> erased,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mended) {
        Stored {
            erased = ImmutableSortedSet.copyOf(Objects.requireNonNullElse(erased, Set.<String>of()));
        }
    }

    CustodyLedger(Jobs jobs, Stored stored) {
        this.jobs = jobs;
        erased = new HashSet<>(stored.erased());
        left = stored.left();
        fence = stored.fence();
        mended = stored.mended();
    }

    Stored stored() {
        return new Stored(left, fence, erased, mended);
    }

    boolean isMended() {
        return mended;
    }

    /** Brings what earlier formats have recorded to the rules of format 10, unless that has been done. */
    void mend() {
        if (!mended) {
            jobs.all().forEach(job -> job.custody.owed = new FormerHistory(jobs, job).mended());
            left = FormerHistory.mendedForgotten(jobs, left);
            mended = true;
        }
    }

    /** Runs any command, and raises the fence if that has added an obligation or moved a home, even if it is refused. */
    Outcome fencing(int version, long atMillis, Supplier<Outcome> command) {
        Map<String, Custody> before = jobs.lasting().collect(Collectors.toMap(JobLedger::id, JobLedger::owed));
        Custody leftBefore = left;
        try {
            return command.get();
        } finally {
            if (version >= Entry.CHECKPOINTED) {
                jobs.lasting()
                        .forEach(job -> job.custody.owed =
                                OutdatingRule.afterWithdrawals(before.getOrDefault(job.id(), job.owed()), job.owed()));
                left = OutdatingRule.afterWithdrawals(leftBefore, left);
            }
            if (version >= Entry.UNMIXED) {
                jobs.lasting()
                        .forEach(job -> job.custody.owed =
                                job.owed().notingMoveSince(before.getOrDefault(job.id(), job.owed()), atMillis));
            }
            releaseSelectors(Stream.concat(before.values().stream(), Stream.of(leftBefore)));
            if (left.goesBeyond(leftBefore)
                    || jobs.lasting()
                            .anyMatch(job -> job.owed().goesBeyond(before.getOrDefault(job.id(), Custody.NONE)))) {
                fence = new Fence(fence.obligations() + 1, fence.lists());
            }
        }
    }

    /** After a job has recorded the decisions of these shards. */
    void decided(JobLedger job, List<Integer> shards, Map<Integer, Proofs> found, int version) {
        JobState state = job.state();
        List<Decision> decisions = shards.stream()
                .map(shard -> Objects.requireNonNull(state.shard(shard).decision()))
                .toList();
        job.custody.proveByVerdicts(
                state,
                decisions,
                found,
                Suppliers.memoize(() -> isReleasedSource(state.home(null).folder())));
        if (version >= Entry.UNMIXED) {
            job.custody.noteVerified(shards);
        }
        if (!job.isTemporary() && decisions.stream().anyMatch(Fence.fencedLists(version))) {
            fence = new Fence(fence.obligations(), fence.lists() + 1);
        }
    }

    /** Whether a release of any job has let files of this archive's folder go. Then it is no home to move to. */
    private boolean isReleasedSource(String folder) {
        return MoveRule.isReleasedSource(folder, custodies());
    }

    /** Keeps what has to outlast a job that is about to be forgotten, or refuses if an audit still needs the job. */
    void inherit(String job, Custody own, @Nullable Act withdrawal, int version) {
        Ledger.refuseIf(
                withdrawal == null || withdrawal.obligations().stream().allMatch(id -> canEnd(withdrawal, own.find(id)))
                        ? null
                        : "the obligations of the job " + job + " have changed meanwhile; try again");
        Custody lasting = (withdrawal == null ? own : own.after(withdrawal))
                .keeping(each -> each.covers() || (each.isOpen() && !each.isBlank()));
        Set<Obligation.Kind> open = lasting.obligations().stream()
                .filter(Obligation::isOpen)
                .map(Obligation::kind)
                .collect(Collectors.toSet());
        Ledger.refuseIf(
                open.contains(Obligation.Kind.RELEASE)
                        ? "the job " + job + " has released a shard, and is needed to audit it"
                        : null);
        Ledger.refuseIf(
                open.contains(Obligation.Kind.CHECK)
                        ? "a shard of the job " + job + " has passed a check, so its source may be gone"
                        : null);
        // No run of the job will close them any more.
        for (Erasure erasure : open.isEmpty() ? lasting.erasures() : List.<Erasure>of()) {
            lasting = lasting.closing(erasure.id());
        }
        left = lasting.obligations().isEmpty() ? left : left.union(lasting);
        if (version >= Entry.UNMIXED) {
            if (AdviceRule.hasErased(own)) {
                erased.add(Locations.topFolder(jobs.get(job).job().archivePath()));
                own.obligations().forEach(owed -> erased.add(owed.home().folder()));
            }
            // A repeat of such a request gets its first answer.
            for (Act act : (withdrawal != null && version >= Entry.LINKED ? own.after(withdrawal) : own).acts()) {
                left = act.type() == Act.Type.WITHDRAW ? left.union(Custody.NONE.after(act)) : left;
            }
            left = left.remembering(Sets.filter(lasting.actIds(), id -> own.erasure(id) == null));
        }
    }

    void restoreErased(Set<String> folders) {
        erased.addAll(folders);
    }

    void restoreForgotten(Custody bundled) {
        left = ForgottenRule.join(
                left, bundled, jobs.lasting().map(JobLedger::owed).toList());
    }

    /** A run that is under way when its credential is {@code revoked} has read its request to release already. */
    Outcome apply(CustodyCommand any, Set<String> revoked, int version) {
        if (any instanceof Command.OfJob command) {
            jobs.get(command.job()).tasks.countEntry();
        }
        switch (any) {
            case CustodyCommand.Owe command -> {
                return command.stamp().isOnlyBy(revoked)
                        ? Outcome.UNMET
                        : owe(jobs.get(command.job()), command, version);
            }
            case ErasureCommand command -> {
                return erase(command, version);
            }
            case CustodyCommand.End command -> {
                return end(command);
            }
            case CustodyCommand.Prove command -> {
                JobLedger job = jobs.get(command.job());
                if (!command.revision().equals(job.revision())) {
                    return Outcome.STALE;
                }
                job.custody.prove(command.proofs());
            }
            case CustodyCommand.RecordAudit command ->
                jobs.get(command.job())
                        .custody
                        .recordAudit(command.report(), command.proofs(), command.readAs(), version);
        }
        return Outcome.APPLIED;
    }

    private Outcome owe(JobLedger job, CustodyCommand.Owe command, int version) {
        if (!command.fence().equals(fence)) {
            return Outcome.UNMET;
        }
        long releases = job.shards.countReleases();
        List<Integer> recorded = job.grant(command.shards(), command.waiver(), command.stamp());
        if (!recorded.isEmpty()) {
            jobs.lasting().forEach(each -> each.custody.prove(command.moved()));
            left = left.after(command.moved());
            spreadErasures(version);
            voidListed(command.voids(), "the job " + command.job() + " has let a source go", command.stamp());
            jobs.all().stream()
                    .filter(other -> command.cautions().contains(other.id()))
                    .forEach(other -> other.shards.advise(
                            Offender.Kind.EXTRA, AdviceRule.owesRows(command.job()), AdviceRule.KEEP_IN_A_COPY));
            jobs.all().stream()
                    .filter(other -> command.keeps().contains(other.id()))
                    .forEach(other -> other.advice.notePossibleCopy(command.job()));
        }
        if (job.shards.countReleases() > releases) {
            jobs.voidArchivesInSourcesOf(job, command.stamp());
            jobs.all().stream()
                    .filter(other -> !other.equals(job) && haveSameColumns(other.job(), job.job()))
                    .forEach(other -> other.advice.noteRelease(command.job()));
        }
        return Outcome.of(recorded, command.shards().size());
    }

    private static boolean haveSameColumns(Job one, Job other) {
        return Set.copyOf(one.key()).equals(Set.copyOf(other.key()))
                && Set.copyOf(Column.names(one.columns())).equals(Set.copyOf(Column.names(other.columns())));
    }

    private Outcome end(CustodyCommand.End command) {
        Act act = command.act();
        if (act.obligations().isEmpty()
                || (command.obligations() != null && command.obligations() != fence.obligations())
                || !act.obligations().stream().allMatch(id -> canEnd(act, find(id)) || canEndErasure(act, id))) {
            return Outcome.UNMET;
        }
        jobs.lasting().filter(job -> concerns(act, job.owed())).forEach(job -> job.end(act));
        left = concerns(act, left) ? left.after(act) : left;
        voidListed(command.voids(), "an obligation has ended", new Command.Stamp(act.by(), act.at()));
        return Outcome.numbered(act.obligations().size());
    }

    private static boolean canEnd(Act act, @Nullable Obligation obligation) {
        return obligation != null
                && obligation.isOpen()
                && switch (act.type()) {
                    case WITHDRAW -> obligation.kind() != Obligation.Kind.RELEASE;
                    case RETIRE -> true;
                    case WAIVE, ERASE -> false;
                };
    }

    private static boolean concerns(Act act, Custody custody) {
        return act.obligations().stream().anyMatch(id -> custody.find(id) != null || custody.keepsErasure(id));
    }

    private boolean canEndErasure(Act act, String erasure) {
        return custodies().anyMatch(custody -> switch (act.type()) {
            case WITHDRAW -> custody.erasure(erasure) != null;
            case RETIRE -> custody.keepsErasure(erasure);
            case WAIVE, ERASE -> false;
        });
    }

    private Outcome erase(ErasureCommand any, int version) {
        switch (any) {
            case ErasureCommand.StageSelector command ->
                jobs.unswept.put(command.folder(), ErasureCommand.StageSelector.OWNER);
            case ErasureCommand.Subtract command -> {
                return command.obligations() == fence.obligations() ? subtract(command, version) : Outcome.UNMET;
            }
            case ErasureCommand.FinishErasures command ->
                jobs.lasting()
                        .filter(job -> command.jobs().contains(job.job().name()))
                        .forEach(job -> job.custody.owed = job.owed().replacingErasures(command::applyTo));
            case ErasureCommand.CloseErasures command ->
                command.ids().forEach(id -> changeAllBut(command.spared(), custody -> command.applyTo(custody, id)));
            case ErasureCommand.ListErasure command ->
                change(command.job(), custody -> custody.replacingErasures(command::applyTo));
            case ErasureCommand.FoldLists command ->
                change(command.job(), custody -> custody.replacingLists(command.lists()));
            case ErasureCommand.KeepDoubts command -> changeAll(custody -> custody.replacing(command::applyTo));
            case ErasureCommand.KeepTallies command -> changeAll(custody -> custody.counting(command.tallies()));
            case ErasureCommand.ShelveActs command ->
                change(
                        command.job(),
                        custody -> custody.shelvingActs(command.ids(), command.earlier(), command.volume())
                                .remembering(version >= Entry.UNMIXED ? command.ids() : Set.of()));
        }
        return Outcome.APPLIED;
    }

    private Outcome subtract(ErasureCommand.Subtract command, int version) {
        if (version >= Entry.UNMIXED) {
            for (JobLedger erasing : jobs.lasting()
                    .filter(job -> command.jobs().contains(job.job().name()))
                    .toList()) {
                String folder = Locations.topFolder(erasing.job().archivePath());
                jobs.lasting()
                        .filter(job -> Locations.overlap(
                                folder, Locations.topFolder(job.job().archivePath())))
                        .forEach(job -> job.advice.noteErasure());
            }
        }
        Stream.ofNullable(command.opened())
                .flatMap(erasure -> Stream.ofNullable(erasure.selector().folder()))
                .forEach(jobs.unswept::remove);
        jobs.lasting().forEach(job -> job.custody.subtract(command));
        left = left.after(Proofs.ofHeirs(command.remainders()));
        command.relisted()
                .forEach(lists -> change(command.jobs().getFirst(), custody -> custody.replacingLists(lists)));
        Stream.ofNullable(command.unlisted())
                .forEach(rows -> change(command.jobs().getFirst(), custody -> custody.withUnlisted(rows)));
        Erasure opened = command.opened();
        if (opened != null && !command.again().isEmpty()) {
            changeAll(custody -> custody.replacingErasures(
                    each -> command.again().contains(each.id()) ? each.withTwins(Set.of(opened.id())) : each));
        }
        spreadErasures(version);
        return Outcome.APPLIED;
    }

    /** Whoever has a remainder keeps the erasures on which it rests, so that it ends with them, and a bundle has both. */
    private void spreadErasures(int version) {
        for (Custody keeper : custodies().toList()) {
            for (Erasure erasure : keeper.erasures()) {
                Act act = keeper.acts().stream()
                        .filter(each -> each.id().equals(erasure.id()))
                        .findFirst()
                        .orElseThrow();
                changeAll(custody -> custody.erasure(erasure.id()) == null
                                && custody.heirs().stream()
                                        .anyMatch(heir ->
                                                Remainder.of(heir).erasures().contains(erasure.id()))
                        ? custody.opening(InheritedLists.handedOn(erasure).with(Map.of()), act)
                        : custody);
            }
        }
        var lists = new InheritedLists(custodies().toList(), Map.of());
        jobs.lasting().filter(job -> !job.owed().erasures().isEmpty()).forEach(job -> {
            Custody before = job.owed();
            List<Home> homes = before.open().stream()
                    .map(owed -> owed.home().withNode(null))
                    .distinct()
                    .toList();
            job.custody.owed = before.replacingErasures(copy -> version >= Entry.LINKED
                    ? lists.extendedIn(copy, job.job().name(), homes)
                    : lists.extended(copy, job.job().name(), homes.stream().map(Home::folder)));
        });
    }

    /** Has the selections deleted that erasures of these custodies had, and that none has any more. */
    private void releaseSelectors(Stream<Custody> before) {
        before.flatMap(custody -> custody.erasures().stream()).forEach(erasure -> {
            String folder = erasure.selector().folder();
            if (folder != null
                    && custodies()
                            .flatMap(custody -> custody.erasures().stream())
                            .noneMatch(open -> folder.equals(open.selector().folder()))) {
                jobs.unswept.put(folder, erasure.job());
            }
        });
    }

    private void change(String name, UnaryOperator<Custody> change) {
        Stream.ofNullable(jobs.find(name)).forEach(job -> job.custody.owed = change.apply(job.owed()));
    }

    private void changeAll(UnaryOperator<Custody> change) {
        changeAllBut(List.of(), change);
    }

    private void changeAllBut(List<String> spared, UnaryOperator<Custody> change) {
        jobs.lasting()
                .filter(job -> !spared.contains(job.job().name()))
                .forEach(job -> job.custody.owed = change.apply(job.owed()));
        left = change.apply(left);
    }

    private Stream<Custody> custodies() {
        return Stream.concat(jobs.lasting().map(JobLedger::owed), Stream.of(left));
    }

    /** A job that was forgotten and then restored may have an obligation twice, and an open one counts first. */
    private @Nullable Obligation find(String id) {
        return custodies()
                .map(custody -> custody.find(id))
                .filter(Objects::nonNull)
                .filter(Obligation::isOpen)
                .findFirst()
                .orElse(null);
    }

    private void voidListed(List<Command.Listed> voids, String cause, Command.Stamp stamp) {
        Set<Command.Listed> named = Set.copyOf(voids);
        if (!named.isEmpty()) {
            jobs.all()
                    .forEach(job -> job.shards.voidIf(
                            decision -> named.contains(Command.Listed.of(job.id(), decision)), cause, stamp));
        }
    }
}
