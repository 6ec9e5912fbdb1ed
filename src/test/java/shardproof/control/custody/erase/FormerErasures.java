package shardproof.control.custody.erase;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import shardproof.api.Request;
import shardproof.control.MemorySite;
import shardproof.job.Selection;

/**
 * How {@code erasures-of-0.8.0.zip} came to be. Copy this class and {@link MemorySite} into a checkout of 0.8.0, run it with two empty
 * folders, and pack the first.
 */
record FormerErasures(Path saved, Path scratch) {
    static void main(String[] folders) throws IOException {
        var stories = new FormerErasures(Path.of(folders[0]), Path.of(folders[1]));
        stories.tell("half-done", true, site -> {
            site.erase(5);
            site.delete("archive/5-first");
        });
        stories.tell("repeated", true, site -> {
            site.erase(5);
            site.wipeWorkStore();
            site.erase(5);
        });
        for (boolean release : List.of(true, false)) {
            stories.tell(release ? "closed" : "closed-unreleased", release, site -> {
                site.erase(5);
                site.delete("archive/5-");
                site.audit();
            });
        }
        stories.tell("withdrawn", true, FormerErasures::withdrawn);
        stories.tell("nested", true, FormerErasures::nested);
    }

    /** An erasure is withdrawn after a top-up, and after another has closed. */
    static void withdrawn(MemorySite site) {
        String mistaken = site.erase(1);
        site.putLate(2);
        site.gate(true, null);
        site.delete("source");
        site.erase(2);
        site.delete("archive/2-");
        site.audit();
        site.withdraw(mistaken);
    }

    /** Two erasures are withdrawn, and the second had all rows of a third. */
    static void nested(MemorySite site) {
        String mistaken = site.erase(1);
        String wider = eraseTwoTenants(site);
        site.erase(2);
        site.delete("archive/2-");
        site.withdraw(mistaken);
        site.audit();
        site.withdraw(wider);
    }

    /** Announces the erasure of the tenants 2 and 5, and returns its id. */
    static String eraseTwoTenants(MemorySite site) {
        var rows = new Selection(List.of("workspace"), List.of(List.of("2"), List.of("5")), null, List.of());
        return site.service
                .call(new Request.Erase(site.job(), "both", rows, false, List.of(), false, Map.of()))
                .act()
                .id();
    }

    void tell(String name, boolean release, Consumer<MemorySite> story) throws IOException {
        try (var site = new MemorySite(scratch.resolve(name), null)) {
            for (String side : List.of("source", "archive")) {
                site.put(side, 1, 2, 5);
            }
            site.putLate(5);
            site.gate(release, null);
            site.delete("source");
            site.audit();
            story.accept(site);
            site.save(saved.resolve(name));
        }
    }
}
