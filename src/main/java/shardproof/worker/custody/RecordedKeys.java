package shardproof.worker.custody;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import shardproof.manifest.FileEntry;
import shardproof.store.Keyring;

/**
 * Picks the files of one manifest page whose encryption keys a store is asked for, since a request for each can take an hour
 * (journal/keys-and-replicas.md). The page has the key under which each file was read.
 */
final class RecordedKeys {
    private final Keyring keyring;
    private final ListMultimap<Optional<String>, FileEntry> byKey =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();
    private final Set<Optional<String>> outdated = ConcurrentHashMap.newKeySet();
    private final Set<FileEntry> learnt = ConcurrentHashMap.newKeySet();

    RecordedKeys(Keyring keyring, List<FileEntry> files) throws IOException {
        this.keyring = keyring;
        for (FileEntry entry : files) {
            if (!keyring.learnsAnyway(entry.file().physical())) {
                byKey.put(keyOf(entry), entry);
            }
        }
    }

    /** The first and the last file of each key. */
    List<FileEntry> witnesses() {
        return Multimaps.asMap(byKey).values().stream()
                .flatMap(files -> Stream.of(files.getFirst(), files.getLast()).distinct())
                .toList();
    }

    /**
     * Once the witnesses have been asked, the other files of those whose key is not on record. An earlier release has then
     * written the page, or the store has encrypted some files anew.
     */
    List<FileEntry> doubted() {
        return outdated.stream()
                .flatMap(key -> byKey.get(key).stream())
                .filter(entry -> !learnt.contains(entry))
                .toList();
    }

    /** The files whose keys are known only from the page. */
    List<FileEntry> unasked() {
        return byKey.values().stream().filter(entry -> !learnt.contains(entry)).toList();
    }

    /** Many threads may call it. */
    void learn(FileEntry entry) throws IOException {
        if (!keyring.learn(entry.file().physical()).equals(entry.encryptionKey())) {
            outdated.add(keyOf(entry));
        }
        learnt.add(entry);
    }

    private static Optional<String> keyOf(FileEntry entry) {
        return Optional.ofNullable(entry.encryptionKey());
    }
}
