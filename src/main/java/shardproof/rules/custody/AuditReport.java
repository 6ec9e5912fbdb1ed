package shardproof.rules.custody;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.reconcile.Verdict;

/**
 * What one audit has found. The ledger keeps it, so that any leader can show it and sign its record.
 *
 * @param at when the audit ended, in ISO 8601 like {@code startedAt}
 * @param archiveAt the place at which that path was read, or its names
 * @param own whether it read the kept job's own archive
 * @param wholeJob false if it was asked about chosen shards only
 * @param shards in ascending order
 * @param warnings what it could not find out, although that fails no audit
 * @param erasures those that are still open
 * @param damage by shard, the name in the evidence of the list of its damaged tenants
 * @param oldestRead since when all files have been read, if the audit has read only a share of them
 * @param onlyRetired whether all its shards were retired, so that it compared nothing. Earlier versions did not record this.
 * @param findingsBefore for an audit that has followed a move, what the ledger had against that archive when it began; absent before format 13
 */
public record AuditReport(
        String id,
        String by,
        String startedAt,
        String at,
        String archivePath,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> archiveAt,
        @Nullable LocalDate keptUntil,
        boolean own,
        boolean wholeJob,
        List<Finding> shards,
        List<String> warnings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Open> erasures,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, String> damage,
        @Nullable String oldestRead,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onlyRetired,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> findingsBefore) {

    public AuditReport {
        archiveAt = List.copyOf(Objects.requireNonNullElse(archiveAt, List.of()));
        shards = List.copyOf(shards);
        warnings = List.copyOf(warnings);
        erasures = List.copyOf(Objects.requireNonNullElse(erasures, List.of()));
        damage = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(damage, Map.<Integer, String>of()));
        findingsBefore = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(findingsBefore, Map.<String, Long>of()));
    }

    /** A new report. */
    public AuditReport(
            String id,
            String by,
            String startedAt,
            String at,
            String archivePath,
            List<String> archiveAt,
            @Nullable LocalDate keptUntil,
            boolean own,
            boolean wholeJob,
            List<Finding> shards,
            List<String> warnings,
            List<Open> erasures,
            Map<Integer, String> damage,
            @Nullable String oldestRead) {
        this(
                id,
                by,
                startedAt,
                at,
                archivePath,
                archiveAt,
                keptUntil,
                own,
                wholeJob,
                shards,
                warnings,
                erasures,
                damage,
                oldestRead,
                !shards.isEmpty() && shards.stream().allMatch(Finding::isRetired),
                Map.of());
    }

    public AuditReport withFindingsBefore(Map<String, Long> counts) {
        return new AuditReport(
                id,
                by,
                startedAt,
                at,
                archivePath,
                archiveAt,
                keptUntil,
                own,
                wholeJob,
                shards,
                warnings,
                erasures,
                damage,
                oldestRead,
                onlyRetired,
                counts);
    }

    /** An open erasure, with the rows that it has yet to take, if those are known. {@code listLost} is absent before format 13. */
    public record Open(
            String id,
            @Nullable Long rowsLeft,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean listLost) {
        /** Whether the audit has got as far as looking for its rows. */
        public boolean wasSought() {
            return rowsLeft != null || listLost;
        }
    }

    /**
     * What an audit has found of one shard.
     *
     * @param owedRows the most rows that one of the shard's open obligations has, or that of the successor digest which was found
     * @param archiveRows all of the shard's rows at the audited place
     * @param unproved the ids of its open obligations whose rows were not found
     */
    public record Finding(
            int shard,
            Verdict verdict,
            @Nullable Code code,
            @Nullable String reason,
            @Nullable String path,
            @Nullable Long owedRows,
            @Nullable Long archiveRows,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unproved) {

        public Finding {
            unproved = List.copyOf(Objects.requireNonNullElse(unproved, List.of()));
        }

        public boolean passes() {
            return verdict == Verdict.VERIFIED || isRetired();
        }

        @JsonIgnore
        public boolean isRetired() {
            return code == Code.RETIRED;
        }

        /** For a shard whose rows were not compared. */
        public static Finding refused(int shard, Refusal refusal) {
            return new Finding(
                    shard, Verdict.REFUSED, refusal.code(), refusal.reason(), refusal.path(), null, null, List.of());
        }
    }

    /** The same report, as if the audit had ended before it came to the shards that passed, and had counted no erasure's rows. */
    public AuditReport withoutPasses(String reason) {
        List<Finding> left = shards.stream()
                .map(found ->
                        found.passes() ? Finding.refused(found.shard, new Refusal(Code.TRY_AGAIN, reason)) : found)
                .toList();
        return new AuditReport(
                id,
                by,
                startedAt,
                at,
                archivePath,
                archiveAt,
                keptUntil,
                own,
                wholeJob,
                left,
                warnings,
                List.of(),
                damage,
                oldestRead);
    }

    /** Such an audit has neither passed nor failed. */
    public boolean comparedNothing() {
        return shards.isEmpty() || onlyRetired;
    }

    public boolean passed() {
        return !comparedNothing() && shards.stream().allMatch(Finding::passes);
    }

    /** Rot in a file that it has not read would go unnoticed, so it vouches for no later time than its oldest read. */
    public String vouchesSince() {
        return Objects.requireNonNullElse(oldestRead, startedAt);
    }

    /** Whether it shows that the kept job's own archive held all that it owed when the audit started. */
    public boolean countsAsLast() {
        return own && wholeJob && passed();
    }
}
