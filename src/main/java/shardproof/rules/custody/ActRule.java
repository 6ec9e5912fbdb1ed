package shardproof.rules.custody;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Json;
import shardproof.common.Refusal;
import shardproof.common.Sha256;
import shardproof.reconcile.Digest;
import shardproof.row.Column;
import shardproof.store.Place;
import shardproof.store.Stores;
import tools.jackson.databind.JsonNode;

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
     * @param whole whether every file that a certificate covers is still there
     */
    public static @Nullable String forgetRefusal(List<Obligation> open, Predicate<Obligation> whole) {
        return open.stream()
                .sorted(Comparator.comparing(Obligation::kind).reversed())
                .filter(owed -> owed.kind() != Obligation.Kind.CERTIFICATE || !whole.test(owed))
                .findFirst()
                .map(owed -> owed.isBlank()
                        ? "shard " + owed.shard()
                                + " may have been released, for all that this ledger knows. Restore its bundle, or `withdraw` the shard first if nothing of it was deleted"
                        : "the job is needed to audit " + ObligationText.describe(owed)
                                + switch (owed.kind()) {
                                    case RELEASE -> ". If its rows are no longer needed, `retire` it first";
                                    case CHECK -> ". If nothing was deleted on it, `withdraw` it first";
                                    case CERTIFICATE ->
                                        ", since not all certified source files are still there. If no row has gone with them, `withdraw` its certificates first";
                                })
                .orElse(null);
    }

    /**
     * Whether a listing of a source's path at these places shows the very files of a certificate. A replica may still have
     * files that are gone from their own store. Where a place is unknown, only a local file's version tells it from a copy.
     */
    public static boolean showsCertifiedFiles(List<Place> places, String path, String certificate) {
        try {
            JsonNode then = Certificate.parse(certificate).terms().path("sourceAt");
            return (places.isEmpty() || then.isMissingNode())
                    ? !Stores.isRemote(path)
                    : then.equals(Json.MAPPER.valueToTree(places));
        } catch (BadEvidenceException e) {
            return false;
        }
    }

    /**
     * The SHA-256 of each certificate's statement for which a waiver holds. A withdrawal ends it, since the files that it
     * uncovers may become the home of rows that the waiver never meant.
     *
     * @param acts oldest first
     */
    static ImmutableSet<String> waived(List<Act> acts, Function<String, @Nullable Obligation> byId) {
        Set<String> waived = new HashSet<>();
        for (Act act : acts) {
            waived.addAll(act.verdicts());
            if (act.type() == Act.Type.WITHDRAW && !waived.isEmpty()) {
                act.obligations().stream()
                        .flatMap(id -> Optional.ofNullable(byId.apply(id)).map(Obligation::certificate).stream())
                        .forEach(certificate -> waived.remove(Sha256.hex(certificate)));
            }
        }
        return ImmutableSet.copyOf(waived);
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
                rows);
        return new Act(
                decree.id(),
                decree.type(),
                decree.job(),
                decree.by(),
                decree.at(),
                decree.reason(),
                ids,
                certificates.stream().map(Sha256::hex).toList(),
                record.statement());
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
