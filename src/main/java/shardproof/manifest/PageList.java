package shardproof.manifest;

import com.google.common.base.Strings;
import com.google.common.collect.MapMaker;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Spliterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Packed;
import shardproof.common.Sha256;
import shardproof.common.Spilled;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;

/**
 * The pages of a source, which the ledger keeps for as long as a verdict or an obligation names them. They are on the heap
 * only while somebody reads them, and equal lists share one copy.
 */
public final class PageList extends AbstractList<Page> {
    /** Under this attribute of a JSON reader or writer, long lists are {@link Packed}. Whatever is signed or hashed needs them as plain JSON. */
    public static final String IN_SNAPSHOT = "packed pages";

    private static final int MOST_ON_HEAP = 4;
    private static final Spilled.Area AREA = new Spilled.Area();
    private static final Map<String, PageList> BY_FRAME =
            new MapMaker().weakValues().makeMap();

    private final Packed packed;
    private final int size;
    private final int hashCode;
    private final String folder;
    private volatile WeakReference<List<Page>> loaded = new WeakReference<>(null);

    private PageList(Packed packed, List<Page> pages) {
        this.packed = packed;
        size = pages.size();
        hashCode = pages.hashCode();
        folder = folderOf(pages);
    }

    /** An equal list that never changes. */
    public static List<Page> copyOf(List<Page> pages) {
        if (pages instanceof PageList) {
            return pages;
        }
        List<Page> copy = List.copyOf(pages);
        if (copy.size() <= MOST_ON_HEAP) {
            return copy;
        }
        byte[] frame = Packed.frameOf(copy);
        return BY_FRAME.computeIfAbsent(Sha256.hex(frame), _ -> new PageList(new Packed(frame, AREA), copy));
    }

    /** The deepest folder that holds all files of these pages, of which there must be some. It loads none. */
    public static String folderOf(List<Page> pages) {
        if (pages instanceof PageList list) {
            return list.folder;
        }
        String common = pages.stream()
                .flatMap(page -> Stream.of(page.span().first(), page.span().last()))
                .reduce(Strings::commonPrefix)
                .orElseThrow();
        return common.substring(0, common.lastIndexOf('/') + 1);
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Page get(int index) {
        return load().get(index);
    }

    @Override
    public Iterator<Page> iterator() {
        return load().iterator();
    }

    @Override
    public ListIterator<Page> listIterator(int index) {
        return load().listIterator(index);
    }

    @Override
    public Spliterator<Page> spliterator() {
        return load().spliterator();
    }

    @Override
    public List<Page> subList(int from, int to) {
        return load().subList(from, to);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return !(other instanceof PageList list && list.hashCode != hashCode) && super.equals(other);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    private List<Page> load() {
        List<Page> pages = loaded.get();
        if (pages == null) {
            pages = parse(packed);
            loaded = new WeakReference<>(pages);
        }
        return pages;
    }

    private static List<Page> parse(Packed packed) {
        return List.of(packed.parse(Page[].class));
    }

    /** See {@link #IN_SNAPSHOT}. */
    public static final class PagesSerializer extends ValueSerializer<List<Page>> {
        @Override
        public void serialize(List<Page> pages, JsonGenerator out, SerializationContext context) {
            context.writeValue(
                    out,
                    (pages instanceof PageList list && context.getAttribute(IN_SNAPSHOT) != null)
                            ? list.packed
                            : pages.toArray(Page[]::new));
        }
    }

    /** Reads either form. */
    public static final class PagesDeserializer extends ValueDeserializer<List<Page>> {
        @Override
        public List<Page> deserialize(JsonParser in, DeserializationContext context) {
            if (!in.hasToken(JsonToken.VALUE_STRING) || context.getAttribute(IN_SNAPSHOT) == null) {
                return List.of(context.readValue(in, Page[].class));
            }
            byte[] frame = in.getBinaryValue();
            return BY_FRAME.computeIfAbsent(Sha256.hex(frame), _ -> {
                Packed packed = new Packed(frame, AREA);
                return new PageList(packed, parse(packed));
            });
        }
    }
}
