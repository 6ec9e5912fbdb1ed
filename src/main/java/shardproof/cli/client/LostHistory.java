package shardproof.cli.client;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import shardproof.api.Checkpoint;

/** What a ledger or a bundle lacks of all that an account has seen, and the checkpoints that show it. */
public final class LostHistory {
    private final SortedSet<String> jobs = new TreeSet<>();
    private final SortedSet<String> revoked = new TreeSet<>();
    private final SortedSet<String> places = new TreeSet<>();
    private final List<String> files = new ArrayList<>();

    /** Whether the ledger's own checkpoint shows a loss. No trial elsewhere explains that, even if it has seen the same. */
    private boolean rolledBack;

    void add(Path file, Checkpoint.Comparison comparison) {
        note(file, comparison);
        rolledBack = true;
    }

    private void note(Path file, Checkpoint.Comparison comparison) {
        jobs.addAll(comparison.jobs());
        revoked.addAll(comparison.revoked());
        files.add(file.toString());
    }

    void addElsewhere(Path file, Checkpoint.Comparison comparison) {
        note(file, comparison);
        places.add(SavedCheckpoints.placeOf(file));
    }

    public boolean isEmpty() {
        return files.isEmpty();
    }

    String adviceForLedger() {
        List<String> cures = new ArrayList<>();
        if (!jobs.isEmpty()) {
            cures.add("restore the latest bundle of " + String.join(" and of ", jobs));
        }
        if (!revoked.isEmpty()) {
            cures.add("revoke " + String.join(" and ", revoked) + " again");
        }
        return "The ledger lacks obligations, acts, moves or revocations that this account has seen" + where() + ", so "
                + String.join(", and ", cures) + ". " + wayOut()
                + (rolledBack ? "" : " Give the commands of a trial an XDG_STATE_HOME of their own.");
    }

    public String adviceForBundle() {
        return "The bundle lacks obligations, acts or moves that this account has seen" + where()
                + ", so use a newer one. " + wayOut();
    }

    private String where() {
        return rolledBack ? "" : " at " + String.join(" and at ", places);
    }

    private String wayOut() {
        return "If that cannot be done, " + (rolledBack ? "" : "or those were a trial that deleted nothing, ")
                + "delete " + String.join(" and ", files)
                + " to go on without them. No audit then covers the rows of a lost release.";
    }
}
