package shardproof.store;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens a store that sends each path to the local disk or to S3. */
public final class Stores {
    public static final String S3_SCHEME = "s3://";

    private Stores() {}

    public static boolean isRemote(String path) {
        return path.startsWith(S3_SCHEME);
    }

    /** Takes S3's endpoint, region and credentials from the standard {@code AWS_*} variables and files. */
    public static Store open() {
        return new Router(new LocalStore(), () -> S3Store.open(S3Settings.fromEnvironment(), Patience.STANDARD));
    }

    /** Takes S3's endpoint, region and keys from {@code awsVariables} alone. */
    public static Store open(Map<String, String> awsVariables) {
        return open(awsVariables, Patience.STANDARD);
    }

    static Store open(Map<String, String> awsVariables, Patience patience) {
        Map<String, String> copy = Map.copyOf(awsVariables);
        return new Router(new LocalStore(), () -> S3Store.open(S3Settings.fromVariables(copy), patience));
    }

    /** Sends S3's paths to {@code remote}, and all others to {@code local}. */
    public static Store of(Store local, Store remote) {
        return new Router(local, () -> remote);
    }

    private static final class Router implements Store {
        private final Store local;
        private final Supplier<Store> connect;
        private volatile @Nullable Store remote;

        Router(Store local, Supplier<Store> connect) {
            this.local = local;
            this.connect = connect;
        }

        @Override
        public Listing listing() {
            Listing localListing = local.listing();
            return (folder, range, visitor) -> {
                if (!folder.endsWith("/")) {
                    throw new IllegalArgumentException(folder + ": a folder's path ends in a slash");
                }
                (isRemote(folder) ? storeOf(folder).listing() : localListing).visit(folder, range, visitor);
            };
        }

        @Override
        public boolean lacks(String folder) throws IOException {
            return !isRemote(folder) && local.lacks(folder);
        }

        @Override
        public void read(StoredFile file, MemorySegment into) throws IOException {
            if (into.byteSize() != file.size()) {
                throw new IllegalArgumentException(
                        file.path() + ": " + file.size() + " bytes cannot fill " + into.byteSize());
            }
            storeOf(file.path()).read(file, into);
        }

        @Override
        public byte[] read(String path, long offset, int length) throws IOException {
            return storeOf(path).read(path, offset, length);
        }

        @Override
        public byte[] read(String path) throws IOException {
            return storeOf(path).read(path);
        }

        @Override
        public void write(String path, MemorySegment content, Durability durability) throws IOException {
            storeOf(path).write(path, content, durability);
        }

        @Override
        public void delete(String path) throws IOException {
            storeOf(path).delete(path);
        }

        @Override
        public synchronized void close() {
            Store connected = remote;
            if (connected != null) {
                connected.close();
            }
        }

        private Store storeOf(String path) throws IOException {
            if (!isRemote(path)) {
                return local;
            }
            Store connected = remote;
            return connected != null ? connected : connect(path);
        }

        /** A local run should neither need AWS settings nor pay for loading the SDK. */
        private synchronized Store connect(String path) throws IOException {
            Store connected = remote;
            if (connected == null) {
                try {
                    connected = connect.get();
                } catch (RuntimeException e) {
                    throw new IOException(path + ": " + e.getMessage(), e);
                }
                remote = connected;
            }
            return connected;
        }
    }
}
