package shardproof.rules.custody;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.certificate.ActRecord;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.rules.Terms;
import shardproof.rules.custody.Doubt.Sign;

/**
 * An erasure or a restore by which 0.7.0 may have freed rows that nobody had named. The selectors are gone, so only the operator can say
 * which rows were meant, by putting back any others and accepting the shard.
 *
 * @param obligations the open ones that no acceptance of their whole shard has named since
 */
public record DoubtfulAct(Doubt doubt, List<Obligation> obligations) {
    /**
     * Those that the obligations keep, and those that the acts' records show. A record of 0.7.0 lacks {@code jobs}.
     *
     * @param acts those of {@code custody}, oldest first
     * @param custodies those of all jobs
     */
    public static List<DoubtfulAct> among(List<ActRecord> acts, Custody custody, List<Custody> custodies) {
        List<ActRecord> erasures =
                acts.stream().filter(act -> act.act().equals("erase")).toList();
        Set<String> accepted =
                erasures.stream().flatMap(act -> settledBy(act).stream()).collect(Collectors.toSet());
        List<Obligation> open = custody.open().stream()
                .filter(owed -> !accepted.contains(owed.id()))
                .toList();
        SetMultimap<Doubt, Obligation> found = LinkedHashMultimap.create();
        List<ActRecord> former =
                erasures.stream().filter(act -> act.jobs().isEmpty()).toList();
        if (!former.isEmpty()) {
            found.putAll(shownBy(former, open, custody, custodies));
        }
        open.forEach(owed -> Amendments.of(owed).standingDoubts().forEach(doubt -> found.put(doubt, owed)));
        return found.keySet().stream()
                .map(doubt -> new DoubtfulAct(doubt, List.copyOf(found.get(doubt))))
                .toList();
    }

    /** The ids of the obligations whose doubts an erasure ends, which only an acceptance of whole shards does. */
    public static List<String> settledBy(ActRecord erasure) {
        return !erasure.jobs().isEmpty() && erasure.columns().isEmpty() ? erasure.obligations() : List.of();
    }

    /** Whether it doubts only that later verdicts held the owed rows. Finding those rows without them answers it. */
    public boolean isOfVerdicts() {
        return doubt.sign() == Sign.REUSED || doubt.sign() == Sign.POSSIBLY_REUSED;
    }

    /** The same doubt of only some of its obligations. */
    public DoubtfulAct of(Predicate<Obligation> chosen) {
        return new DoubtfulAct(doubt, obligations.stream().filter(chosen).toList());
    }

    public boolean concerns(int shard) {
        return obligations.stream().anyMatch(owed -> owed.shard() == shard);
    }

    /** Says what is in doubt, without advice. */
    public String finding() {
        return "version 0.7.0 may have freed too many rows"
                + (doubt.act() == null ? "" : " by the erasure " + doubt.act()) + ", since " + doubt.sign().why;
    }

    public Refusal refusal() {
        return new Refusal(
                Code.UNACCOUNTED,
                finding() + ". Put back any row that was not meant to go, and then run "
                        + ActAdvice.accept(
                                obligations.stream().map(Obligation::shard).toList()));
    }

    private static SetMultimap<Doubt, Obligation> shownBy(
            List<ActRecord> former, List<Obligation> open, Custody custody, List<Custody> custodies) {
        List<ActRecord> withdrawn =
                former.stream().filter(act -> custody.hasWithdrawn(act.id())).toList();
        Set<String> reduced = custody.forebears(heir -> heir.remainder() != null);
        var signs = new Signs(custody, custodies, withdrawn);
        SetMultimap<Doubt, Obligation> found = LinkedHashMultimap.create();
        for (ActRecord act : Iterables.filter(former, each -> !withdrawn.contains(each))) {
            Set<String> named = Set.copyOf(act.obligations());
            // An act does not name the obligations of a job that it has reached only later.
            boolean later = named.stream().allMatch(id -> custody.find(id) == null);
            for (Obligation owed : Iterables.filter(open, each -> reduced.contains(each.id()))) {
                Sign sign = named.contains(owed.id())
                        ? signs.of(act, owed)
                        : later && signs.isReadOtherwise(act, owed) ? Sign.OTHER_READING : null;
                if (sign != null) {
                    found.put(new Doubt(sign, act.id()), owed);
                }
            }
        }
        return found;
    }

    /** Looks for the traces that each of those mistakes has left. */
    private static final class Signs {
        private final Custody custody;
        private final List<Custody> custodies;
        private final List<ActRecord> withdrawn;
        private final SetMultimap<String, Terms> termsByJob = LinkedHashMultimap.create();

        Signs(Custody custody, List<Custody> custodies, List<ActRecord> withdrawn) {
            this.custody = custody;
            this.custodies = custodies;
            this.withdrawn = withdrawn;
            custodies.forEach(each -> each.obligations().forEach(owed -> termsByJob.put(owed.job(), owed.terms())));
        }

        @Nullable
        Sign of(ActRecord act, Obligation owed) {
            List<Provable> lineage = custody.lineage(owed);
            if (act.exact() != null) {
                return tookVacatedFolder(lineage.getLast(), owed) ? Sign.VACATED : null;
            }
            if (custody.erasure(act.id()) == null
                    && lineage.stream().anyMatch(each -> RemainderRule.restsOn(each, act.id()))) {
                return Sign.UNCOUNTED;
            }
            if (withdrawn.stream()
                    .anyMatch(other -> request(other).equals(request(act)) && wasOpenBeside(act, other))) {
                return Sign.TWIN;
            }
            if (isReadOtherwise(act, owed) || lineage.stream().anyMatch(record -> hasSecondRemainder(act, record))) {
                return Sign.OTHER_READING;
            }
            if (withdrawn.stream()
                    .anyMatch(other -> other.columns().equals(act.columns())
                            && other.reason().equals(act.reason())
                            && other.rows() <= act.rows()
                            && other.rows() > 0
                            && act.obligations().containsAll(other.obligations())
                            && Instant.parse(other.at()).isAfter(Instant.parse(act.at())))) {
                return Sign.POSSIBLE_TWIN;
            }
            if (act.job().equals(owed.job())) {
                return null;
            }
            Set<Terms> announcer = termsByJob.get(act.job());
            Home own = Home.of(owed.terms(), null);
            if (announcer.isEmpty()) {
                boolean plain = own.holds(new Home(Locations.literal(own.folder()), SideSettings.NONE, null, null))
                        && Collections.disjoint(
                                act.columns(), own.settings().units().keySet());
                return plain ? null : Sign.UNKNOWN_READING;
            }
            List<Home> beside = announcer.stream()
                    .map(terms -> Home.of(terms, null))
                    .filter(own::hasFolderOf)
                    .toList();
            return beside.isEmpty() || beside.stream().anyMatch(home -> home.covers(own)) ? null : Sign.OTHER_FOLDERS;
        }

        /** Whether the announcing job gives the stored values of a selected column other meanings than the obligation does. */
        boolean isReadOtherwise(ActRecord act, Obligation owed) {
            SideSettings own = owed.terms().archiveSettings();
            return !act.job().equals(owed.job())
                    && termsByJob.get(act.job()).stream().anyMatch(terms -> {
                        SideSettings theirs = terms.archiveSettings();
                        return terms.columns().stream()
                                .filter(selected -> act.columns().contains(selected.name()))
                                .anyMatch(selected -> owed.terms().columns().stream()
                                        .filter(column -> !Collections.disjoint(
                                                theirs.namesInFiles(selected.name()), own.namesInFiles(column.name())))
                                        .anyMatch(column -> differ(
                                                        theirs.units().get(selected.name()),
                                                        own.units().get(column.name()))
                                                || !Objects.equals(
                                                        theirs.nulls().get(selected.name()),
                                                        own.nulls().get(column.name()))
                                                || (selected.defaultValue() != null
                                                        && (differ(selected.defaultValue(), column.defaultValue())
                                                                || owed.terms()
                                                                        .optional()
                                                                        .contains(column.name())))));
                    });
        }

        /** After a rewrite in another unit, the same erasures left other rows. */
        private boolean hasSecondRemainder(ActRecord act, Provable record) {
            List<Heir> remainders = custody.heirsOf(record).stream()
                    .filter(heir -> heir.remainder() != null)
                    .toList();
            return act.columns().stream()
                    .anyMatch(column -> remainders.stream()
                                    .flatMap(heir -> Stream.ofNullable(
                                            heir.home().settings().units().get(column)))
                                    .distinct()
                                    .count()
                            > 1);
        }

        private boolean tookVacatedFolder(Provable last, Obligation owed) {
            return last.remainder() != null
                    && (!ErasureRule.hasRows(last) || !last.home().hasFolderOf(owed.home()))
                    && Stream.of(last.home(), Home.of(last.terms(), null))
                            .anyMatch(home -> MoveRule.isReleasedSource(home.folder(), custodies.stream()));
        }

        /** An erasure that is announced anew after a withdrawal is no twin. */
        private boolean wasOpenBeside(ActRecord act, ActRecord other) {
            return custody.acts().stream()
                    .anyMatch(withdrawal -> withdrawal.obligations().contains(other.id())
                            && !Instant.parse(withdrawal.at()).isBefore(Instant.parse(act.at())));
        }

        private static List<?> request(ActRecord act) {
            return List.of(act.job(), act.reason(), act.obligations(), act.columns(), act.rows());
        }

        private static boolean differ(@Nullable Object one, @Nullable Object other) {
            return one != null && other != null && !one.equals(other);
        }
    }
}
