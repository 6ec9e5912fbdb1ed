package shardproof.rules.custody;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import shardproof.common.Code;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.rules.PlaceRule;
import shardproof.rules.custody.AuditReport.Finding;
import shardproof.store.Place;

/**
 * Which failures of audits still stand. A shard's failure at the job's own archive stands until a later audit there passes
 * the shard, or covers the whole job and has nothing to say of it. An audit of other shards, or of a copy, ends none.
 */
public record FailedAudits(Job job, PlaceRule places) {
    /** A finding, and the audit that made it. */
    public record Failure(AuditReport report, Finding finding) {}

    /** By shard. The reports are oldest first. */
    public SortedMap<Integer, Failure> standing(List<AuditReport> reports) {
        SortedMap<Integer, Failure> standing = new TreeMap<>();
        for (AuditReport report : reports.stream().filter(this::readOwnArchive).toList()) {
            standing.keySet().removeIf(endedBy(report));
            for (Finding finding : report.shards()) {
                if (!finding.passes() && !endedEarly(finding)) {
                    // An archive that cannot be read now must not hide a loss that was seen in it.
                    standing.merge(
                            finding.shard(),
                            new Failure(report, finding),
                            (earlier, later) ->
                                    earlier.finding.owedRows() != null && finding.owedRows() == null ? earlier : later);
                }
            }
        }
        return standing;
    }

    /** The first of the audits in a row, up to the failure's own, that have found just the same of its shard. */
    public AuditReport firstAlike(List<AuditReport> reports, Failure failure) {
        AuditReport first = failure.report();
        for (AuditReport report : reports.subList(0, reports.indexOf(first)).reversed()) {
            if (readOwnArchive(report) && report.shards().contains(failure.finding())) {
                first = report;
            } else if (readOwnArchive(report)
                    && report.shards().stream()
                            .anyMatch(
                                    other -> other.shard() == failure.finding().shard())) {
                break;
            }
        }
        return first;
    }

    /** The {@code latest} reports, after those older ones that have a standing failure. */
    public List<AuditReport> worthKeeping(List<AuditReport> reports, int latest) {
        SortedMap<Integer, Failure> standing = standing(reports);
        Set<String> needed =
                standing.values().stream().map(each -> each.report.id()).collect(Collectors.toSet());
        List<AuditReport> kept = new ArrayList<>();
        // A report that ends a failure of a kept one has to stay too, or that failure would stand again.
        Set<Integer> failed = new HashSet<>();
        for (int index = 0; index < reports.size(); index++) {
            AuditReport report = reports.get(index);
            boolean ends = readOwnArchive(report) && failed.removeIf(endedBy(report));
            if (ends || needed.contains(report.id()) || index >= reports.size() - latest) {
                kept.add(report);
                failed.addAll(standing(List.of(report)).keySet());
            }
        }
        return List.copyOf(kept);
    }

    /** An audit under an edited job file runs as a copy's does, although it reads the same files. */
    public boolean readOwnArchive(AuditReport report) {
        String folder = Locations.topFolder(job.archivePath());
        return report.own()
                || (report.archivePath().equals(job.archivePath())
                        && report.archiveAt().stream()
                                .anyMatch(name -> places.isAtArchive(Map.of(folder, new Place(name)))));
    }

    /** Accepts the shards whose earlier failures the report ends. */
    private static Predicate<Integer> endedBy(AuditReport report) {
        Map<Integer, Finding> findings = Maps.uniqueIndex(report.shards(), Finding::shard);
        boolean complete = report.wholeJob() && report.shards().stream().noneMatch(FailedAudits::endedEarly);
        return shard -> findings.containsKey(shard) ? findings.get(shard).passes() : complete;
    }

    private static boolean endedEarly(Finding finding) {
        return finding.code() == Code.TRY_AGAIN;
    }
}
