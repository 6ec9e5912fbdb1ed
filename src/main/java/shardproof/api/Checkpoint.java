package shardproof.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a ledger has come. A client keeps the latest that it has seen, and shows it to the ledger later, so that a
 * rollback is noticed even if all of the service's own files went back together.
 *
 * @param entries how many entries have taken effect since format 12
 * @param recoveries how many of them have voided every verdict because others may have been lost
 * @param position how far the jobs' histories have come; null in the first checkpoints of format 12
 * @param heads one for each job that has had an obligation or an act
 * @param revoked the names of the revoked credentials
 * @param mac authenticates the rest. Only the deployment can make or test it.
 */
public record Checkpoint(
        String deployment,
        long entries,
        long recoveries,
        @Nullable Position position,
        List<Head> heads,
        List<String> revoked,
        String mac) {
    public Checkpoint {
        Objects.requireNonNull(deployment);
        heads = List.copyOf(heads);
        revoked = List.copyOf(revoked);
        Objects.requireNonNull(mac);
    }

    /**
     * What it can ask of a ledger at another place, whose checkpoint is {@code current}. Another deployment answers only
     * for the jobs that both keep, since a job may have been handed over. Heads that are equal are left out.
     */
    public Checkpoint beyond(Checkpoint current) {
        boolean same = deployment.equals(current.deployment);
        Set<String> kept = current.heads.stream()
                .filter(head -> !head.forgotten)
                .map(Head::job)
                .collect(Collectors.toSet());
        return new Checkpoint(
                deployment,
                0,
                0,
                Position.START,
                heads.stream()
                        .filter(head -> same || (!head.forgotten && kept.contains(head.job)))
                        .filter(head -> !current.heads.contains(head))
                        .toList(),
                revoked.stream()
                        .filter(name -> same && !current.revoked.contains(name))
                        .toList(),
                "");
    }

    /** So many {@code links} of the chain of all events, and the {@code last} of them. */
    public record Position(long links, String last) {
        public static final Position START = new Position(0, "");
    }

    /**
     * The newest links of a job's hash chain.
     *
     * @param root its first link, by which another deployment recognises the job after a restore
     * @param forgotten whether the ledger keeps the job no more
     * @param laterRoots the first links of the other histories that restores have joined to it
     */
    public record Head(
            String job,
            String root,
            List<String> links,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean forgotten,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> laterRoots) {
        public Head {
            laterRoots = List.copyOf(Objects.requireNonNullElse(laterRoots, List.of()));
            Objects.requireNonNull(job);
            Objects.requireNonNull(root);
            links = List.copyOf(links);
        }
    }

    /** How a checkpoint relates to the ledger that it is shown to. */
    public enum Standing {
        /** The ledger's current checkpoint takes its place. */
        SUPERSEDED,
        /** The ledger lacks obligations, acts, moves or revocations that it stands for, or has yet to record the rollback that it shows. */
        AHEAD,
        /** It is another deployment's, and has jobs that have not been restored here. The comparison names those that it had not forgotten. */
        FOREIGN,
        /** It names this deployment, which did not issue it. */
        FORGED
    }

    /** A checkpoint's standing, and what the ledger lacks of it. */
    public record Comparison(Standing standing, List<String> jobs, List<String> revoked) {
        /** It may show a rollback that no operator has had recorded yet. */
        public static final Comparison UNRECORDED = new Comparison(Standing.AHEAD, List.of(), List.of());

        public static Comparison lacking(String job) {
            return new Comparison(Standing.AHEAD, List.of(job), List.of());
        }
    }

    /**
     * The reply to {@link Request.Checkpoints}.
     *
     * @param seen one for each checkpoint of the request, in its order, and with those from elsewhere last
     * @param rolledBack whether they have shown a rollback that the ledger had not recorded
     */
    public record Compared(Checkpoint current, List<Comparison> seen, boolean rolledBack) {
        /** For a reader, whose checkpoints void no verdict: each that is of this ledger gets {@link Comparison#UNRECORDED}. */
        public Compared unrecorded() {
            return new Compared(
                    current,
                    seen.stream()
                            .map(each -> each.standing == Standing.SUPERSEDED || each.standing == Standing.AHEAD
                                    ? Comparison.UNRECORDED
                                    : each)
                            .toList(),
                    false);
        }
    }
}
