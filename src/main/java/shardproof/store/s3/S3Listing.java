package shardproof.store.s3;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import shardproof.store.BlindSpot;
import shardproof.store.Listing;
import shardproof.store.PathRange;
import shardproof.store.Storage;
import shardproof.store.StoredFile;
import shardproof.store.s3.S3Page.Entry;

/**
 * Lists a range without knowing the store's order. A range ends at the very key with which the store begins the next
 * one, so no key can fall between two ranges or into both.
 */
final class S3Listing implements Listing {
    private static final Map<String, String> WITH_RESTORE_STATUS =
            Map.of("x-amz-optional-object-attributes", "RestoreStatus");

    private final S3Client client;
    private final ShadowedFolders shadows;

    S3Listing(S3Client client) {
        this.client = client;
        shadows = new ShadowedFolders(client);
    }

    @Override
    public void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException {
        visit(folder, range, Map.of(), entry -> visitor.test(entry.file()));
    }

    @Override
    public void visitWithStorage(String folder, PathRange range, BiPredicate<StoredFile, Storage> visitor)
            throws IOException {
        visit(folder, range, WITH_RESTORE_STATUS, entry -> visitor.test(entry.file(), entry.storage()));
    }

    @Override
    public List<BlindSpot> blindSpots(
            String folder, PathRange range, List<String> shown, Predicate<String> matters, Predicate<String> suspects)
            throws IOException {
        PathRange within = range.within(folder);
        return within == null
                ? List.of()
                : new BlindSpots(client, S3Path.parse(folder), within, shown, matters, suspects).find();
    }

    private void visit(String folder, PathRange range, Map<String, String> headers, Predicate<Entry> visitor)
            throws IOException {
        S3Path prefix = S3Path.parse(folder);
        PathRange within = range.within(folder);
        if (within != null) {
            var filter = new DeletedKeyFilter(client, prefix, visitor);
            new Visit(prefix, within, headers, filter).run();
            var _ = filter.flush();
        }
    }

    private final class Visit {
        private final S3Path folder;
        private final @Nullable String upTo;
        private final Map<String, String> headers;
        private final DeletedKeyFilter visitor;
        private final Retries retries;
        private @Nullable String last;

        Visit(S3Path folder, PathRange range, Map<String, String> headers, DeletedKeyFilter visitor)
                throws IOException {
            this.folder = folder;
            this.upTo = range.upTo();
            this.headers = headers;
            this.visitor = visitor;
            this.retries = client.retries(folder);
            this.last = range.after();
        }

        void run() throws IOException {
            while (!walk()) {
                disagreed();
            }
        }

        /** Returns false if the rest must be walked again. */
        private boolean walk() throws IOException {
            S3Cursor cursor = new S3Cursor(client, shadows, folder, last, S3Pager.PAGE_KEYS, headers);
            Entry file = cursor.next();
            for (; file != null && isSurelyWithin(file.path()); file = cursor.next()) {
                if (!offer(file)) {
                    return true;
                }
            }
            if (upTo == null) {
                return true;
            }
            // A key such as a-1/x is within the bound a/x in one order only, so the store decides.
            String next = firstAfter(upTo);
            for (;
                    file != null && !file.path().equals(next) && !PathRange.precedes(upTo, file.path());
                    file = cursor.next()) {
                if (!offer(file)) {
                    return true;
                }
            }
            return file == null ? next == null : beginsNextRange(file.path(), next, upTo);
        }

        /** Compares the first key that the walk left out with the first that the next range would get. */
        private boolean beginsNextRange(String leftOut, @Nullable String firstAnswer, String bound) throws IOException {
            for (String next = firstAnswer; !leftOut.equals(next); next = firstAfter(bound)) {
                if (next != null && PathRange.precedes(next, leftOut)) {
                    return false;
                }
                if (!client.exists(S3Path.parse(leftOut))) {
                    return true;
                }
                // Walking again would ask as the next range does, and so agree with its mistake.
                disagreed();
            }
            return true;
        }

        private void disagreed() throws IOException {
            retries.failed("S3's answers disagree on which file follows " + upTo);
        }

        private boolean offer(Entry file) throws IOException {
            last = file.path();
            return visitor.offer(file);
        }

        private boolean isSurelyWithin(String path) {
            return upTo == null || path.equals(upTo) || PathRange.precedes(path, upTo);
        }

        private @Nullable String firstAfter(String bound) throws IOException {
            // The next range begins with this very question, and a smaller page might be answered otherwise.
            Entry first = new S3Cursor(client, shadows, folder, bound, S3Pager.PAGE_KEYS, headers).next();
            return first == null ? null : first.path();
        }
    }
}
