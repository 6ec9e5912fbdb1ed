package shardproof.rules.custody;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import shardproof.certificate.BadEvidenceException;
import shardproof.certificate.Certificate;
import shardproof.common.Code;
import shardproof.common.Refusal;
import shardproof.job.Job;
import shardproof.job.Locations;
import shardproof.job.SideSettings;
import shardproof.rules.ClearedFileRule;
import shardproof.rules.StoreRule;
import shardproof.store.Stores;

/** Decides which covered files a job's archive may be serving under other names, so that their twins prove nothing. */
public record AliasRule(Job job, StoreRule stores) {
    private static final String A_DISK = "/ (disk)";

    /**
     * Whether an archive file with the bytes of one that this obligation covers may be that very file.
     *
     * @param pins those of the obligation's job, if it is still kept
     */
    public boolean twinsMatter(Obligation owed, Map<String, String> pins) {
        return sideOf(owed, pins).filter(stores::twinsMatter).isPresent();
    }

    /** Whether the time of such a file could contradict {@code separate-copy}. */
    public boolean timesMatter(Obligation owed, Map<String, String> pins) {
        return sideOf(owed, pins).filter(stores::timesMatter).isPresent();
    }

    private Optional<StoreRule.Side> sideOf(Obligation owed, Map<String, String> pins) {
        Obligation.Cover cover = owed.covers() ? owed.cover() : null;
        String path = cover == null ? null : cover.export().path();
        if (cover == null
                || path == null
                || cover.pages() == null
                || cover.pages().isEmpty()) {
            return Optional.empty();
        }
        String folder = Locations.topFolder(path);
        List<String> stated = stated(owed, "sourceAt");
        String pin = pins.get(folder);
        // A gate from before pins has held that folder against this very archive, by the tests of its day.
        if (pin == null && !Stores.isRemote(folder) && isFromBeforePins(owed) && !hasMoved(owed)) {
            pin = A_DISK;
        }
        return Optional.of(StoreRule.Side.recorded(
                folder, stated.isEmpty() ? cover.export().settings().at() : stated, pin));
    }

    /** Whether the files that the obligation covers would be readable as this job's archive. */
    public boolean couldRead(Obligation owed) {
        return new ClearedFileRule(job, List.of(owed)).couldBeRead();
    }

    /** The refusal for an archive that may have twins of the obligation's files, if nothing tells their bytes any more. */
    public static Refusal withoutManifest(Obligation owed) {
        return new Refusal(
                Code.SIDES_OVERLAP,
                "the manifest of " + ObligationText.describe(owed)
                        + " is lost, so the archive may be its source files under other names."
                        + " Verify that job or restore its bundle, or add `separate-copy` to the archive's `assume` once you have"
                        + " checked that its files would outlast that source");
    }

    public static boolean isFromBeforePins(Obligation owed) {
        return stated(owed, "archiveAt").isEmpty();
    }

    /** Whether the archive is read elsewhere than when the gate recorded the obligation. */
    public boolean hasMoved(Obligation owed) {
        SideSettings then = owed.terms().archiveSettings();
        return !(owed.terms().archivePath().equals(job.archivePath())
                && Objects.equals(then.profile(), job.archiveSettings().profile())
                && then.at().equals(job.archiveSettings().at()));
    }

    /** The certificate outlasts its job's pins, which go with an edit of the path and with {@code forget}. */
    private static List<String> stated(Obligation owed, String field) {
        String certificate = owed.certificate();
        try {
            return certificate == null
                    ? List.of()
                    : Streams.stream(Certificate.parse(certificate).terms().path(field))
                            .map(place -> place.asString())
                            .toList();
        } catch (BadEvidenceException e) {
            return List.of();
        }
    }
}
