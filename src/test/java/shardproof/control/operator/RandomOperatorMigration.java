package shardproof.control.operator;

import static shardproof.control.operator.RandomOperatorFiles.DATA;
import static shardproof.control.operator.RandomOperatorFiles.rowsOf;
import static shardproof.control.operator.RandomOperatorModel.require;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import shardproof.api.Reply;
import shardproof.api.Request;
import shardproof.control.operator.RandomOperatorFiles.File;
import shardproof.control.operator.RandomOperatorFiles.Row;
import shardproof.job.Job;
import shardproof.job.ShardScheme;
import shardproof.job.SideSettings;
import shardproof.rules.custody.Obligation.Kind;

/**
 * A {@link RandomOperator} gets leave to delete a shard's source without a release, and then asks for a certificate on
 * its archive under a second job. That job is forgotten again, and the archive put back.
 */
record RandomOperatorMigration(RandomOperatorFiles files, RandomOperatorData data, RandomOperatorCustody custody) {
    private static final String OTHER_COPY = "both copies of a row never may go";
    private static final String COLUMN = "a column's only copy never may go";
    private static final String NAME = "migration";
    private static final String MOVED = DATA + "moved/";
    private static final String COLD = DATA + "cold/";

    /** Says what happened. The shard has just been verified. */
    String run(RandomOperatorJob job, int shard, int pick) {
        List<File> source = files.below(job.sourceFolder(shard));
        if (!job.compares("text")
                || rowsOf(source).stream().noneMatch(job::inRange)
                || custody.gate(job, List.of(shard), pick % 2 == 0 ? Kind.CERTIFICATE : Kind.CHECK).stream()
                        .flatMap(promise -> custody.model().erased.owed(promise).stream())
                        .noneMatch(RandomOperatorModel.Content::text)) {
            return "no migration";
        }
        if (pick / 2 % 4 == 0) {
            data.copy(Objects.requireNonNull(job.sourceFolder(shard)), COLD);
            boolean certified = isCertified(migration(job, COLD, job.sourceFolder(shard), true));
            require(!certified || custody.model().inRangePaths(job, shard).isEmpty(), OTHER_COPY, "%s", source);
            files.below(COLD).forEach(files::remove);
            return certified ? "swapped sides certified, since no file may go" : "swapped sides refused";
        }
        source.forEach(files::remove);
        data.deleteFromDatabase(rowsOf(source));
        return pick / 16 % 3 == 2 ? repartition(job, pick / 2 % 4) : migrate(job, pick / 2 % 4, pick / 8 % 2 == 0);
    }

    /** The column {@code text} moves into the names of folders, in the archive's own place or in another. */
    private String repartition(RandomOperatorJob job, int way) {
        String top = way == 1 ? job.archiveTop() : MOVED;
        List<File> archive = files.below(job.archiveTop());
        data.copy(job.archiveTop(), COLD);
        archive.forEach(files::remove);
        List<Row> rows = rowsOf(archive);
        for (int index = 0; index < rows.size(); index++) {
            Row row = rows.get(index);
            String folder = (way == 2 ? job.archiveText() + "=" : "") + row.text();
            files.writeWithoutText(top + folder + "/part-" + index, row);
        }
        require(!isCertified(migration(job, top, COLD, false)), COLUMN, "%s is certified without its folders", top);
        files.store.paths(top).forEach(files.store::remove);
        data.copy(COLD, job.archiveTop());
        files.below(COLD).forEach(files::remove);
        return "migration of an archive that was partitioned anew refused";
    }

    /** The archive stays in its place, or is moved, or is rewritten on the way. */
    private String migrate(RandomOperatorJob job, int way, boolean faithful) {
        String top = way == 1 ? job.archiveTop() : MOVED;
        List<File> archive = files.below(job.archiveTop());
        data.copy(job.archiveTop(), COLD);
        if (way == 2) {
            data.copy(job.archiveTop(), MOVED);
        } else if (way == 3) {
            files.add(MOVED, rowsOf(archive).reversed(), job.archiveText());
        }
        if (way != 1) {
            archive.forEach(files::remove);
        }
        boolean certified = isCertified(migration(job, top, COLD, faithful));
        require(faithful || !certified, COLUMN, "%s is certified without its text", top);
        if (way != 1) {
            data.copy(COLD, job.archiveTop());
        }
        files.below(MOVED).forEach(files::remove);
        files.below(COLD).forEach(files::remove);
        return (faithful ? "faithful" : "lossy") + " migration " + (certified ? "certified" : "refused");
    }

    private static Job migration(RandomOperatorJob job, String source, String archive, boolean faithful) {
        RandomOperatorJob base = faithful ? job : job.withoutColumn("text", false);
        String text = archive.equals(COLD) ? job.archiveText() : job.sourceText();
        var side = new SideSettings(
                null,
                faithful && !text.equals("text") ? Map.of("text", text) : Map.of(),
                faithful ? List.of("p") : List.of("p", text),
                List.of());
        return new Job(
                NAME,
                base.job().columns(),
                base.job().key(),
                base.job().shardColumn(),
                null,
                List.of(new Job.Source(source, null, null, side)),
                archive,
                Job.DEFAULT_OFFENDER_CAP,
                base.job().optional(),
                null,
                false,
                null,
                side,
                ShardScheme.PLAIN);
    }

    private boolean isCertified(Job migration) {
        RandomOperatorService service = custody.service();
        var _ = service.call(new Request.Verify(migration, null, List.of(0), false, false));
        Reply.Checked reply =
                service.call(new Request.Check(migration, List.of(new Request.Claim(0, null, null)), false, true));
        var _ = service.call(new Request.Forget(NAME));
        return reply.outcomes().getFirst().refusal() == null;
    }
}
