package shardproof.format.keys;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridEncoder;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;

/** One page of a column whose values are lists of texts. Many keys share a file, so each text is stored once, in a dictionary. */
final class TextLists {
    private static final int EMPTY = -1;
    private static final int FIRST_SLAB_BYTES = 1 << 10;
    private static final int SLAB_BYTES = 1 << 20;

    private final Map<String, Integer> numbers = new HashMap<>();
    private final PlainPage dictionary = new PlainPage();

    /** For each element its number, and whether it continues a list. An empty list has one entry too. */
    private final PlainPage entries = new PlainPage();

    private int entryCount;

    /** A dictionary of so many {@code texts}, and a data page of so many {@code entries}, in Parquet's encodings. */
    record Pages(ByteBuffer dictionary, int texts, ByteBuffer data, int entries) {}

    static Type type(String name) {
        return Types.requiredList()
                .requiredElement(BINARY)
                .as(LogicalTypeAnnotation.stringType())
                .named(name);
    }

    void add(List<String> texts) {
        if (texts.isEmpty()) {
            addEntry(EMPTY, 0);
        }
        for (int index = 0; index < texts.size(); index++) {
            addEntry(numbers.computeIfAbsent(texts.get(index), this::enter), Math.min(index, 1));
        }
    }

    /** Gives the lists, which are valid until the next is added, and begins another page. */
    Pages take() throws IOException {
        if (numbers.isEmpty()) {
            // Some readers refuse an empty dictionary.
            numbers.put("", enter(""));
        }
        int width = Math.max(1, BytesUtils.getWidthFromMaxInt(numbers.size() - 1));
        try (var repetitions = encoder(1);
                var definitions = encoder(1);
                var values = encoder(width)) {
            for (var held = entries.take().order(ByteOrder.LITTLE_ENDIAN); held.hasRemaining(); ) {
                int number = held.getInt();
                repetitions.writeInt(held.getInt());
                definitions.writeInt(number == EMPTY ? 0 : 1);
                if (number != EMPTY) {
                    values.writeInt(number);
                }
            }
            var data = new ByteArrayOutputStream();
            BytesInput.concat(
                            sized(repetitions.toBytes()),
                            sized(definitions.toBytes()),
                            BytesInput.from(new byte[] {(byte) width}),
                            values.toBytes())
                    .writeAllTo(data);
            var pages = new Pages(dictionary.take(), numbers.size(), ByteBuffer.wrap(data.toByteArray()), entryCount);
            numbers.clear();
            entryCount = 0;
            return pages;
        }
    }

    private void addEntry(int number, int repetition) {
        entries.add(number);
        entries.add(repetition);
        entryCount++;
    }

    private int enter(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        dictionary.addSized(bytes, 0, bytes.length);
        return numbers.size();
    }

    private static RunLengthBitPackingHybridEncoder encoder(int width) {
        return new RunLengthBitPackingHybridEncoder(
                width, FIRST_SLAB_BYTES, SLAB_BYTES, HeapByteBufferAllocator.getInstance());
    }

    private static BytesInput sized(BytesInput levels) {
        return BytesInput.concat(BytesInput.fromInt(Math.toIntExact(levels.size())), levels);
    }
}
