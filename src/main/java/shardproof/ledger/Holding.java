package shardproof.ledger;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import shardproof.common.Json;
import shardproof.job.FileRole;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.rules.PinRule;
import shardproof.rules.custody.Amendments;
import shardproof.rules.custody.Custody;
import shardproof.rules.custody.Home;
import shardproof.rules.custody.Obligation;
import shardproof.rules.custody.Provable;

/** What a job owes at one moment, and where. Its changes make the links of a {@link HashChain}, so they are part of the format. */
record Holding(Job job, SortedMap<String, String> pins, Custody custody) {
    /** The ids of the obligations and acts that {@code now} has beyond {@code before}. */
    static Set<String> added(Custody before, Custody now) {
        // Most entries leave these lists the very same objects, which compare at once.
        if (before.obligations().equals(now.obligations()) && before.acts().equals(now.acts())) {
            return Set.of();
        }
        Set<String> ids = new HashSet<>(Sets.difference(now.actIds(), before.actIds()));
        for (Obligation obligation : now.obligations()) {
            if (!obligation.isBlank() && before.find(obligation.id()) == null) {
                ids.add(obligation.id());
            }
        }
        return ids;
    }

    /** One id for each longer lifetime that an edit has promised for an obligation of {@code before}. */
    static Set<String> extended(Custody before, Custody now) {
        Set<String> ids = new HashSet<>();
        for (Obligation owed : before.obligations().equals(now.obligations()) ? List.<Obligation>of() : now.open()) {
            Obligation earlier = before.find(owed.id());
            Amendments.of(owed).extensions().stream()
                    .filter(each -> earlier != null
                            && !Amendments.of(earlier).extensions().contains(each))
                    .forEach(each -> ids.add(Json.sha256(owed.id(), each)));
        }
        return ids;
    }

    /** Whether the job files name different folders or stores. Other names for the same columns do not count. */
    static boolean haveOtherArchives(Job one, Job other) {
        return !folders(one.archivePath()).equals(folders(other.archivePath()))
                || !Arrays.asList(
                                one.archiveSettings().profile(),
                                one.archiveSettings().at())
                        .equals(Arrays.asList(
                                other.archiveSettings().profile(),
                                other.archiveSettings().at()));
    }

    /** One id for the job's archive, and one for each obligation, that has moved since {@code before}. */
    Set<String> movesSince(Holding before) {
        Set<String> ids = new HashSet<>();
        if (!job.equals(before.job)
                && !custody.open().isEmpty()
                && (!folders(job.archivePath()).equals(folders(before.job.archivePath()))
                        || PinRule.moved(before.pins, before.job, job).contains(FileRole.ARCHIVE))) {
            ids.add(Json.sha256(
                    job.archivePath(),
                    job.archiveSettings().profile(),
                    job.archiveSettings().at()));
        }
        if (!custody.obligations().equals(before.custody.obligations())) {
            custody.open().stream()
                    .filter(owed -> hasLeft(before.custody, owed))
                    .forEach(owed -> ids.add(Json.sha256(
                            owed.id(), owed.home().path(), owed.home().place())));
        }
        return ids;
    }

    /** By their ids, the homes of the obligations and successor digests that have moved since {@code before}. */
    Map<String, Home> homesSince(Holding before) {
        Map<String, Home> homes = new HashMap<>();
        Stream.<Provable>concat(custody.open().stream(), custody.heirs().stream())
                .filter(record -> hasLeft(before.custody, record))
                .forEach(record -> homes.put(record.id(), record.home()));
        return homes;
    }

    /** A home that only learns its place has not moved. */
    private static boolean hasLeft(Custody before, Provable record) {
        Provable earlier = before.provable(record.id());
        if (earlier == null || earlier.home().isArchiveOf(record.home())) {
            return false;
        }
        Home from = earlier.home();
        Home to = record.home();
        return !folders(from.path()).equals(folders(to.path()))
                || (from.place() != null && to.place() != null && !from.place().equals(to.place()));
    }

    private static String folders(String pattern) {
        return Locations.renamed(pattern, Map.of(), false);
    }
}
