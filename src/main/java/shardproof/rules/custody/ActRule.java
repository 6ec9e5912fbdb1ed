package shardproof.rules.custody;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.store.Place;
import shardproof.store.Stores;

/** Which obligations an operator's act may end. */
public final class ActRule {
    private ActRule() {}

    /** The obligations that end, which are none if the act is refused. */
    public record Ending(List<Obligation> ended, @Nullable Refusal refusal) {}

    /**
     * A withdrawal passes over releases, since their files have been printed for deletion.
     *
     * @param chosen all that the operator has named, open or not
     */
    public static Ending end(Act.Type type, List<Obligation> chosen) {
        List<Obligation> open = chosen.stream().filter(Obligation::isOpen).toList();
        List<Obligation> ended = open.stream()
                .filter(owed -> type == Act.Type.RETIRE || owed.kind() != Obligation.Kind.RELEASE)
                .toList();
        if (!ended.isEmpty()) {
            return new Ending(ended, null);
        }
        return new Ending(
                List.of(),
                open.isEmpty()
                        ? new Refusal(
                                Code.NOTHING_OWED,
                                "no open obligation is left among those named; `status --json` lists each shard's")
                        : new Refusal(
                                Code.OBLIGATION_RELEASED,
                                ObligationText.describe(open.getFirst())
                                        + " cannot be withdrawn, since its source may be gone. If its rows are no longer needed, use `retire`"));
    }

    /**
     * Why a job may not be forgotten; null if it may, and then its open obligations are withdrawn.
     *
     * @param open the job's open obligations
     * @param doubts by id, why a certificate's source is not known to be all there
     */
    public static @Nullable String forgetRefusal(List<Obligation> open, Map<String, String> doubts) {
        return open.stream()
                .sorted(Comparator.comparing(Obligation::kind).reversed())
                .filter(owed -> owed.kind() != Obligation.Kind.CERTIFICATE || doubts.containsKey(owed.id()))
                .findFirst()
                .map(owed -> owed.isBlank()
                        ? blanksRefusal(open)
                        : "the job is needed to audit " + ObligationText.describe(owed)
                                + switch (owed.kind()) {
                                    case RELEASE -> ". If its rows are no longer needed, `retire` it first";
                                    case CHECK -> ". If nothing was deleted on it, `withdraw` it first";
                                    case CERTIFICATE ->
                                        ", since " + doubts.get(owed.id())
                                                + ". If no row was deleted on them, `withdraw` its certificates first";
                                })
                .orElse(null);
    }

    /** It names every such shard, so that one command ends them all. */
    private static String blanksRefusal(List<Obligation> open) {
        List<Integer> shards =
                open.stream().filter(Obligation::isBlank).map(Obligation::shard).toList();
        return "this ledger may have lost a release of the job. Restore its bundle or verify it, or if nothing was deleted, run `"
                + ActAdvice.withdrawShards(shards) + "` first";
    }

    /**
     * The places at which a listing of a source's path shows the very files of a certificate. A replica may still have files
     * that are gone from their own store. If the certificate names no place, any will do for a local file, whose version tells
     * it from a copy, and none for a remote one.
     */
    public static Optional<List<Place>> certifiedPlaces(String path, String certificate) {
        try {
            List<Place> places = Certificate.parse(certificate)
                    .terms()
                    .path("sourceAt")
                    .valueStream()
                    .map(name -> new Place(name.asString()))
                    .toList();
            return Optional.of(places).filter(_ -> !places.isEmpty() || !Stores.isRemote(path));
        } catch (BadEvidenceException e) {
            return Optional.empty();
        }
    }

    /** Who decides what, when and why. */
    public record Decree(String id, Act.Type type, String job, String by, String at, String reason) {}

    /** The act that ends these obligations. */
    public static Act ending(Decree decree, List<Obligation> ended) {
        List<String> columns = ended.stream()
                .flatMap(owed -> Column.names(owed.terms().columns()).stream())
                .toList();
        return act(decree, ended, columns, List.of());
    }

    /** Any act. {@code certificates} are the statements of the verdicts for which a waiver holds. */
    public static Act act(Decree decree, Collection<Obligation> owed, List<String> columns, List<String> certificates) {
        return act(decree, owed.stream().map(Obligation::id).toList(), columns, rows(owed), certificates);
    }

    /** The same for an act that counts its own rows. */
    public static Act act(Decree decree, List<String> ids, List<String> columns, long rows, List<String> certificates) {
        var record = new ActRecord(
                decree.id(),
                decree.job(),
                decree.by(),
                decree.at(),
                decree.type().name().toLowerCase(Locale.ROOT),
                decree.reason(),
                ids,
                columns.stream().distinct().toList(),
                rows,
                null,
                null,
                List.of(),
                List.of(),
                List.of(),
                Map.of());
        return new Act(
                decree.id(),
                decree.type(),
                decree.job(),
                decree.by(),
                decree.at(),
                decree.reason(),
                ids,
                certificates.stream().map(Sha256::hex).toList(),
                record.statement(),
                null);
    }

    /** How many rows these obligations owe. A certificate and its release owe the same ones. */
    private static long rows(Collection<Obligation> owed) {
        return owed.stream()
                .flatMap(each -> Stream.ofNullable(each.digest()))
                .distinct()
                .mapToLong(Digest::count)
                .sum();
    }
}
