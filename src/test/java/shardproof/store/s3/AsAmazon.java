package shardproof.store.s3;

import java.io.IOException;
import java.util.Map;
import shardproof.store.Place;
import shardproof.store.Store;
import shardproof.store.Stores;
import shardproof.store.local.LocalStore;

/** Opens a store that takes a test's own server for Amazon S3. */
public final class AsAmazon {
    private AsAmazon() {}

    public static Store open(Map<String, String> awsVariables) throws IOException {
        return Stores.of(
                new LocalStore(),
                new S3Store(
                        S3Settings.fromVariables(awsVariables).resolve(),
                        Place.ofAmazon("us-east-1"),
                        RetryPolicy.STANDARD,
                        Addresses.Resolver.system()));
    }
}
