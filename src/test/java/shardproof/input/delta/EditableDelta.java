package shardproof.input.delta;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import shardproof.input.table.EditableTable;
import tools.jackson.databind.node.ObjectNode;

/** It deletes rows with vectors, and maps its columns by name. */
public final class EditableDelta implements EditableTable {
    private static final ObjectNode PROTOCOL = DeltaFolder.protocol("deletionVectors", "columnMapping");

    private final DeltaFolder delta;
    private ObjectNode metadata = metadata("body");
    private List<Added> files = List.of();
    private List<Added> before = List.of();

    private record Added(ObjectNode action, List<Long> ids, List<Long> deleted) {}

    public EditableDelta(Path folder) throws IOException {
        delta = new DeltaFolder(folder);
        delta.commit(PROTOCOL, metadata);
    }

    @Override
    public Path append(List<Long> ids) throws IOException {
        Added added = write(ids);
        commit(Stream.concat(files.stream(), Stream.of(added)).toList());
        return pathOf(added);
    }

    @Override
    public void delete(long id) throws IOException {
        Added old = files.reversed().stream()
                .filter(file -> file.ids.contains(id))
                .findFirst()
                .orElseThrow();
        List<Long> deleted = Stream.concat(old.deleted.stream(), Stream.of(id)).toList();
        List<Long> positions =
                deleted.stream().map(each -> (long) old.ids.indexOf(each)).toList();
        Added masked = new Added(delta.withVector(old.action, positions), old.ids, deleted);
        commit(files.stream().map(file -> file.equals(old) ? masked : file).toList());
    }

    @Override
    public void compact() throws IOException {
        commit(List.of(write(files.stream()
                .flatMap(file -> file.ids.stream().filter(id -> !file.deleted.contains(id)))
                .toList())));
    }

    @Override
    public void rollBack() throws IOException {
        commit(before);
    }

    @Override
    public void vacuum() throws IOException {
        delta.checkpoint(
                ".checkpoint.parquet",
                Stream.concat(Stream.of(PROTOCOL, metadata), files.stream().map(Added::action))
                        .toList());
        List<Path> live = files.stream().map(this::pathOf).toList();
        try (Stream<Path> all = Files.walk(delta.folder)) {
            for (Path file : all.filter(Files::isRegularFile).toList()) {
                String path = file.toString();
                if (!live.contains(file)
                        && !path.endsWith(".bin")
                        && !path.startsWith(delta.inLog("").toString())) {
                    Files.delete(file);
                }
            }
        }
    }

    @Override
    public void replaceBody() throws IOException {
        metadata = metadata("other");
        delta.commit(metadata);
    }

    @Override
    public void nameAFileTwice() throws IOException {
        delta.commit(delta.withVector(files.getFirst().action, List.of(0L)));
    }

    /** Commits the removal of the last file, and then cuts that action off, as a torn write could. */
    public void cutACommit() throws IOException {
        delta.commit(DeltaFolder.json("{'commitInfo': {}}"));
        delta.checksum(
                files.stream().limit(files.size() - 1L).map(Added::action).toArray(ObjectNode[]::new));
    }

    private void commit(List<Added> next) throws IOException {
        delta.commit(Stream.concat(
                        files.stream()
                                .filter(file -> !next.contains(file))
                                .map(file -> DeltaFolder.remove(file.action)),
                        next.stream().filter(file -> !files.contains(file)).map(Added::action))
                .toArray(ObjectNode[]::new));
        delta.checksum(next.stream().map(Added::action).toArray(ObjectNode[]::new));
        before = files;
        files = next;
    }

    private Added write(List<Long> ids) throws IOException {
        return new Added(delta.write(EditableTable.query(ids)), ids, List.of());
    }

    private Path pathOf(Added file) {
        return delta.folder.resolve(
                URI.create(file.action.at("/add/path").asString()).getPath());
    }

    private static ObjectNode metadata(String storedBody) {
        String column =
                "{'name': '%s', 'type': '%s', 'metadata': {'delta.columnMapping.physicalName': '%s', 'delta.columnMapping.id': %d}}";
        return DeltaFolder.metadata(
                column.formatted("id", "long", "id", 1) + ", "
                        + column.formatted("body", "string", storedBody, storedBody.equals("body") ? 2 : 3),
                "",
                "'delta.columnMapping.mode': 'name'");
    }
}
