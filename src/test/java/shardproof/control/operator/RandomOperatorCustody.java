package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorModel.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.control.operator.RandomOperatorModel.Promise;
import shardproof.evidence.ServiceEvidence;
import shardproof.manifest.FileEntry;
import shardproof.manifest.Node;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Obligation.Kind;
import shardproof.workstore.EvidenceStore;

/** How a {@link RandomOperator} passes the gate, ends obligations, and takes the ways out that refusals name. */
record RandomOperatorCustody(
        RandomOperatorService service, RandomOperatorModel model, BiConsumer<String, Object> note) {
    private static final String WAY_OUT = "every refusal has a way out that works";
    private static final String ACT = "an act ends just what it names";
    private static final String REASON = "the operator says so";
    private static final Pattern RISK = Pattern.compile("--risk ([\\w:-]+)");

    static Request.Check request(RandomOperatorJob job, List<Integer> shards, Kind kind) {
        List<Request.Claim> claims = shards.stream()
                .map(shard -> new Request.Claim(shard, null, null))
                .toList();
        return new Request.Check(job.job(), claims, kind == Kind.RELEASE, kind == Kind.CERTIFICATE);
    }

    /** Returns what the service has let go. */
    List<Promise> gate(RandomOperatorJob job, List<Integer> shards, Kind kind) {
        return take(job, kind, service.call(request(job, shards, kind)));
    }

    List<Promise> take(RandomOperatorJob job, Kind kind, Reply.Checked checked) {
        List<Promise> promised = new ArrayList<>();
        for (Reply.Outcome outcome : checked.outcomes()) {
            int shard = outcome.shard();
            if (outcome.refusal() != null) {
                note.accept("no " + kind.word() + ", " + outcome.code(), outcome.refusal());
                continue;
            }
            List<String> paths = kind == Kind.RELEASE ? printed(outcome) : model.inRangePaths(job, shard);
            note.accept(kind.word() + (paths.isEmpty() ? ", no file printed" : ""), "shard " + shard + " " + paths);
            promised.add(model.promised(service.recorded(job.name(), shard, kind), kind, job, shard, paths));
        }
        return promised;
    }

    /** Overrules a gate that sees rows at risk, by a waiver or by retiring each obligation that it names. */
    List<Promise> insist(RandomOperatorJob job, int shard, Kind kind, boolean waive) {
        Request.Check plain = request(job, List.of(shard), kind);
        Reply.Checked reply = service.call(plain);
        while (reply.outcomes().getFirst().code() == Code.RELEASED_ROWS_AT_RISK) {
            String refusal = Objects.requireNonNull(reply.outcomes().getFirst().refusal());
            List<String> named = openWithBlanks().filter(refusal::contains).toList();
            require(!named.isEmpty(), WAY_OUT, "no open obligation is named in: %s", refusal);
            if (waive) {
                String[] risks = RISK.matcher(refusal)
                        .results()
                        .map(risk -> risk.group(1))
                        .distinct()
                        .toArray(String[]::new);
                reply = service.call(plain.withWaiver(REASON, risks));
                require(reply.outcomes().getFirst().code() != Code.RELEASED_ROWS_AT_RISK, WAY_OUT, "%s", reply);
                if (reply.outcomes().getFirst().refusal() == null) {
                    model.waived(job, shard);
                    note.accept("waived", refusal);
                }
            } else {
                end(named, true);
                reply = service.call(plain);
            }
        }
        return take(job, kind, reply);
    }

    /** Withdraws or retires whatever a shard owes. */
    void end(RandomOperatorJob job, int shard, boolean retire) {
        List<Promise> open = model.open(job.name(), shard);
        List<String> blanks = Stream.ofNullable(service.custody(job.name()).blank(shard))
                .map(Obligation::id)
                .toList();
        Reply.Acted acted = service.call(
                retire
                        ? new Request.Retire(job.name(), List.of(shard), List.of(), REASON, false)
                        : new Request.Withdraw(job.name(), List.of(shard), List.of(), REASON, false));
        List<String> ids = open.stream()
                .filter(promise -> retire || promise.kind() != Kind.RELEASE)
                .map(Promise::id)
                .toList();
        require(acted.refusal() == null || ids.isEmpty(), ACT, "%s stay open: %s", ids, acted.refusal());
        ended(
                acted.act() == null
                        ? ids
                        : Stream.concat(ids.stream(), blanks.stream()).toList(),
                retire,
                acted);
    }

    /** Gives up what an audit has not found. Returns whether there was any such thing. */
    boolean giveUp(List<ShardStatus> audited) {
        List<ShardStatus.Owed> lost = audited.stream()
                .flatMap(shard -> shard.obligations().stream())
                .filter(owed -> owed.state().equals("unproved") || owed.state().equals("blank"))
                .toList();
        lost.forEach(owed -> end(List.of(owed.id()), owed.kind().equals("release")));
        return !lost.isEmpty();
    }

    /** After {@link #giveUp}, no shard fails for an obligation any more. */
    static void requireNothingUnproved(List<ShardStatus> audited) {
        require(
                audited.stream()
                        .flatMap(shard -> shard.obligations().stream())
                        .noneMatch(owed ->
                                owed.state().equals("blank") || owed.state().equals("unproved")),
                WAY_OUT,
                "%s",
                audited);
    }

    /** Whatever has happened, an operator who retires everything can forget every job. */
    void windUp() {
        openWithBlanks().toList().forEach(id -> end(List.of(id), true));
        for (String job : service.jobs()) {
            try {
                var _ = service.call(new Request.Forget(job));
            } catch (BadInputException e) {
                require(false, WAY_OUT, "%s", e.getMessage());
            }
        }
    }

    RandomOperatorModel.Home homeOf(String id, RandomOperatorFiles files) {
        Obligation owed = service.open().stream()
                .filter(each -> each.id().equals(id))
                .findFirst()
                .orElseThrow();
        Supplier<Set<String>> known = () -> evidence(owed.home().node(), files)
                .map(Node::parse)
                .flatMap(node -> node.facts().containsKey(Node.ARCHIVE)
                        ? evidence(node.facts().get(Node.ARCHIVE), files).map(Node::parse)
                        : Stream.of(node))
                .flatMap(node -> node.pages().stream())
                .flatMap(page -> evidence(page.sha256(), files))
                .flatMap(page -> FileEntry.parsePage(page).stream())
                .filter(entry -> entry.rows() > 0)
                .flatMap(entry -> Stream.ofNullable(entry.sha256()))
                .collect(Collectors.toSet());
        return new RandomOperatorModel.Home(owed.home().folder(), known);
    }

    private Stream<String> openWithBlanks() {
        Stream<Obligation> blanks = service.jobs().stream()
                .flatMap(job -> service.custody(job).obligations().stream())
                .filter(Obligation::isBlank);
        return Stream.concat(service.open().stream(), blanks)
                .map(Obligation::id)
                .distinct();
    }

    /** Empty if the work store has lost it. */
    private Stream<byte[]> evidence(@Nullable String name, RandomOperatorFiles files) {
        try {
            return name == null
                    ? Stream.empty()
                    : new EvidenceStore(files.store, service.workFolder).find(name).stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The ledger holds every obligation that the operator was promised and has not ended. */
    void requireLedgerAgrees() {
        List<String> held =
                service.open().stream().map(Obligation::id).distinct().sorted().toList();
        List<String> promised =
                model.open().stream().map(Promise::id).distinct().sorted().toList();
        require(held.containsAll(promised), ACT, "the ledger owes %s, but has promised %s", held, promised);
    }

    private void end(List<String> ids, boolean retire) {
        Reply.Acted acted = service.call(
                retire
                        ? new Request.Retire(null, List.of(), ids, REASON, false)
                        : new Request.Withdraw(null, List.of(), ids, REASON, false));
        require(acted.refusal() == null, WAY_OUT, "%s", acted.refusal());
        ended(ids, retire, acted);
    }

    private void ended(List<String> ids, boolean retire, Reply.Acted acted) {
        note.accept((retire ? "retire" : "withdraw") + (acted.code() == null ? "" : ", " + acted.code()), ids);
        model.ended(ids, retire);
    }

    private List<String> printed(Reply.Outcome outcome) {
        try {
            // One page at a time, since the simulation serves only one request at once.
            List<FileEntry> files = new ArrayList<>();
            for (String page : outcome.deletable()) {
                files.addAll(FileEntry.parsePage(new ServiceEvidence(service).readChecked(page)));
            }
            return files.stream()
                    .filter(file -> file.sha256() != null)
                    .map(FileEntry::path)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
