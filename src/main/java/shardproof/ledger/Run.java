package shardproof.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request to bring shards to their verdicts.
 *
 * @param audit set if the run is an audit, which leaves a report
 * @param clientPlaces the place at which the caller sees each top folder
 */
public record Run(
        List<Integer> shards,
        boolean afresh,
        boolean release,
        Command.Stamp stamp,
        @Nullable Audit audit,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> clientPlaces) {

    public Run {
        clientPlaces = ImmutableSortedMap.copyOf(Objects.requireNonNullElse(clientPlaces, Map.<String, String>of()));
    }

    public Run(List<Integer> shards, boolean afresh, boolean release, Command.Stamp stamp) {
        this(shards, afresh, release, stamp, null, Map.of());
    }

    /**
     * Names an audit's report.
     *
     * @param wholeJob false if it was asked about chosen shards only
     * @param first the id of the first audit of the same command, if that audits several jobs
     * @param reread the share of the known bytes that it reads again; null for all
     */
    public record Audit(
            String id,
            boolean wholeJob,
            @Nullable String first,
            @Nullable Double reread) {
        public Audit(String id, boolean wholeJob) {
            this(id, wholeJob, null, null);
        }

        /** The same for all audits of one command. */
        public String command() {
            return first == null ? id : first;
        }
    }

    /** Whether no earlier read of the archive counts for it. */
    boolean outdatesScans() {
        return afresh && (audit == null || audit.reread == null);
    }

    public Run withAudit(Audit asked) {
        return new Run(shards, afresh, release, stamp, asked, clientPlaces);
    }

    public Run withClientPlaces(Map<String, String> places) {
        return new Run(shards, afresh, release, stamp, audit, places);
    }

    Run withoutRelease() {
        return new Run(shards, afresh, false, stamp, audit, clientPlaces);
    }
}
