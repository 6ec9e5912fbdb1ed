package shardproof.cluster.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import shardproof.common.LostOutputException;
import shardproof.common.PrivateFiles;

/**
 * The names that an authority has issued, kept in its own folder since a credential's goes to its holder. It also makes
 * the commands on that folder take turns: each reads a list and writes it back, and would drop another's name.
 */
record Register(Path folder) {
    interface Update<T> {
        T run() throws IOException;
    }

    <T> T update(Update<T> update) throws IOException {
        // A file's lock is the process's, and does not keep its threads apart.
        synchronized (Register.class) {
            try (FileChannel file = PrivateFiles.open(folder.resolve("lock"));
                    var _ = file.lock()) {
                return update.run();
            }
        }
    }

    /** An earlier version recorded none. */
    Set<String> names() throws IOException {
        return Files.exists(file()) ? new TreeSet<>(Files.readAllLines(file())) : new TreeSet<>();
    }

    /** To be called within {@link #update}. */
    void add(String name) throws IOException {
        Set<String> names = names();
        names.add(name);
        try {
            PrivateFiles.replace(file(), (String.join("\n", names) + "\n").getBytes(UTF_8));
        } catch (IOException e) {
            throw LostOutputException.of(file(), e);
        }
    }

    private Path file() {
        return folder.resolve("issued");
    }
}
