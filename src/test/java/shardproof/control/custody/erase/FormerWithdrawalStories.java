package shardproof.control.custody.erase;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import shardproof.control.MemorySite;

/**
 * How {@code former-withdrawals.zip} came to be. Each build ran this as {@link FormerErasures} says, with a {@code LedgerFile} that takes a
 * snapshot after every entry. The builds of ledger format 12 also got the unpacked {@code erasures-of-0.8.0.zip} as a third folder.
 */
final class FormerWithdrawalStories {
    private FormerWithdrawalStories() {}

    static void main(String[] folders) throws IOException {
        Path saved = Path.of(folders[0]);
        Path scratch = Path.of(folders[1]);
        var stories = new FormerErasures(saved, scratch);
        stories.tell("built-upon", true, site -> {
            FormerErasures.withdrawn(site);
            buildUpon(site, true);
        });
        if (folders.length == 2) {
            stories.tell("topped-up", true, site -> {
                FormerErasures.withdrawn(site);
                bringBack(site);
                site.putLate(1);
                site.gate(true, null);
                site.delete("source");
            });
            stories.tell("erased-before", true, site -> {
                site.erase(2);
                String mistaken = site.erase(1);
                site.delete("archive/2-");
                site.audit();
                site.withdraw(mistaken);
                site.erase(5);
                site.delete("archive/5-");
                site.audit();
            });
            stories.tell("nested-shelved", true, site -> {
                FormerErasures.nested(site);
                site.put("archive", 2);
                shelve(site);
            });
            stories.tell("in-turn-shelved", true, site -> {
                site.withdraw(site.erase(1));
                String mistaken = site.erase(5);
                site.erase(2);
                site.delete("archive/2-");
                site.audit();
                site.withdraw(mistaken);
                shelve(site);
            });
            return;
        }
        stories.tell("half-done", true, site -> {
            String mistaken = FormerErasures.eraseTwoTenants(site);
            site.delete("archive/2-");
            site.erase(2);
            site.audit();
            site.withdraw(mistaken);
        });
        stories.tell("withdrawn", true, FormerErasures::withdrawn);
        stories.tell("nested", true, FormerErasures::nested);
        stories.tell("apart", true, site -> {
            List<String> mistaken = List.of(site.erase(1), site.erase(5));
            site.erase(2);
            site.delete("archive/2-");
            mistaken.forEach(site::withdraw);
            site.audit();
        });
        for (boolean closed : List.of(true, false)) {
            String story = closed ? "built-upon-upgraded" : "begun-upon-upgraded";
            try (var site = new MemorySite(scratch.resolve(story), Path.of(folders[2], "withdrawn"))) {
                buildUpon(site, closed);
                site.save(saved.resolve(story));
            }
        }
        for (String story : List.of("withdrawn", "nested")) {
            try (var site = new MemorySite(scratch.resolve(story + "-upgraded"), Path.of(folders[2], story))) {
                site.audit();
                site.save(saved.resolve(story + "-upgraded"));
            }
        }
    }

    /** Erases another tenant from an archive to which the erased one has returned. */
    private static void buildUpon(MemorySite site, boolean closed) {
        bringBack(site);
        site.erase(5);
        site.delete("archive/5-");
        if (closed) {
            site.audit();
        }
    }

    private static void bringBack(MemorySite site) {
        site.audit();
        site.put("archive", 2);
        site.audit();
    }

    /** These tenants have no rows. */
    private static void shelve(MemorySite site) {
        IntStream.range(100, 132).forEach(site::erase);
    }
}
