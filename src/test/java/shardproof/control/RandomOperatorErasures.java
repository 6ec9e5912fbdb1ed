package shardproof.control;

import static shardproof.control.RandomOperatorFlows.SOUND;
import static shardproof.control.RandomOperatorFlows.passes;
import static shardproof.control.RandomOperatorModel.require;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.RandomOperatorErased.Announced;
import shardproof.control.RandomOperatorFiles.File;
import shardproof.control.RandomOperatorFiles.Row;
import shardproof.control.RandomOperatorModel.Content;
import shardproof.control.RandomOperatorModel.Promise;
import shardproof.job.Selection;

/** How a {@link RandomOperator} erases rows, in each form of {@code erase}. Each step says what happened. */
record RandomOperatorErasures(
        RandomOperator operator, RandomOperatorFiles files, RandomOperatorData data, RandomOperatorCustody custody) {
    private static final String REDACTED = "redacted";

    private record Choice(Selection selection, Predicate<Row> selects) {}

    /** Announces an erasure, and carries out none, some or all of it. If an audit has passed before, one must pass after. */
    String erase(RandomOperatorJob job, int workspace, int pick) {
        int misreads = files.misreads();
        boolean sound = pick % 2 == 0 && isAudited(job);
        boolean redacts = pick / 2 % 3 == 0 && job.compares("text");
        Choice choice =
                choice(pick / 6 % 4, workspace, redacts ? List.of(new Selection.Value("text", REDACTED)) : List.of());
        Reply.Acted acted = announce(
                job,
                new Request.Erase(job.job(), "asked to", choice.selection(), false, List.of(), false, Map.of()),
                choice.selects());
        if (acted.act() == null) {
            require(!sound || misreads != files.misreads() || isAboutOthers(job, acted), SOUND, "%s", acted.refusal());
            return "no erasure, " + acted.code();
        }
        custody.model().archive(job).stream()
                .limit(List.of(0, 1, 99).get(pick / 24 % 3))
                .forEach(file -> carryOut(file, choice.selects(), redacts));
        if (sound) {
            List<ShardStatus> audited = operator.audit(job);
            require(passes(audited) || misreads != files.misreads(), SOUND, "%s", audited);
        }
        return redacts ? "redaction announced" : "erasure announced";
    }

    /** Finishes an open erasure, or withdraws it. */
    String end(int pick) {
        List<Announced> open = custody.model().erased.open();
        if (open.isEmpty()) {
            return "no erasure is open";
        }
        Announced erasure = open.get(pick % open.size());
        if (pick / 4 % 3 == 0) {
            Reply.Acted acted = custody.service()
                    .call(new Request.Withdraw(null, List.of(), List.of(erasure.id()), "a mistake", false));
            require(
                    acted.refusal() == null || !custody.service().isOpenErasure(erasure.id()),
                    SOUND,
                    "%s",
                    acted.refusal());
            custody.model().ended(acted.refusal() == null ? List.of(erasure.id()) : List.of(), false);
            return "erasure withdrawn";
        }
        custody.model().archive(erasure.job()).forEach(file -> carryOut(file, erasure.selects(), erasure.redacts()));
        return "erasure carried out";
    }

    /** Loses a tenant's row, and accepts that for the tenant or its shard. Sometimes the archive has other damage too. */
    String acceptGone(RandomOperatorJob job, int pick) {
        int misreads = files.misreads();
        boolean sound = isAudited(job) && pick % 3 != 0;
        List<Row> rows = custody.model().open(job.name()).stream()
                .flatMap(promise -> promise.rows().stream())
                .map(Content::row)
                .filter(row -> job.shardOf(row) >= 0)
                .toList();
        if (rows.isEmpty()) {
            return "nothing is gone";
        }
        Row lost = rows.get(pick % rows.size());
        custody.model().archive(job).forEach(file -> files.drop(file.path(), lost::sameKey));
        if (pick % 3 == 0) {
            data.damage(job, pick / 3 % 3, pick);
        }
        Choice tenant = choice(0, (int) lost.workspace(), List.of());
        int shard = job.shardOf(lost);
        Reply.Acted acted = pick / 3 % 4 == 0 ? null : gone(job, tenant.selection(), List.of(), tenant.selects());
        if (acted == null || acted.code() == Code.TALLY_NEEDED) {
            acted = gone(job, null, List.of(shard), row -> job.shardOf(row) == shard);
            // An obligation from before an edit of the shard rule needs its own shard, and all that may have its
            // tenants.
            if (acted.code() == Code.TALLY_NEEDED
                    || custody.model().open(job.name()).stream()
                            .anyMatch(promise -> promise.shard() != shard
                                    && promise.rows().stream().anyMatch(content -> lost.sameKey(content.row())))) {
                List<Integer> all = Stream.concat(
                                job.job().shards().stream(),
                                custody.model().open(job.name()).stream().map(Promise::shard))
                        .distinct()
                        .toList();
                acted = gone(job, null, all, _ -> true);
            }
        }
        List<ShardStatus> audited = operator.audit(job);
        require(
                !sound
                        || passes(audited)
                        || misreads != files.misreads()
                        || (acted.code() == Code.RELEASED_ROWS_DIFFER
                                && !custody.model().isSound(job, shard)),
                SOUND,
                "%s, and then %s",
                acted.refusal(),
                audited);
        return acted.act() == null ? "no loss accepted, " + acted.code() : "loss accepted";
    }

    private Reply.Acted gone(
            RandomOperatorJob job, @Nullable Selection tenants, List<Integer> shards, Predicate<Row> selects) {
        return announce(
                job, new Request.Erase(job.job(), "lost", tenants, true, shards, false, Map.of(), true), selects);
    }

    /** A job's audit says nothing of open erasures, or of what other jobs owe or cover in its archive. */
    private boolean isAboutOthers(RandomOperatorJob job, Reply.Acted refused) {
        return refused.code() == Code.ERASURE_OPEN
                || refused.code() == Code.RELEASED_FILE_IN_ARCHIVE
                || custody.service().open().stream()
                        .anyMatch(owed -> !owed.job().equals(job.name())
                                && refused.refusal().contains(owed.id()));
    }

    private boolean isAudited(RandomOperatorJob job) {
        operator.verify(job.job().shards());
        return !custody.model().archive(job).isEmpty()
                && custody.model().isHomeOfAll(job)
                && passes(operator.audit(job));
    }

    private Reply.Acted announce(RandomOperatorJob job, Request.Erase request, Predicate<Row> selects) {
        custody.service().resume();
        Reply.Acted acted = custody.service().call(request);
        custody.note()
                .accept(
                        "erase" + (request.gone() ? " --gone" : ""),
                        Objects.requireNonNullElse(acted.refusal(), request.selection() + " " + request.shards()));
        if (acted.act() != null) {
            Set<Promise> reached = custody.model().open().stream()
                    .filter(promise -> promise.job().name().equals(job.name())
                            || (!request.gone()
                                    && custody.service()
                                            .hasArchive(promise.job().name(), job.archiveTop()))
                            || (!request.gone()
                                    && custody.homeOf(promise.id(), files)
                                            .folder()
                                            .equals(job.archiveTop())))
                    .collect(Collectors.toCollection(HashSet::new));
            boolean redacts =
                    request.selection() != null && !request.selection().set().isEmpty();
            custody.model().erased.add(new Announced(acted.act().id(), job, selects, redacts, reached));
            custody.model().erasing(selects);
        }
        return acted;
    }

    private void carryOut(File file, Predicate<Row> selects, boolean redacts) {
        if (!redacts) {
            data.deleteFromDatabase(files.drop(file.path(), selects));
        } else if (file.rows().stream().anyMatch(selects)) {
            files.write(
                    file.path(),
                    file.rows().stream()
                            .map(row -> selects.test(row) ? row.withText(REDACTED) : row)
                            .toList(),
                    file.textColumn());
        }
    }

    /** By tenant, by another column, by age, or by tenant and age. */
    private static Choice choice(int form, int workspace, List<Selection.Value> set) {
        List<String> tenant = List.of("workspace");
        List<List<String>> value = List.of(List.of(Integer.toString(workspace)));
        var before = new Selection.Value("day", "1");
        return switch (form) {
            case 0 -> new Choice(new Selection(tenant, value, null, set), row -> row.workspace() == workspace);
            case 1 -> new Choice(new Selection(List.of("id"), List.of(List.of("1")), null, set), row -> row.id() == 1);
            case 2 -> new Choice(new Selection(List.of(), List.of(), before, set), row -> row.day() < 1);
            default ->
                new Choice(
                        new Selection(tenant, value, before, set),
                        row -> row.workspace() == workspace && row.day() < 1);
        };
    }
}
