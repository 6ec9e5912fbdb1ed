package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorFlows.SOUND;
import static shardproof.control.operator.RandomOperatorFlows.passes;
import static shardproof.control.operator.RandomOperatorModel.require;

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
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.control.custody.erase.UnlistedAdvice;
import shardproof.control.operator.RandomOperatorErased.Announced;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.control.operator.RandomOperatorModel.Content;
import shardproof.control.operator.RandomOperatorModel.Promise;
import shardproof.job.Selection;
import shardproof.rules.custody.Obligation;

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
        Choice choice = choice(pick / 6 % 4, workspace, redacts);
        Reply.Acted acted = announce(job, choice);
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

    /**
     * Tops a shard up while one of its tenants is being erased, beside a {@code flaw} that the erasure could hide. The erasure
     * may then be withdrawn, and its rows put back.
     */
    String topUp(RandomOperatorJob job, int shard, int flaw, int pick) {
        int misreads = files.misreads();
        Row like = operator.flows().letGo(job, shard, Obligation.Kind.RELEASE, pick);
        if (like == null) {
            return "no top-up";
        }
        boolean sound = isAudited(job) && job.job().sources().get(shard).rows() == null && flaw > 2;
        List<File> backup = custody.model().archive(job);
        boolean redacts = pick % 2 == 0 && job.compares("text");
        Choice tenant = choice(0, (int) like.workspace(), redacts);
        ActRecord act = announce(job, tenant).act();
        if (act == null) {
            return "no top-up";
        }
        Predicate<Row> gone =
                tenant.selects().and(row -> pick / 2 % 3 == 0 || (pick / 2 % 3 == 1 && !row.sameKey(like)));
        backup.forEach(file -> carryOut(file, gone, redacts));

        Row late = data.rowLike(like);
        data.addRow(job, flaw == 0 ? late.withText(REDACTED) : late, late);
        if (flaw == 1 || flaw == 2) {
            data.archive(
                    job,
                    List.of(
                            flaw == 1
                                    ? like.withText(job.compares("text") ? like.text() : "uncompared")
                                    : data.rowLike(like)));
        }

        boolean released = operator.flows().letGo(job, shard, Obligation.Kind.RELEASE, 0) != null;
        if (!released) {
            List<ShardStatus> found = operator.verify(List.of(shard));
            require(!sound || passes(found) || misreads != files.misreads(), SOUND, "%s", found);
            return "no top-up";
        }
        if (pick / 6 % 3 > 0 && custody.service().isOpenErasure(act.id())) {
            boolean withdrawn = withdraw(act.id());
            require(
                    withdrawn
                            || !sound
                            || pick / 2 % 3 < 2
                            || !custody.model().erased.open().stream()
                                    .allMatch(each -> each.id().equals(act.id())),
                    SOUND,
                    "no row of %s had gone",
                    act);
            putBack(backup);
            if (!withdrawn) {
                custody.service().call(new Request.Retire(null, List.of(), List.of(act.id()), "a mistake", false));
                gone(job, null, List.of(shard), row -> job.shardOf(row) == shard);
            }
            if (pick / 18 % 2 == 0 && job.job().archiveSettings().skip().isEmpty()) {
                data.compact(job, (int) like.workspace());
            }
            List<ShardStatus> audited = operator.audit(job);
            require(!sound || passes(audited) || misreads != files.misreads(), SOUND, "%s", audited);
        }
        return "topped up while erasing";
    }

    /** Announces two erasures, carries out the second, and withdraws the first. Then a backup brings all rows back. */
    String undo(RandomOperatorJob job, int variant, int pick) {
        int misreads = files.misreads();
        if (!isAudited(job)) {
            return "no erasure";
        }
        int workspace = pick % RandomOperatorData.WORKSPACES;
        boolean redacts = variant % 2 == 0 && job.compares("text");
        Choice second = choice(pick / 4 % 4, workspace, redacts);
        Choice first = choice(pick / 16 % 4, workspace, variant < 2 && job.compares("text"));
        ActRecord mistake = announce(job, first).act();
        ActRecord meant = mistake == null ? null : announce(job, second).act();
        if (mistake == null || meant == null) {
            return "no erasure";
        }
        if (meant.equals(mistake)) {
            require(first.selection().equals(second.selection()), SOUND, "%s answers for another selection", meant);
            withdraw(meant.id());
            List<ShardStatus> audited = operator.audit(job);
            require(passes(audited) || misreads != files.misreads(), SOUND, "%s", audited);
            return "erasure repeated";
        }
        List<File> backup = custody.model().archive(job);
        backup.forEach(file -> carryOut(file, second.selects(), redacts));
        if (pick % 3 == 0) {
            operator.audit(job);
        }
        withdraw(mistake.id());
        List<ShardStatus> audited = operator.audit(job);
        require(passes(audited) || misreads != files.misreads(), SOUND, "%s", audited);

        List<Row> left = RandomOperatorFiles.rowsOf(custody.model().archive(job));
        if (pick % 5 > 1
                || !custody.model().erased.open().isEmpty()
                || RandomOperatorFiles.rowsOf(backup).stream()
                        .noneMatch(row -> !left.contains(row)
                                && job.inRange(row)
                                && custody.model().releasesOf(job.name(), job.shardOf(row)).stream()
                                        .anyMatch(release -> release.rows().contains(Content.of(job, row))))) {
            return "one of two erasures withdrawn";
        }
        putBack(backup);
        require(!passes(operator.audit(job)), RandomOperatorModel.SURPLUS, "%s are back", backup);
        return "erased rows came back";
    }

    /** Finishes an open erasure, or withdraws it. */
    String end(int pick) {
        List<Announced> open = custody.model().erased.open();
        if (open.isEmpty()) {
            return "no erasure is open";
        }
        Announced erasure = open.get(pick % open.size());
        if (pick / 4 % 3 == 0) {
            withdraw(erasure.id());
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
        Choice tenant = choice(0, (int) lost.workspace(), false);
        int shard = job.shardOf(lost);
        Reply.Acted acted = pick / 3 % 4 == 0 ? null : gone(job, tenant.selection(), List.of(), tenant.selects());
        if (acted == null || acted.code() == Code.TALLY_NEEDED) {
            // A tenant that the map has dropped has no other shard than the one in which it was promised.
            Set<Long> promised = custody.model().open(job.name(), shard).stream()
                    .flatMap(promise -> promise.rows().stream())
                    .map(content -> content.row().workspace())
                    .collect(Collectors.toSet());
            acted = gone(
                    job,
                    null,
                    List.of(shard),
                    row -> job.shardOf(row) == shard || (job.shardOf(row) < 0 && promised.contains(row.workspace())));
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
        return announce(job, new Request.Erase(job.job(), "lost", tenants, true, shards, false, Map.of()), selects);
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

    /** Returns whether the erasure could still be withdrawn. */
    private boolean withdraw(String id) {
        Reply.Acted acted =
                custody.service().call(new Request.Withdraw(null, List.of(), List.of(id), "a mistake", false));
        require(
                acted.refusal() == null
                        || !custody.service().isOpenErasure(id)
                        || (acted.code() == Code.OBLIGATION_RELEASED
                                && custody.model().erased.wasFollowedByGate(id)),
                SOUND,
                "%s",
                acted.refusal());
        custody.note().accept("withdraw of an erasure", Objects.requireNonNullElse(acted.refusal(), id));
        custody.model().ended(acted.refusal() == null ? List.of(id) : List.of(), false);
        return acted.refusal() == null;
    }

    private void putBack(List<File> backup) {
        backup.stream()
                .filter(file -> !file.equals(files.at(file.path())))
                .forEach(file -> files.write(file.path(), file.rows(), file.textColumn()));
    }

    private Reply.Acted announce(RandomOperatorJob job, Choice choice) {
        return announce(
                job,
                new Request.Erase(job.job(), "asked to", choice.selection(), false, List.of(), false, Map.of()),
                choice.selects());
    }

    private Reply.Acted announce(RandomOperatorJob job, Request.Erase request, Predicate<Row> selects) {
        custody.service().resume();
        Reply.Acted first = UnlistedAdvice.follow(custody.service().call(request), custody.service()::call);
        Reply.Acted acted = first.code() == Code.JOBS_NEEDED
                        && !request.gone()
                        && custody.service().jobs().size() > 1
                ? custody.service()
                        .call(request.withJobs(custody.service().jobs().stream()
                                .filter(other -> custody.service().hasArchive(other, job.archiveTop()))
                                .toList()))
                : first;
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
            List<Row> read = RandomOperatorFiles.rowsOf(files.below(job.archiveTop()));
            Predicate<Row> listed = request.gone()
                    ? selects
                    : selects.and(row -> read.stream().filter(selects).anyMatch(row::sameKey));
            custody.model().erased.add(new Announced(acted.act().id(), job, listed, redacts, request.gone(), reached));
            custody.model().erasing(listed);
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
    private static Choice choice(int form, int workspace, boolean redacts) {
        List<Selection.Value> set = redacts ? List.of(new Selection.Value("text", REDACTED)) : List.of();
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
