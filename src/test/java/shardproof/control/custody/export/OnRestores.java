package shardproof.control.custody.export;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import shardproof.api.Event;
import shardproof.api.Request;
import shardproof.control.Auditor;
import shardproof.control.custody.erase.OnErasures;

/** What the tests of backups and bundles share. */
public abstract class OnRestores extends OnErasures {
    /** A copy of the state or of the archive. */
    public final class Backup {
        private final String folder;
        private final String copy = "backups/" + UUID.randomUUID();

        public Backup(String folder) throws IOException {
            this.folder = folder;
            site.close();
            copy(folder, copy);
        }

        public void putBack() throws IOException {
            site.close();
            site.delete(folder);
            copy(copy, folder);
        }

        private void copy(String from, String to) throws IOException {
            Files.createDirectories(site.path(to));
            for (Path file : site.filesBelow(from)) {
                Path target = site.path(to).resolve(site.path(from).relativize(file));
                MoreFiles.createParentDirectories(target);
                Files.copy(file, target);
            }
        }
    }

    public Path bundle() throws IOException {
        return new Auditor(site).bundle();
    }

    public void restore(Path... bundles) throws IOException {
        for (Path bundle : bundles) {
            new Auditor(site).restore(bundle);
        }
    }

    public void loseTheState() throws IOException {
        site.close();
        site.delete("state");
    }

    public List<String> findings() throws InterruptedException {
        return new Auditor(site).findings();
    }

    /** What each event of the job's history is called. */
    public List<String> history() {
        return events().stream().map(Event::what).toList();
    }

    public List<Event> events() {
        return site.call(new Request.History("notes", null)).events();
    }
}
