package shardproof.input.delta;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.input.InputException;
import shardproof.input.table.TableFaults;
import tools.jackson.databind.JsonNode;

/** What some files of a log, taken in order, do to the checkpoint before them. */
final class Replay {
    private final Map<FileAction.Key, FileAction> added = new LinkedHashMap<>();
    private final String root;

    /** How the first action for each file spells its path. */
    private final Map<FileAction.Key, String> touched = new HashMap<>();

    private final Set<JsonNode> removedPartitions = new HashSet<>();

    private final Set<FileAction.Key> removedWithoutValues = new HashSet<>();

    private @Nullable JsonNode protocol;
    private @Nullable JsonNode metadata;

    /** The actions of one file of the log. */
    record Commit(String path, List<JsonNode> actions) {}

    Replay(String root, Iterable<Commit> commits) throws InputException {
        this.root = root;
        for (Commit commit : commits) {
            Set<FileAction.Key> own = new HashSet<>();
            for (JsonNode action : commit.actions()) {
                apply(commit.path(), action, own);
            }
        }
    }

    /** Takes the checkpoint's protocol and metadata. */
    DeltaTable table(String log, @Nullable JsonNode firstProtocol, @Nullable JsonNode firstMetadata)
            throws InputException {
        JsonNode lastProtocol = protocol != null ? protocol : firstProtocol;
        JsonNode lastMetadata = metadata != null ? metadata : firstMetadata;
        if (lastProtocol == null || lastMetadata == null) {
            throw TableFaults.damaged(log, "the log lacks the table's protocol or its metadata");
        }
        return new DeltaTable(log, lastProtocol, lastMetadata);
    }

    /** The files that have been added, and not removed again. */
    Collection<FileAction> added() {
        return added.values();
    }

    /** The partition values of the files that have been removed, as far as these commits give them. */
    Set<JsonNode> removedPartitions() {
        return removedPartitions;
    }

    /** The removed files of which these commits give no partition values. A removal may leave them out. */
    Set<FileAction.Key> removedWithoutValues() {
        return removedWithoutValues;
    }

    /** Whether a file has been removed, or added anew. */
    boolean supersedes(FileAction.Key key, FileAction checkpointed) throws InputException {
        String spelling = touched.get(key);
        if (spelling != null) {
            checkpointed.requireSpelling(spelling);
        }
        return spelling != null;
    }

    /** Whether the other adds the same files, and claims nothing else of them. */
    boolean addsAs(Replay other) {
        return added.keySet().equals(other.added.keySet())
                && other.added.entrySet().stream().allMatch(file -> {
                    JsonNode own =
                            Objects.requireNonNull(added.get(file.getKey())).action();
                    JsonNode theirs = file.getValue().action();
                    return Stream.of("size", "partitionValues")
                                    .allMatch(name -> own.path(name).equals(theirs.path(name)))
                            && (!theirs.hasNonNull("stats")
                                    || AddedFileFacts.statistics(own).equals(AddedFileFacts.statistics(theirs)));
                });
    }

    private void apply(String path, JsonNode action, Set<FileAction.Key> ofCommit) throws InputException {
        protocol = action.hasNonNull("protocol") ? action.path("protocol") : protocol;
        metadata = action.hasNonNull("metaData") ? action.path("metaData") : metadata;
        for (String kind : List.of("add", "remove")) {
            if (action.hasNonNull(kind)) {
                FileAction file = new FileAction(path, action.path(kind));
                FileAction.Key key = file.key(root);
                touched.putIfAbsent(key, file.spelling());
                file.requireSpelling(added.getOrDefault(key, file).spelling());
                // The actions of a commit have no order, so engines would differ.
                if (!ofCommit.add(key) && (kind.equals("add") || added.containsKey(key))) {
                    throw TableFaults.damaged(path, "it has two actions for " + key.path());
                }
                if (kind.equals("add")) {
                    added.put(key, file);
                } else {
                    FileAction removed = Objects.requireNonNullElse(added.remove(key), file);
                    removedPartitions.add(removed.action().path("partitionValues"));
                    if (removed.action().path("partitionValues").isEmpty()) {
                        removedWithoutValues.add(key);
                    }
                }
            }
        }
    }
}
