package shardproof.input;

import shardproof.store.StoredFile;

/**
 * The least part of an input that is read, remembered and voided as a whole.
 *
 * @param file the file that holds the rows. Rows that lie in no file have a unique name in place of the path, and a
 *     checksum in place of the version.
 * @param text all else that decides the rows, such as a table's deletes and binding of columns, in a form that only
 *     the input reads. Equal facts must give equal text. It may quote values, so it belongs in no evidence.
 */
public record Split(StoredFile file, SplitDetails text) {
    public Split(StoredFile file, String details) {
        this(file, SplitDetails.of(details));
    }

    /** A file that is all there is to know. */
    public static Split of(StoredFile file) {
        return new Split(file, SplitDetails.NONE);
    }

    public String details() {
        return text.toString();
    }

    /** How manifests and task ids name the split. It covers all that {@link Input#open} is given. */
    public StoredFile identity() {
        return text.isEmpty() ? file : file.logical(text.sha256());
    }
}
