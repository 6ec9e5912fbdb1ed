package shardproof.store;

import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One look at a store, which many threads may share. It may remember folders that it has read. */
public interface Listing {
    /**
     * Visits the files at any depth below {@code folder} that lie in {@code range}, in the store's own order, until
     * the visitor returns false. An absent folder is empty.
     *
     * <p>Ranges whose bounds ascend by {@link PathRange#precedes} visit each file exactly once between them, and a
     * visit stopped at some file continues exactly with the range after that file. Where the store's answers do not
     * bear that out, this throws.
     */
    void visit(String folder, PathRange range, Predicate<StoredFile> visitor) throws IOException;

    /** The same visit, which also tells of each real folder that it enters. An object store has none. */
    default void visitWithFolders(
            String folder, PathRange range, Predicate<StoredFile> visitor, Consumer<String> folders)
            throws IOException {
        visit(folder, range, visitor);
    }

    /** The same visit, with each file's storage class. It costs no further request. */
    default void visitWithStorage(String folder, PathRange range, BiPredicate<StoredFile, Storage> visitor)
            throws IOException {
        visit(folder, range, file -> visitor.test(file, Storage.STANDARD));
    }

    /**
     * Where the store may have kept files from a visit.
     *
     * @param shown all the paths that the visit of {@code range} saw
     * @param matters whether the caller would read the files of a folder
     * @param suspects whether a folder is so likely, and its loss so grave, that it counts wherever it could be hidden
     */
    default List<BlindSpot> blindSpots(
            String folder, PathRange range, List<String> shown, Predicate<String> matters, Predicate<String> suspects)
            throws IOException {
        return List.of();
    }
}
