package shardproof.store;

import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lists a range without knowing the store's order. A range ends at the very key with which the store begins the next
 * one, so no key can fall between two ranges or into both.
 */
final class S3Listing implements Listing {
    private static final int PAGE_KEYS = 1000;
    private static final int PROBE_KEYS = 3;

    private final S3Http http;

    S3Listing(S3Http http) {
        this.http = http;
    }

    @Override
    public void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException {
        S3Path prefix = S3Path.parse(folder);
        PathRange within = range.within(folder);
        if (within != null) {
            new Visit(prefix, within, visitor).run();
        }
    }

    private final class Visit {
        private final S3Path folder;
        private final @Nullable String upTo;
        private final Predicate<StoredFile> visitor;
        private final Retries retries;
        private @Nullable String last;

        Visit(S3Path folder, PathRange range, Predicate<StoredFile> visitor) {
            this.folder = folder;
            this.upTo = range.upTo();
            this.visitor = visitor;
            this.retries = http.retries(folder);
            this.last = range.after();
        }

        void run() throws IOException {
            while (!walk()) {
                disagreed();
            }
        }

        /** Returns false if the rest must be walked again. */
        private boolean walk() throws IOException {
            S3Cursor cursor = new S3Cursor(http, folder, last, PAGE_KEYS);
            StoredFile file = cursor.next();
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
                S3Path witness = S3Path.parse(leftOut);
                if (!http.retries(witness).run(() -> http.exists(witness))) {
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

        private boolean offer(StoredFile file) {
            last = file.path();
            return visitor.test(file);
        }

        private boolean isSurelyWithin(String path) {
            return upTo == null || path.equals(upTo) || PathRange.precedes(path, upTo);
        }

        private @Nullable String firstAfter(String bound) throws IOException {
            StoredFile first = new S3Cursor(http, folder, bound, PROBE_KEYS).next();
            return first == null ? null : first.path();
        }
    }
}
