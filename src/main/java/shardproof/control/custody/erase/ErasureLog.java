package shardproof.control.custody.erase;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.control.custody.release.Statements;
import shardproof.control.runtime.Appender;
import shardproof.control.runtime.Environment;
import shardproof.control.runtime.Futures;
import shardproof.control.service.ScratchRemoval;
import shardproof.control.tasks.Session;
import shardproof.job.Selector;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.ErasureCommand;
import shardproof.ledger.JobState;
import shardproof.ledger.Outcome;
import shardproof.rules.custody.Act;
import shardproof.rules.custody.Erasure;
import shardproof.rules.custody.Obligation;
import shardproof.store.PathRange;
import shardproof.store.Store;
import shardproof.task.StoredSelector;
import shardproof.workstore.Scratch;

/** Commits the commands about erasures, and keeps a selection in scratch while {@code erase} runs. */
record ErasureLog(Session session) {
    /** Begins the id of each selection's folder, so that a listing finds those of which the ledger does not know. */
    private static final String FOLDER_MARK = "5e1ec7025e1ec702";

    static String newFolder(Environment environment) {
        return FOLDER_MARK + environment.randomId().substring(FOLDER_MARK.length());
    }

    /** Stores a selection. Any later leader deletes it. */
    CompletableFuture<StoredSelector> stage(String erasure, String folder, Selector selector) {
        return append(new ErasureCommand.StageSelector(folder))
                .thenCompose(staged -> session.offLoop(() -> new StoredSelector(
                        erasure,
                        folder,
                        scratch(folder).putWhole(Json.bytes(selector)).sha256(),
                        null,
                        null)));
    }

    /** Empty if it is lost. It reaches the work store. */
    Optional<Selector> read(Erasure erasure) throws IOException {
        return erasure.selector().read(this::scratch);
    }

    /** Completes with false, and records nothing, if the obligations have changed meanwhile. */
    CompletableFuture<Boolean> subtract(ErasureCommand.Subtract command, Map<String, String> tallies) {
        Act act = command.act();
        return append(Entry.of(command).answering(act == null ? null : act.id()))
                .thenCompose(
                        outcome -> outcome.applied() ? keep(tallies).thenApply(kept -> true) : completedFuture(false));
    }

    CompletableFuture<?> keep(Map<String, String> tallies) {
        return tallies.isEmpty() ? Futures.done() : append(new ErasureCommand.KeepTallies(tallies));
    }

    /**
     * Records whether some jobs have finished these erasures. An erasure closes for all of its jobs at once, when the last has
     * finished it, so that a withdrawal is of all its rows or none.
     */
    CompletableFuture<Void> finish(List<ErasureCommand.FinishErasures> notes, Map<String, Boolean> finished) {
        CompletableFuture<?> noted = Futures.inTurn(
                notes,
                note -> copiesOf(note.jobs()::contains).allMatch(each -> each.equals(note.applyTo(each)))
                        ? Futures.done()
                        : append(note).thenRun(() -> {}));
        return noted.thenCompose(done -> {
            Set<String> closing =
                    new TreeSet<>(Maps.filterValues(finished, is -> is).keySet());
            copiesOf(_ -> true).filter(each -> !each.finished()).forEach(each -> closing.remove(each.id()));
            copiesOf(_ -> true).filter(this::awaitsRestore).forEach(each -> closing.remove(each.id()));
            return close(List.copyOf(closing));
        });
    }

    /** Whether one of its jobs has not come back with it in a restore.  */
    private boolean awaitsRestore(Erasure erasure) {
        Act act = session.ledger.findAct(erasure.id());
        return act != null
                && Statements.record(act).jobs().stream().anyMatch(name -> switch (session.ledger.find(name)) {
                    case null -> !session.ledger.wasRemoved(name);
                    case JobState job ->
                        job.restored()
                                && !job.custody().actIds().contains(erasure.id())
                                && job.custody().open().stream()
                                        .map(Obligation::id)
                                        .anyMatch(act.obligations()::contains);
                });
    }

    private Stream<Erasure> copiesOf(Predicate<String> jobs) {
        return session.ledger.states().stream()
                .filter(state -> !state.temporary() && jobs.test(state.job().name()))
                .flatMap(state -> state.custody().erasures().stream());
    }

    private CompletableFuture<Void> close(List<String> erasures) {
        List<Erasure> open =
                open().filter(erasure -> erasures.contains(erasure.id())).toList();
        return open.isEmpty()
                ? Futures.done()
                : append(new ErasureCommand.CloseErasures(erasures, List.of(), true))
                        .thenCompose(closed -> Futures.inTurn(
                                open.stream()
                                        .flatMap(each -> Stream.ofNullable(
                                                each.selector().folder()))
                                        .toList(),
                                this::sweep));
    }

    private Stream<Erasure> open() {
        return session.ledger.custodies().stream().flatMap(custody -> custody.erasures().stream());
    }

    /** Deletes the selections that a ledger has forgotten, as in a recovery. Whatever goes wrong is left to the next call. */
    CompletableFuture<?> sweepForgotten() {
        String scratch =
                Scratch.folder(session.environment.workFolder(), FOLDER_MARK).replace(FOLDER_MARK + "/", "");
        return session.offLoop(() -> {
                    Set<String> folders = new TreeSet<>();
                    session.environment
                            .store()
                            .listing()
                            .visit(scratch, new PathRange(scratch + FOLDER_MARK, scratch + FOLDER_MARK + "g"), file -> {
                                folders.add(
                                        file.path().substring(scratch.length()).replaceFirst("/.*", ""));
                                return true;
                            });
                    return List.copyOf(folders);
                })
                .thenCompose(folders -> Futures.inTurn(
                        folders,
                        folder -> session.ledger.unswept().containsKey(folder)
                                        || open().anyMatch(each ->
                                                folder.equals(each.selector().folder()))
                                ? Futures.done()
                                // Only a leader can append, so one that has been deposed deletes none of its
                                // successor's.
                                : append(new ErasureCommand.StageSelector(folder))
                                        .thenCompose(staged -> sweep(folder))))
                .handle((_, _) -> true);
    }

    /** Deletes a selector, unless an open erasure has it. One that cannot be deleted now is left to the next leader. */
    CompletableFuture<Void> sweep(String folder) {
        Environment environment = session.environment;
        return !session.ledger.unswept().containsKey(folder)
                ? Futures.done()
                : environment
                        .onLoop(CompletableFuture.supplyAsync(
                                () -> ScratchRemoval.run(environment.store(), environment.workFolder(), folder),
                                environment.readers()))
                        .thenCompose(deleted -> append(new Command.Swept(folder)))
                        .handle((_, _) -> true)
                        .thenRun(() -> {});
    }

    /** Has the ledger remember a request that an earlier act has answered. Cancelling no job changes nothing else. */
    CompletableFuture<?> noteAnswer(String id) {
        return append(Entry.of(new Command.Cancel(List.of(), "")).answering(id));
    }

    CompletableFuture<Outcome> append(Command command) {
        return append(Entry.of(command));
    }

    private CompletableFuture<Outcome> append(Entry entry) {
        return new Appender(session.environment, session.log).append(entry);
    }

    /** Nothing can make a selector again, so unlike other scratch it is synced. */
    private Scratch scratch(String folder) {
        Store store = session.environment.store();
        return new Scratch(
                store,
                (path, content, _) -> store.write(path, content, Store.Durability.SYNCED),
                session.environment.workFolder(),
                folder,
                _ -> {});
    }
}
