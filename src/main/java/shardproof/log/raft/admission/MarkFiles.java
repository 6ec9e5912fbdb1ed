package shardproof.log.raft.admission;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import shardproof.log.raft.Checksummed;
import shardproof.log.raft.ReplicaConfig;
import shardproof.store.PathRange;
import shardproof.store.Store;

/**
 * The marks' files in the work store. A store cannot keep a late write from lowering a mark, so no file has two writers:
 * each node has its own in each epoch. A member that missed a recovery thus cannot harm its recovered namesake's mark.
 */
final class MarkFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MarkFiles.class);
    private static final String EPOCH = "-epoch-";

    private final ReplicaConfig config;
    private final String prefix;
    private final Pattern laterEpoch;

    /** The last epoch in which this process has written. */
    private long writtenEpoch;

    MarkFiles(ReplicaConfig config) {
        this.config = config;
        prefix = config.markFolder() + "log-" + config.group();
        laterEpoch = Pattern.compile(Pattern.quote(prefix + EPOCH) + "([0-9]{1,18})/.*");
    }

    /** A mark that cannot be read counts as missing. */
    Marks readAll() {
        Map<String, Mark> found = new HashMap<>();
        try {
            NavigableSet<Long> epochs = epochs();
            for (String name : config.names()) {
                try {
                    read(name, epochs).ifPresent(mark -> found.put(name, mark));
                } catch (IOException | RuntimeException e) {
                    LOG.debug("The mark of {} counts as missing: {}", name, e.getMessage());
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.debug("All marks count as missing: {}", e.getMessage());
        }
        return new Marks(found);
    }

    Mark readOwn() throws IOException {
        return read(config.name(), epochs()).orElse(Mark.NONE);
    }

    /** Only one thread may write. */
    void writeOwn(Mark mark) throws IOException {
        config.workStore()
                .write(
                        path(config.name(), mark.epoch()),
                        MemorySegment.ofArray(Checksummed.encode(mark)),
                        Store.Durability.SYNCED);
        if (mark.epoch() > writtenEpoch) {
            // If the new file were lost, an older one would say that this node has promised nothing since.
            for (long older : epochs().headSet(mark.epoch())) {
                config.workStore().delete(path(config.name(), older));
            }
            writtenEpoch = mark.epoch();
        }
    }

    /** The node's latest file decides, even if it is damaged. */
    private Optional<Mark> read(String name, NavigableSet<Long> epochs) throws IOException {
        for (long epoch : epochs.descendingSet()) {
            String path = path(name, epoch);
            try {
                return Checksummed.decode(path, config.workStore().read(path), Mark.class);
            } catch (NoSuchFileException e) {
                LOG.trace("{} has no mark in epoch {}", name, epoch);
            }
        }
        return Optional.empty();
    }

    private NavigableSet<Long> epochs() throws IOException {
        NavigableSet<Long> epochs = new TreeSet<>();
        epochs.add(0L);
        config.workStore().listing().visit(config.markFolder(), PathRange.ALL, file -> {
            Matcher later = laterEpoch.matcher(file.path());
            if (later.matches()) {
                epochs.add(Long.valueOf(later.group(1)));
            }
            return true;
        });
        return epochs;
    }

    /** Releases up to 0.4.0 kept the marks of every epoch in the first one's files. */
    private String path(String name, long epoch) {
        return prefix + (epoch == 0 ? "" : EPOCH + epoch) + "/" + name + ".json";
    }
}
