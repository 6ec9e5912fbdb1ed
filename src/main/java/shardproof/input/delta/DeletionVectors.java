package shardproof.input.delta;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import org.roaringbitmap.RoaringBitmap;
import shardproof.format.FileFault;
import shardproof.input.InputException;
import shardproof.input.table.DeletedRows;
import shardproof.input.table.TableFaults;
import shardproof.input.table.TableFolder;
import shardproof.store.StoredFile;
import tools.jackson.databind.JsonNode;

/**
 * Reads a data file's deletion vector, which lies in its action or in a file of vectors.
 */
record DeletionVectors(TableFolder table) {
    private static final String Z85 =
            "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
    private static final byte FILE_VERSION = 1;
    private static final int Z85_WORD = 5;
    private static final int UUID_CHARACTERS = 20;

    RoaringBitmap of(FileAction add) throws IOException {
        JsonNode vector = add.deletionVector();
        if (!vector.isObject()) {
            return new RoaringBitmap();
        }
        String kind = add.text(vector, "storageType");
        String text = add.text(vector, "pathOrInlineDv");
        long bytes = add.count(vector, "sizeInBytes");
        long rows = add.count(vector, "cardinality");
        if (kind.equals("i")) {
            return DeletedRows.ofVector(add.statedIn(), decode(add, text), rows);
        }
        StoredFile file = table.require(path(add, kind, text), -1);

        long offset = vector.hasNonNull("offset") ? add.count(vector, "offset") : 0;
        // Spark goes straight to the vector, and delta-rs tests the file's first byte.
        if (offset > 0 && table.read(file, 0, 1)[0] != FILE_VERSION) {
            throw TableFaults.damaged(file.path(), "it does not begin as a file of deletion vectors does");
        }
        return DeletedRows.ofFramedVector(file.path(), table.read(file, offset, bytes + DeletedRows.FRAME_BYTES), rows);
    }

    /** Empty unless the file has a vector, and that lies in a file. */
    Optional<String> pathOf(FileAction add) throws InputException {
        JsonNode vector = add.deletionVector();
        String kind = vector.isObject() ? add.text(vector, "storageType") : "i";
        return kind.equals("i") ? Optional.empty() : Optional.of(path(add, kind, add.text(vector, "pathOrInlineDv")));
    }

    private String path(FileAction add, String kind, String text) throws InputException {
        if (kind.equals("p")) {
            return add.resolve(table, table.root(), text);
        }
        if (!kind.equals("u")) {
            throw TableFaults.unsupported(
                    add.statedIn(), "a deletion vector has the storage type " + FileFault.quote(kind));
        }
        int prefix = text.length() - UUID_CHARACTERS;
        if (prefix < 0) {
            throw malformed(add);
        }
        ByteBuffer id = decode(add, text.substring(prefix));
        return table.pathOf(table.root() + text.substring(0, prefix) + (prefix > 0 ? "/" : "") + "deletion_vector_"
                + new UUID(id.getLong(), id.getLong()) + ".bin");
    }

    /** Z85 spells each four bytes as five digits to the base 85. */
    private static ByteBuffer decode(FileAction add, String text) throws InputException {
        if (text.length() % Z85_WORD != 0 || text.chars().anyMatch(digit -> Z85.indexOf(digit) < 0)) {
            throw malformed(add);
        }
        ByteBuffer bytes = ByteBuffer.allocate(text.length() / Z85_WORD * Integer.BYTES);
        for (int at = 0; at < text.length(); at += Z85_WORD) {
            bytes.putInt(text.substring(at, at + Z85_WORD)
                    .chars()
                    .reduce(0, (word, digit) -> word * Z85.length() + Z85.indexOf(digit)));
        }
        return bytes.flip();
    }

    private static InputException malformed(FileAction add) {
        return TableFaults.damaged(add.statedIn(), "the name or the content of a deletion vector cannot be decoded");
    }
}
