package shardproof.rules.custody;

import shardproof.job.Selector;
import shardproof.job.SideSettings;

/** An erasure of several tables has a section in its list for each, since equal keys there are those of other rows. */
public final class ListReach {
    private ListReach() {}

    /** Whether a job reads a part of another of the erasure's tables, which shares its top folder with the section's. */
    public static boolean isOfTableBeside(Selector section, String job, Home archive) {
        return !section.named().contains(job)
                && section.beside().values().stream()
                        .flatMap(others -> others.values().stream())
                        .anyMatch(path ->
                                !path.isEmpty() && new Home(path, SideSettings.NONE, null, null).holds(archive));
    }
}
