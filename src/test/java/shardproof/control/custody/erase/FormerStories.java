package shardproof.control.custody.erase;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Request;
import shardproof.control.MemorySite;
import shardproof.control.Row;

/**
 * How {@code stories-of-0.7.0.zip} came to be. Copy this class and {@link MemorySite} into a checkout of 0.7.0, run it with two empty
 * folders, and pack the first. Each story goes on from the state that an earlier one has saved.
 */
record FormerStories(Path saved, Path scratch) {
    private interface Story {
        void play(MemorySite site) throws IOException;
    }

    static void main(String[] folders) throws IOException {
        var stories = new FormerStories(Path.of(folders[0]), Path.of(folders[1]));
        stories.tell("source-kept", null, site -> {
            site.put("source", 1, 2, 3, 5);
            site.put("archive", 1, 2, 3, 5);
            site.gate(true, null);
        });
        stories.tell("released", "source-kept", site -> site.delete("source"));
        stories.tellOfActs();
        stories.tellOfRestores();
        stories.tellOfUnreleasedAndIndexed();
    }

    private void tellOfActs() throws IOException {
        tell("erased-after-top-up", "released", site -> {
            site.putLate(1);
            site.gate(true, null);
            site.delete("source");
            eraseAndDelete(site, 1);
        });
        tell("accepted-after-top-ups", "released", site -> {
            for (int tenant : new int[] {1, 3}) {
                site.putLate(tenant);
                site.gate(true, null);
                site.delete("source");
                site.audit();
            }
            site.erase(2);
            lose(site, 5);
        });
        tell("accepted", "released", site -> lose(site, 5));
        tell("mended", "accepted", site -> mend(site, 5));
        tell("mended-beside-erasure", "accepted", site -> {
            site.erase(2);
            mend(site, 5);
        });
        tell("mended-beside-closed-erasure", "mended-beside-erasure", site -> {
            site.delete("archive/2-");
            site.audit();
        });
        tell("mended-in-vain", "released", site -> {
            site.putLate(1);
            site.verify();
            lose(site, 5);
            mend(site, 5);
        });
        tell("released-top-up-mended-in-vain", "released", site -> {
            site.putLate(1);
            site.gate(true, null);
            site.delete("source");
            lose(site, 5);
            mend(site, 5);
        });
        tell("shelved", "source-kept", site -> {
            eraseAndDelete(site, 5);
            IntStream.range(100, 132).forEach(site::erase);
        });
        tell("shelved-twin", "source-kept", site -> {
            site.erase(5);
            site.withdraw(site.erase(5));
            site.delete("archive/5-");
            site.audit();
            IntStream.range(100, 132).forEach(site::erase);
        });
    }

    private void tellOfRestores() throws IOException {
        tell("mixed-acceptances", "accepted", site -> {
            site.put("archive", 5);
            site.restore(exportOf("mended"));
            site.erase(100);
        });
        tell("announced", "source-kept", site -> Files.writeString(scratch.resolve("id"), site.erase(5)));
        tell("withdrawn", "announced", site -> site.withdraw(Files.readString(scratch.resolve("id"))));
        tell("erased-after-withdrawal", "withdrawn", site -> eraseAndDelete(site, 2));
        tell("mixed-withdrawal", "announced", site -> {
            site.delete("archive/5-");
            site.audit();
            site.restore(exportOf("withdrawn"));
            eraseAndDelete(site, 2);
        });
        tell("checked", "released", site -> {
            site.putLate(1);
            site.gate(false, null);
        });
        tell("grown", "checked", site -> {
            site.putLate(5);
            site.gate(false, null);
            site.putLate(2);
            site.verify();
        });
        tell("mixed-verdicts", "checked", site -> {
            for (int tenant : new int[] {3, 6}) {
                site.putLate(tenant);
                site.verify();
            }
            site.restore(exportOf("grown"));
        });
        tell("moved", "released", site -> {
            site.put("cold", 1, 2, 3, 5);
            site.moveTo("cold");
            site.verify();
        });
        tell("rebuilt-after-move", null, site -> site.restore(exportOf("moved")));
        tell("rebuilt-before-move", null, site -> site.restore(exportOf("released")));
        tell("only-checked", null, site -> {
            site.put("source", 1);
            site.put("archive", 1);
            site.gate(false, null);
        });
        tell("check-moved", "only-checked", site -> {
            site.put("cold", 1);
            site.moveTo("cold");
            site.verify();
        });
        tell("check-rebuilt", null, site -> site.restore(exportOf("check-moved")));
        tell(
                "retired",
                "released",
                site -> site.service.call(new Request.Retire("notes", List.of(0), List.of(), "its time is up", false)));
        tell("other-release", "released", site -> {
            site.put("other/source", 9);
            site.put("other/archive", 9);
            site.becomeOtherJob();
            site.gate(true, null);
        });
        tell("moved-back", "moved", MemorySite::verify);
        tell("rebuilt-after-move-back", null, site -> site.restore(exportOf("moved-back")));
    }

    private void tellOfUnreleasedAndIndexed() throws IOException {
        tell("unreleased", null, site -> {
            site.put("source", 1, 2, 3, 5);
            site.put("archive", 1, 2, 3, 5);
            site.gate(false, null);
        });
        tell("unreleased-grown", "unreleased", site -> {
            site.putLate(5);
            site.gate(false, null);
            site.putLate(2);
            site.verify();
        });
        tell("unreleased-mixed", "unreleased", site -> {
            for (int tenant : new int[] {3, 6}) {
                site.putLate(tenant);
                site.verify();
            }
            site.restore(exportOf("unreleased-grown"));
            site.verify();
        });
        tell("indexed", null, site -> {
            String note =
                    "{'columns': [], 'index_columns': [{'kind': 'range', 'name': null, 'start': 100, 'stop': 103, 'step': 1}]}";
            for (int tenant : new int[] {1, 2}) {
                site.store.objects.put(
                        "s3://example/source/" + tenant + "-first.parquet",
                        Row.file(Row.all(tenant))
                                .metadata("pandas", note.replace('\'', '"'))
                                .bytes());
            }
            site.put("archive", 1, 2);
            site.gate(true, null);
        });
    }

    private void tell(String name, @Nullable String after, Story story) throws IOException {
        try (var site = new MemorySite(scratch.resolve(name), after == null ? null : saved.resolve(after))) {
            story.play(site);
            site.save(saved.resolve(name));
        }
    }

    private byte[] exportOf(String story) throws IOException {
        return Files.readAllBytes(saved.resolve(story).resolve("export.json"));
    }

    private static void eraseAndDelete(MemorySite site, int tenant) {
        site.erase(tenant);
        site.delete("archive/" + tenant + "-");
        site.audit();
    }

    private static void lose(MemorySite site, int tenant) {
        site.delete("archive/" + tenant + "-");
        site.accept();
    }

    private static void mend(MemorySite site, int tenant) {
        site.put("archive", tenant);
        site.accept();
    }
}
