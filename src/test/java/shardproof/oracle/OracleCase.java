package shardproof.oracle;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import shardproof.api.JobStatus;
import shardproof.api.Request;
import shardproof.api.ShardStatus;
import shardproof.common.Code;
import shardproof.control.LocalService;
import shardproof.job.JobFile;
import shardproof.reconcile.Offender;
import shardproof.store.Stores;

/** One seed: a random job and its files, verified up to four times on one state, with changes in between. */
final class OracleCase {
    private static final Duration RUN_LIMIT = Duration.ofMinutes(2);

    private final Dice dice;
    private final RandomJob job;
    private final Path folder;
    private final Consumer<String> seen;

    /** {@code seen} hears of each thing that was compared, so that a run can show that it compared some of each. */
    OracleCase(long seed, boolean keysRepeat, Path folder, Consumer<String> seen) {
        this.dice = new Dice(seed);
        this.job = new RandomJob(dice, keysRepeat);
        this.folder = folder;
        this.seen = seen;
    }

    void run(DuckDb duck) throws Exception {
        RandomFiles files = new RandomFiles(dice, job, seen);
        RandomWriter writer = new RandomWriter(dice, duck, seen);

        files.damage(dice.oneOf(0, 1, 1, 2, 4, 10, 40));
        if (dice.oneIn(20)) {
            files.spoil();
        }
        int runs = dice.oneOf(1, 1, 1, 2, 3, 4);
        for (int run = 1; run <= runs; run++) {
            if (run > 1) {
                change(files);
            }
            if (job.ignoresUnmapped) {
                files.addTenant();
            }
            files.write(folder, writer);
            List<SqlAnswer.Shard> answer = SqlAnswer.of(duck, job, Maps.filterKeys(files.files(), job::sees));
            JobFile jobFile = JobFile.load(job.write(folder, Lists.transform(answer, SqlAnswer.Shard::sourceRows)));
            if (job.settings.rangeField != null && !dice.oneIn(3)) {
                verifyAnotherWave();
            }
            JobStatus status = verify(jobFile);
            assertThat(status.shards()).hasSameSizeAs(answer);
            for (int shard = 0; shard < answer.size(); shard++) {
                ShardStatus actual = status.shards().get(shard);
                assertThat(actual.shard()).isEqualTo(shard);
                compare(
                        "run %s, shard %s (%s; %s)".formatted(run, shard, actual.reason(), status.note()),
                        actual,
                        answer.get(shard));
            }
            if (job.settings.rangeField != null) {
                seen.accept("range");
            }
            seen.accept(job.rule == null ? "rule modulo" : "rule " + job.rule.name());
            seen.accept(job.namesShards ? "named shards" : "numbered shards");
            seen.accept(job.spellsOutYear ? "spelt-out folder" : "whole archive");
            seen.accept(run == 1 ? "first run" : "later run");
        }
    }

    /** Its scans let the job skip files. */
    private void verifyAnotherWave() throws Exception {
        RandomSettings settings = job.settings;
        String range =
                settings.from != null ? "before: '" + Type.text(settings.from) : "from: '" + Type.text(settings.before);
        verify(JobFile.load(Files.writeString(
                folder.resolve("wave.yaml"),
                job.toString()
                        .replace("name: oracle", "name: wave")
                        .replaceFirst(
                                "(?m)^range: .*",
                                "range: {column: " + settings.rangeField.name() + ", " + range + "'}"))));
        seen.accept("earlier wave");
    }

    private void change(RandomFiles files) {
        switch (dice.nextInt(8)) {
            case 0, 1 -> files.repair(true);
            case 2, 3 -> files.repair(false);
            case 4 -> files.recut();
            case 5 -> {
                // Nothing changes, so the recorded answer must come back.
            }
            default -> files.damage(dice.oneOf(1, 3));
        }
    }

    /** The state is opened anew each time, as it is by each command. */
    private JobStatus verify(JobFile jobFile) throws Exception {
        try (LocalService service = LocalService.open(folder.resolve("state"), Stores.open(), dice.oneOf(1, 2, 4))) {
            List<Integer> shards = IntStream.range(0, job.shardCount).boxed().toList();
            long run = service.call(new Request.Verify(jobFile.job(), jobFile.map(), shards, false, false))
                    .run();
            Instant deadline = Instant.now().plus(RUN_LIMIT);
            while (true) {
                JobStatus status = service.call(new Request.Status(jobFile.job().name(), jobFile.job(), null, true));
                if (status.finishedRun() >= run) {
                    return status;
                }
                assertThat(Instant.now())
                        .as("the run ends: %s", status.progress())
                        .isBefore(deadline);
                Thread.sleep(5);
            }
        }
    }

    private void compare(String where, ShardStatus actual, SqlAnswer.Shard expected) {
        assertThat(actual.verdict().name()).as("%s: verdict", where).isEqualTo(expected.verdict());
        seen.accept(expected.verdict());
        if (expected.verdict().equals("REFUSED")) {
            assertThat(actual.reason()).as("%s: reason", where).contains(expected.cause());
            Set<Code> codes = EnumSet.of(Code.NULL_KEY, Code.UNMAPPED_VALUE, Code.SOURCE_ABSENT);
            if (expected.movedIntoRange()) {
                codes.add(Code.PATH_UNMATCHED);
            }
            assertThat(actual.code()).as("%s: code", where).isIn(codes);
            return;
        }
        assertThat(actual.sourceRows()).as("%s: sourceRows", where).isEqualTo(expected.sourceRows());
        assertThat(actual.archiveRows()).as("%s: archiveRows", where).isEqualTo(expected.archiveRows());
        boolean truncated = expected.offenders().size() > job.offenderCap;
        assertThat(requireNonNullElse(actual.truncated(), false))
                .as("%s: truncated", where)
                .isEqualTo(truncated);
        if (truncated) {
            seen.accept("truncated");
        }
        List<Offender> listed = requireNonNullElse(actual.offenders(), List.of());
        assertThat(listed.stream().map(this::key))
                .as("%s: keys", where)
                .doesNotHaveDuplicates()
                .hasSize(Math.min(job.offenderCap, expected.offenders().size()))
                .allMatch(expected.offenders()::containsKey);
        for (Offender offender : listed) {
            SqlAnswer.Offence offence = expected.offenders().get(key(offender));
            assertThat(offender.kind().label())
                    .as("%s: kind of %s", where, offender)
                    .isEqualTo(offence.kind());
            compareFiles(where + ": source files of " + offender, offender.sourceFiles(), offence.sourceFiles());
            compareFiles(where + ": archive files of " + offender, offender.archiveFiles(), offence.archiveFiles());
            if (offender.kind() == Offender.Kind.ALTERED) {
                assertThat(offender.columns())
                        .as("%s: columns of %s", where, offender)
                        .containsExactlyInAnyOrderElementsOf(offence.columns());
            }
            assertThat(
                            offender.archiveCopy() == null
                                    ? null
                                    : offender.archiveCopy().label())
                    .as("%s: archive's copy of %s", where, offender)
                    .isEqualTo(offence.archiveCopy());
            assertThat(Arrays.asList(offender.sourceRows(), offender.archiveRows()))
                    .as("%s: rows of %s", where, offender)
                    .isEqualTo(Arrays.asList(offence.sourceRows(), offence.archiveRows()));
            seen.accept(offence.kind());
            if (!Objects.equals(offence.sourceRows(), offence.archiveRows())) {
                seen.accept(offence.kind() + " with unequal counts");
            }
        }
        if (actual.totals() != null) {
            compareTotals(where, actual, expected);
        }
    }

    private void compareFiles(String what, List<String> actual, List<String> expected) {
        assertThat(actual.stream()
                        .map(path -> folder.relativize(folder.resolve(path)).toString()))
                .as("%s", what)
                .doesNotHaveDuplicates()
                .hasSize(Math.min(Offender.MAX_FILES, expected.size()))
                .isSubsetOf(expected);
    }

    private static void compareTotals(String where, ShardStatus actual, SqlAnswer.Shard expected) {
        Multiset<String> totals = HashMultiset.create();
        expected.offenders().values().forEach(offence -> totals.add(offence.kind()));
        for (Offender.Kind kind : Offender.Kind.values()) {
            long total = totals.count(kind.label());
            assertThat(actual.totals().getOrDefault(kind, 0L))
                    .as("%s: total of %s", where, kind)
                    .isBetween(requireNonNullElse(actual.totalsExact(), false) ? total : 0, total);
        }
    }

    /** The interface does not say how many digits a float has, so that alone is compared by value. */
    private List<String> key(Offender offender) {
        assertThat(offender.key()).hasSameSizeAs(job.key);
        return job.key.stream()
                .map(field -> {
                    String text = offender.key().get(field.name());
                    return field.type() == Type.FLOAT ? Type.text(Double.valueOf(text)) : text;
                })
                .toList();
    }
}
