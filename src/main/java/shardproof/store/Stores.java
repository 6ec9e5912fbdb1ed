package shardproof.store;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NotDirectoryException;
import java.util.Map;
import shardproof.store.local.LocalStore;
import shardproof.store.s3.RetryPolicy;
import shardproof.store.s3.S3Settings;
import shardproof.store.s3.S3Store;

/** Opens a store that sends each path to the local disk or to S3. */
public final class Stores {
    public static final String S3_SCHEME = "s3://";

    private Stores() {}

    public static boolean isRemote(String path) {
        return path.startsWith(S3_SCHEME);
    }

    /** Whether the path names a table that is read directly, or one of its slices. */
    public static boolean isDatabase(String path) {
        return path.startsWith("postgresql://") || path.startsWith("mysql://");
    }

    /** Whether a listing failed because there is no such place or no right to look there, and not by a fault. */
    public static boolean isOffLimits(IOException failure) {
        return failure instanceof NoSuchBucketException
                || failure.getCause() instanceof AccessDeniedException
                || failure.getCause() instanceof NotDirectoryException;
    }

    /** Takes S3's endpoint, region and credentials from the standard {@code AWS_*} variables and files. */
    public static Store open() {
        return open(S3Settings.fromEnvironment(), RetryPolicy.STANDARD);
    }

    /** Takes S3's endpoint, region and keys from {@code awsVariables} alone. */
    public static Store open(Map<String, String> awsVariables) {
        return open(awsVariables, RetryPolicy.STANDARD);
    }

    public static Store open(Map<String, String> awsVariables, RetryPolicy policy) {
        return open(S3Settings.fromVariables(awsVariables), policy);
    }

    private static Store open(S3Settings settings, RetryPolicy policy) {
        return new Router(
                new LocalStore(),
                profile -> new S3Store(profile.map(settings::withProfile).orElse(settings), policy),
                settings.cap()::shareAmong);
    }

    /** Sends S3's paths to {@code remote}, and all others to {@code local}. */
    public static Store of(Store local, Store remote) {
        return new Router(local, _ -> remote, _ -> {});
    }
}
