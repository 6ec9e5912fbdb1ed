package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorFiles.rowsOf;
import static shardproof.control.operator.RandomOperatorModel.require;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import shardproof.api.ShardStatus;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.control.operator.RandomOperatorModel.Promise;
import shardproof.reconcile.Verdict;
import shardproof.rules.custody.Obligation.Kind;

/** The sound flows of a {@link RandomOperator}, which must work from whatever state passes before them. Each says what happened. */
record RandomOperatorFlows(
        RandomOperator operator, RandomOperatorFiles files, RandomOperatorData data, RandomOperatorModel model) {
    static final String SOUND = "a sound flow needs no act";

    /** Lets a source go, and verifies a late row by itself. One time in four, the archive is damaged as well. */
    String topUp(RandomOperatorJob job, int shard, int pick) {
        Kind kind = pick % 5 == 0 ? Kind.CERTIFICATE : Kind.RELEASE;
        Row like = letGo(job, shard, kind, pick);
        if (like == null) {
            return "no top-up";
        }
        // An open erasure hides a repeated key from a released shard's verdict, but not from a top-up.
        List<Row> hidden = rowsOf(model.archive(job)).stream()
                .filter(row -> job.shardOf(row) == shard && model.erased.hides(job, row))
                .toList();
        boolean repeats = hidden.stream()
                .anyMatch(row -> hidden.stream().filter(row::sameKey).count() > 1);
        data.addRowLike(job, like);
        if (pick / 10 % 2 == 0 && job.job().archiveSettings().skip().isEmpty()) {
            data.compact(job, (int) like.workspace());
        }
        boolean damaged = pick / 30 == 0;
        if (damaged) {
            data.damage(job, pick % 6, pick);
        }
        int misreads = files.misreads();
        List<ShardStatus> found = operator.verify(List.of(shard));
        require(
                passes(found)
                        || damaged
                        || repeats
                        || misreads != files.misreads()
                        || job.job().sources().get(shard).rows() != null,
                SOUND,
                "%s",
                found);
        return found.stream().anyMatch(status -> status.topUp() != null) ? "topped up" : "no top-up";
    }

    /** Passes the gate and deletes the source, or all but one file. Returns one of its rows, or null if there is none to top up. */
    @Nullable
    Row letGo(RandomOperatorJob job, int shard, Kind kind, int pick) {
        List<Promise> promised =
                passes(operator.verify(List.of(shard))) ? operator.gate(List.of(shard), kind) : List.of();
        if (promised.isEmpty() || promised.getFirst().rows().isEmpty() || job.sourceFolder(shard) == null) {
            return null;
        }
        Promise base = promised.getFirst();
        (kind == Kind.RELEASE ? base.printed().stream().skip(pick / 5 % 2) : base.covered().stream())
                .forEach(files::remove);
        data.deleteFromDatabase(
                rowsOf(base.covered()).stream().filter(job::inRange).toList());
        return base.rows().get(pick % base.rows().size()).row();
    }

    /** Rewrites the archive into another folder, with a file for each day, and gives the job that path. */
    String repartition(RandomOperatorJob job) {
        int misreads = files.misreads();
        operator.verify(job.job().shards());
        List<File> archive = model.archive(job);
        if (archive.isEmpty() || !model.isHomeOfAll(job) || !passes(operator.audit(job))) {
            return "not partitioned anew";
        }
        String top = RandomOperatorFiles.DATA + "days-" + files.changes() + "/";
        rowsOf(archive).stream()
                .collect(Collectors.groupingBy(Row::day, TreeMap::new, Collectors.toList()))
                .forEach((day, rows) -> files.add(top + "p=" + day + "/", rows.reversed(), job.archiveText()));
        archive.forEach(files::remove);
        RandomOperatorJob moved = job.withArchive(top, false);
        operator.open(moved);
        operator.verify(moved.job().shards());
        List<ShardStatus> audited = operator.audit(moved);
        require(
                misreads != files.misreads() || audited.stream().noneMatch(ShardStatus::lacksReleasedRows),
                SOUND,
                "%s",
                audited);
        return "partitioned anew";
    }

    /** A further job moves the whole archive, after which the first job's audit must still find its releases. */
    String moveByChain(RandomOperatorJob job) {
        int misreads = files.misreads();
        operator.verify(job.job().shards());
        if (model.archive(job).isEmpty() || !passes(operator.audit(job)) || !model.isHomeOfAll(job)) {
            return "not moved by a chain";
        }
        RandomOperatorJob chained = new RandomOperatorEdits(files, data, model).chained(job, 1);
        RandomOperatorJob next = chained.with(chained.job().withName("chain" + files.changes()));
        operator.open(next);
        operator.verify(next.job().shards());
        operator.gate(next.job().shards(), Kind.RELEASE)
                .forEach(release -> release.printed().forEach(files::remove));
        List<ShardStatus> audited = operator.audit(job);
        if (!model.archive(job).isEmpty()) {
            return "not moved by a chain";
        }
        require(
                misreads != files.misreads() || audited.stream().noneMatch(ShardStatus::lacksReleasedRows),
                SOUND,
                "%s",
                audited);
        return "moved by a chain";
    }

    static boolean passes(List<ShardStatus> shards) {
        return !shards.isEmpty()
                && shards.stream().allMatch(shard -> shard.verdict() == Verdict.VERIFIED && shard.code() == null);
    }
}
