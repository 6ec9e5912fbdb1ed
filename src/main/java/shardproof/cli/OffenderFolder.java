package shardproof.cli;

import com.google.common.base.Ascii;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.api.Api;
import shardproof.api.FullList;
import shardproof.api.Request;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.LostOutputException;
import shardproof.common.Parallel;
import shardproof.control.LocalService;
import shardproof.format.keys.KeyFile;
import shardproof.format.keys.ValueShape;
import shardproof.job.Job;
import shardproof.job.Layout;
import shardproof.job.Locations;
import shardproof.store.FolderIdentity;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.workstore.Ref;
import shardproof.workstore.Scratch;

/** The folder that takes a {@link FullList}. Its files are hidden from engines until the whole list is known to be current. */
final class OffenderFolder implements Closeable {
    private static final int DOWNLOADS = 4;

    private final Path folder;
    private final Job job;

    /** Keeps apart the drafts of two commands with one folder. Only the first of them can publish. */
    private final UUID own = UUID.randomUUID();

    private int files;

    /** @param state the local state folder, if there is one */
    OffenderFolder(Path folder, Job job, @Nullable Path state) throws IOException {
        this.folder = folder;
        this.job = job;
        for (String column : job.key()) {
            if (KeyFile.addedColumns(job.keysRepeat()).contains(Ascii.toLowerCase(column))) {
                throw new BadInputException("--all adds a column named like the key's " + column
                        + "; give that another name in the job, and its own under names");
            }
        }
        if (folder.toString().isEmpty() || (Files.exists(folder, LinkOption.NOFOLLOW_LINKS) && !isEmptyFolder())) {
            throw new BadInputException("--out: '" + folder + "' must be an empty folder, or not exist yet");
        }
        List<String> taken = new ArrayList<>(new Layout(job).roots());
        if (state != null) {
            taken.add(LocalService.workFolder(state));
        }
        requireOutside(taken);
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw LostOutputException.of(folder, e);
        }
    }

    /** A list without keys gets one empty file, since engines refuse a pattern that matches none. */
    void fetch(Api service, FullList list) throws IOException {
        try {
            writeDrafts(service, list);
        } catch (IOException e) {
            throw LostOutputException.of(folder, e);
        }
    }

    private void writeDrafts(Api service, FullList list) throws IOException {
        dropDrafts();
        BiFunction<Ref, Integer, byte[]> blocks =
                (object, block) -> service.call(new Request.OffenderBlock(job.name(), list.id(), object, block))
                        .bytes();
        List<Ref> objects =
                Parallel.map(list.indexes(), DOWNLOADS, index -> Json.parse(blocks.apply(index, 0), Ref[].class))
                        .stream()
                        .flatMap(Stream::of)
                        .toList();
        files = Math.max(1, objects.size());
        if (objects.isEmpty()) {
            var format = new KeyFile(
                    job.keyColumns(), Collections.nCopies(job.key().size(), ValueShape.PLAIN), job.keysRepeat());
            Files.write(draft(0), format.finish(), StandardOpenOption.CREATE_NEW);
        }
        Parallel.map(IntStream.range(0, objects.size()).boxed().toList(), DOWNLOADS, file -> {
            try (FileChannel out =
                    FileChannel.open(draft(file), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                for (int block = 0; block < Scratch.blocksOf(objects.get(file)); block++) {
                    Channels.newOutputStream(out).write(blocks.apply(objects.get(file), block));
                }
                out.force(false);
            }
            return file;
        });
    }

    void publish() throws IOException {
        List<Path> parts = new ArrayList<>();
        try {
            for (int file = 0; file < files; file++) {
                parts.add(
                        Files.move(draft(file), folder.resolve(String.format(Locale.ROOT, "part-%05d.parquet", file))));
            }
            Files.createFile(folder.resolve("_SUCCESS"));
        } catch (IOException e) {
            throw LostOutputException.takingBack(folder, e, parts);
        }
    }

    @Override
    public void close() throws IOException {
        dropDrafts();
    }

    private void dropDrafts() throws IOException {
        for (int file = 0; file < files; file++) {
            Files.deleteIfExists(draft(file));
        }
    }

    private Path draft(int file) {
        return folder.resolve("." + own + "-" + file + ".draft");
    }

    private boolean isEmptyFolder() throws IOException {
        if (!Files.isDirectory(folder)) {
            return false;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.findAny().isEmpty();
        }
    }

    private void requireOutside(List<String> taken) throws IOException {
        String path = folder.toFile().getCanonicalPath() + "/";
        try (Store store = Stores.open()) {
            FolderIdentity identity = store.identify(path);
            for (String other : taken) {
                if (!Stores.isRemote(other)
                        && (Locations.overlap(path, other) || identity.overlaps(store.identify(other)))) {
                    throw new BadInputException("--out: '" + folder + "' overlaps " + other
                            + "; choose a folder outside both sides and the state");
                }
            }
        }
    }
}
