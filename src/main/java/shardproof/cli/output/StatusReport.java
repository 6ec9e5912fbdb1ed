package shardproof.cli.output;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Advice;
import shardproof.api.JobStatus;
import shardproof.api.ShardStatus;
import shardproof.job.Job;
import shardproof.job.ShardSet;
import shardproof.reconcile.DamagedTenant;
import shardproof.reconcile.Offender;
import shardproof.reconcile.Verdict;

/** A job's verdicts as {@code verify}, {@code status} and {@code audit} show them to a person. */
public record StatusReport(Job job, JobStatus status) {
    public static final int OFFENDERS_SHOWN_PER_SHARD = 3;
    private static final int FAULTS_SHOWN = 50;

    public void print(PrintWriter out) {
        printTable(out);
        printKeys(out);
        remarks().forEach(line -> out.println(Text.visible(line)));
    }

    public static boolean released(ShardStatus shard) {
        return Boolean.TRUE.equals(shard.released());
    }

    /** Such as {@code 2 missing, 1 extra}; empty if there are no totals. */
    public static String totals(ShardStatus shard) {
        if (shard.totals() == null) {
            return "";
        }
        String kinds = new TreeMap<>(shard.totals())
                .entrySet().stream()
                        .filter(total -> total.getValue() > 0)
                        .map(total -> Text.count(total.getValue()) + " "
                                + total.getKey().label())
                        .collect(joining(", "));
        return kinds.isEmpty() || Boolean.TRUE.equals(shard.totalsExact()) ? kinds : "at least " + kinds;
    }

    /** Such as {@code differing columns: title (40), body (2)}; empty if none are known. */
    public static String totalsByColumn(ShardStatus shard) {
        boolean partial = shard.listedByColumn() != null;
        Map<String, Long> counts = partial ? shard.listedByColumn() : shard.totalsByColumn();
        return counts == null || counts.isEmpty()
                ? ""
                : counts.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .map(total -> total.getKey() + " (" + Text.count(total.getValue()) + ")")
                        .collect(joining(
                                ", ",
                                partial ? "differing columns among the listed keys only: " : "differing columns: ",
                                ""));
    }

    /** What is known of a key besides its kind; empty if nothing is. */
    public static String detail(Offender offender) {
        String finding = offender.columns() == null || offender.columns().isEmpty()
                ? Advice.onKey(offender)
                : "in " + String.join(", ", offender.columns());
        if (offender.sourceRows() == null || offender.archiveRows() == null) {
            return finding;
        }
        return Text.count(offender.sourceRows()) + " in the source, " + Text.count(offender.archiveRows())
                + " in the archive" + (finding.isEmpty() ? "" : "; " + finding);
    }

    public static List<Offender> offenders(ShardStatus shard) {
        return shard.verdict() == Verdict.MISMATCH && shard.offenders() != null ? shard.offenders() : List.of();
    }

    private void printTable(PrintWriter out) {
        var table = new Table("<<>><", "SHARD", "VERDICT", "SOURCE ROWS", "ARCHIVE ROWS", "");
        List<ShardStatus> shards = status.shards();
        for (int start = 0, end = 1; start < shards.size(); start = end++) {
            while (end < shards.size() && shareALine(shards.get(end - 1), shards.get(end))) {
                end++;
            }
            List<ShardStatus> alike = shards.subList(start, end);
            ShardStatus first = alike.getFirst();
            table.add(
                    first.shard() + (alike.size() > 1 ? "-" + alike.getLast().shard() : ""),
                    first.verdict().name(),
                    sum(alike, ShardStatus::sourceRows),
                    sum(alike, ShardStatus::archiveRows),
                    detail(first));
        }
        table.print(out);
    }

    /** Neighbouring shards that read the same share a line, so that the few that differ stand out. */
    private static boolean shareALine(ShardStatus previous, ShardStatus next) {
        return next.shard() == previous.shard() + 1
                && next.verdict() == previous.verdict()
                && next.verdict() != Verdict.MISMATCH
                && erased(next).isEmpty()
                && detail(next).equals(detail(previous));
    }

    private static String sum(List<ShardStatus> shards, Function<ShardStatus, @Nullable Long> rows) {
        List<Long> known = shards.stream().map(rows).filter(Objects::nonNull).toList();
        return known.size() < shards.size()
                ? "-"
                : Text.count(known.stream().mapToLong(Long::longValue).sum());
    }

    private static String detail(ShardStatus shard) {
        List<String> parts = new ArrayList<>();
        parts.add(shard.alarms() == null ? "" : "STOP DELETING (see the alarms)");
        parts.add(releaseState(shard));
        parts.add(
                Objects.requireNonNullElse(shard.sourceRowsOutside(), 0L) > 0
                        ? "its source also has rows outside the range"
                        : "");
        parts.add(erased(shard));
        parts.add(shard.topUp() == null ? "" : "a top-up");
        parts.add(shard.voided() == null ? totals(shard) : "was " + shard.voided());
        parts.add(shard.voided() == null ? totalsByColumn(shard) : "");
        parts.add(
                shard.lacksReleasedRows() && shard.verdict() != Verdict.MISMATCH
                        ? shard.owesRemainder()
                                ? "the archive does not hold exactly the owed rows, and some may be LOST"
                                : "released rows were not found in the archive, and may be LOST"
                        : "");
        parts.add(Objects.requireNonNullElse(shard.reason(), ""));
        return parts.stream().filter(part -> !part.isEmpty()).collect(joining("; "));
    }

    private static String erased(ShardStatus shard) {
        return Streams.findLast(shard.obligations().stream()
                        .filter(owed -> Set.of("proved", "unproved").contains(owed.state())))
                .map(ShardStatus.Owed::rowsAfterErasures)
                .map(rows -> "rows owed after erasures: " + Text.count(rows))
                .orElse("");
    }

    private static String releaseState(ShardStatus shard) {
        if (released(shard)) {
            return "released";
        }
        return shard.releases() == null ? "" : "released before, but its source has files that no release covers";
    }

    private List<String> remarks() {
        List<String> lines = new ArrayList<>();
        List<String> alarms = status.shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.alarms())
                        .flatMap(List::stream)
                        .map(alarm -> "shard " + shard.shard() + ": " + alarm.code() + ": " + alarm.reason()))
                .toList();
        section(lines, "Alarms:", alarms.stream().limit(FAULTS_SHOWN).toList(), alarms.size());
        List<String> advice = Stream.ofNullable(status.advice())
                .flatMap(List::stream)
                .filter(each -> each.level() != Advice.Level.NOTE && each.offenders() == null)
                .map(each -> "%s: %s %s. %s"
                        .formatted(
                                each.finding(),
                                each.shards().size() == 1 ? "shard" : "shards",
                                ShardSet.format(each.shards()),
                                each.action()))
                .toList();
        section(lines, "Advice:", advice, advice.size());
        section(
                lines,
                "Files that were refused:",
                status.faults().stream().limit(FAULTS_SHOWN).toList(),
                status.faults().size());
        section(lines, "Source files that belong to no shard:", status.strays(), status.strayCount());
        List<String> damaged = status.shards().stream()
                .flatMap(shard ->
                        Stream.ofNullable(shard.damaged()).flatMap(List::stream).map(tenant -> describe(shard, tenant)))
                .toList();
        section(
                lines,
                "Tenants whose rows are not those that are owed:",
                damaged.stream().limit(FAULTS_SHOWN).toList(),
                damaged.size());
        List<String> erasures = Stream.ofNullable(status.erasures())
                .flatMap(List::stream)
                .map(StatusReport::describe)
                .toList();
        section(lines, "Open erasures:", erasures, erasures.size());
        // An audit's own result has another name than the job, and its table says all this.
        JobStatus.Audit audit = status.job().equals(job.name()) ? status.lastAudit() : null;
        if (audit != null) {
            lastAudit(lines, audit);
        }
        lines.add("");
        if (status.note() != null) {
            lines.add("The last run ended early: " + status.note());
        }
        JobStatus.Progress progress = status.progress();
        if (progress != null) {
            lines.add("A run is under way, " + ProgressDisplay.describe(progress)
                    + (progress.stalled() == null ? "" : "; stalled: " + progress.stalled()));
        }
        lines.addAll(Objects.requireNonNullElse(status.warnings(), List.of()));
        lines.add(status.job() + ": " + tally() + ".");
        count(
                lines,
                "Source rows outside the range, which no verdict here covers",
                total(ShardStatus::sourceRowsOutside));
        count(
                lines,
                "Of those, rows with NULL in the range's column, which no range can cover",
                total(ShardStatus::sourceRowsNull));
        count(
                lines,
                "Archive rows that were ignored, since the map lacks their " + job.shardColumn(),
                Objects.requireNonNullElse(status.unmappedRows(), 0L));
        List<Long> filesLeft = status.shards().stream()
                .map(ShardStatus::releasedFilesLeft)
                .filter(Objects::nonNull)
                .toList();
        if (!filesLeft.isEmpty()) {
            lines.add("Released source files that remained at the last listing: "
                    + (filesLeft.size()
                                    < status.shards().stream()
                                            .filter(StatusReport::released)
                                            .count()
                            ? "at least "
                            : "")
                    + Text.count(filesLeft.stream().mapToLong(Long::longValue).sum())
                    + (job.range() == null ? "." : ". Files with rows outside the range are not counted."));
        }
        lines.add(
                status.comparedAt() == null
                        ? "The stores have not been compared with any verdict yet."
                        : "The stores were last compared with these verdicts at " + status.comparedAt() + ".");
        if (status.doubt() != null) {
            lines.add("NO CERTIFICATE PASSES until verify has read the archive again: " + status.doubt());
        }
        return lines;
    }

    private void lastAudit(List<String> lines, JobStatus.Audit audit) {
        String summary = "The last audit %s at %s. It covered %s of %s shards, in %s"
                .formatted(
                        audit.passed() ? "passed" : "did not pass",
                        audit.at(),
                        Text.count(audit.shardCount()),
                        Text.count(job.shardCount()),
                        audit.archivePath());
        if (audit.failureCount() == 0) {
            lines.addAll(List.of("", summary));
        }
        section(
                lines,
                summary,
                audit.failures().stream()
                        .map(each -> "shard " + each.shard() + " was " + each.verdict() + ": " + each.reason())
                        .toList(),
                audit.failureCount());
    }

    private String describe(ShardStatus shard, DamagedTenant tenant) {
        return "%s %s, in shard %d: %s owed, %s found%s"
                .formatted(
                        job.shardColumn(),
                        tenant.value(),
                        shard.shard(),
                        Text.count(tenant.expectedRows()),
                        Text.count(tenant.foundRows()),
                        tenant.expectedRows() == tenant.foundRows() ? ", with other values" : "");
    }

    private static String describe(JobStatus.OpenErasure erasure) {
        String reason = erasure.reason() == null ? "" : " (" + erasure.reason() + ")";
        if (erasure.auditedAt() == null) {
            return erasure.id() + ": audit counts the rows left to erase" + reason;
        }
        return erasure.id()
                + (erasure.rowsLeft() == null
                        ? ": its list is not in this work store, so restore a bundle, or finish it and retire it"
                        : ": rows left to erase: " + Text.count(erasure.rowsLeft())
                                + (erasure.rowsLeft() == 0
                                        ? "; it closes once each of its jobs passes an audit with none left"
                                        : ""))
                + reason;
    }

    private void printKeys(PrintWriter out) {
        List<ShardStatus> listing = status.shards().stream()
                .filter(shard -> !offenders(shard).isEmpty())
                .toList();
        if (listing.isEmpty()) {
            return;
        }
        var table = new Table("<".repeat(3 + job.key().size()), cells("SHARD", "KIND", job.key().stream(), ""));
        for (ShardStatus shard : listing) {
            offenders(shard).stream()
                    .limit(OFFENDERS_SHOWN_PER_SHARD)
                    .forEach(offender -> table.add(cells(
                            String.valueOf(shard.shard()),
                            offender.kind().label(),
                            job.key().stream().map(offender.key()::get),
                            detail(offender))));
        }
        out.println();
        out.println(
                listing.stream()
                                .anyMatch(shard -> Boolean.TRUE.equals(shard.truncated())
                                        || offenders(shard).size() > OFFENDERS_SHOWN_PER_SHARD)
                        ? "Offending keys (`offenders` lists the rest):"
                        : "Offending keys:");
        table.print(out);
    }

    private static String[] cells(String shard, String kind, Stream<String> key, String detail) {
        return Streams.concat(Stream.of(shard, kind), key, Stream.of(detail)).toArray(String[]::new);
    }

    private long total(Function<ShardStatus, @Nullable Long> rows) {
        return status.shards().stream()
                .map(rows)
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .sum();
    }

    private static void count(List<String> lines, String what, long count) {
        if (count > 0) {
            lines.add(what + ": " + Text.count(count) + ".");
        }
    }

    private static void section(List<String> lines, String heading, List<String> items, long total) {
        if (total > 0) {
            lines.add("");
            lines.add(heading);
            items.forEach(item -> lines.add("  " + item));
            if (total > items.size()) {
                lines.add("  and " + Text.count(total - items.size()) + " more");
            }
        }
    }

    private String tally() {
        long released = status.shards().stream().filter(StatusReport::released).count();
        return status.shards().stream()
                        .collect(groupingBy(ShardStatus::verdict, TreeMap::new, counting()))
                        .entrySet()
                        .stream()
                        .map(entry -> entry.getValue() + " " + entry.getKey())
                        .collect(joining(", "))
                + (released > 0 ? "; " + released + " released" : "");
    }
}
