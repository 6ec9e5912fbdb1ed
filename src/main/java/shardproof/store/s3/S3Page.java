package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import shardproof.store.Storage;
import shardproof.store.StoredFile;

/**
 * One answer to ListObjectsV2.
 *
 * @param startAfter the request's own parameter, if the store repeats it; some encode it and some do not
 * @param nextToken null on the last page
 */
record S3Page(
        List<Entry> entries,
        @Nullable String startAfter,
        @Nullable String nextToken) {
    record Entry(StoredFile file, Storage storage) {
        String path() {
            return file.path();
        }
    }

    /** Letters and digits come back the same whether or not a store encodes them. */
    private static final CharMatcher PLAIN =
            CharMatcher.inRange('0', '9').or(CharMatcher.inRange('a', 'z')).or(CharMatcher.inRange('A', 'Z'));

    private static final Pattern ESCAPE = Pattern.compile("%\\p{XDigit}{2}");

    /** Amazon warns that an answer of 200 can hold broken XML, so whatever is missing fails the page. */
    static S3Page parse(byte[] xml, S3Path bucket) throws RetryableException {
        try {
            XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
            factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
            return parse(factory.createXMLStreamReader(new StringReader(new String(xml, UTF_8))), bucket.root());
        } catch (XMLStreamException | IllegalArgumentException e) {
            throw new RetryableException("S3's listing is malformed");
        }
    }

    /** False if this page says that it starts somewhere else. */
    boolean answers(String asked) {
        if (startAfter == null) {
            return true;
        }
        String expected = PLAIN.retainFrom(asked);
        return PLAIN.retainFrom(startAfter).equals(expected)
                || PLAIN.retainFrom(ESCAPE.matcher(startAfter).replaceAll("")).equals(expected);
    }

    private static S3Page parse(XMLStreamReader xml, String root) throws XMLStreamException, RetryableException {
        Map<String, String> fields = new HashMap<>();
        List<Entry> objects = new ArrayList<>();
        xml.nextTag();
        xml.require(XMLStreamConstants.START_ELEMENT, null, "ListBucketResult");
        while (xml.hasNext()) {
            int event = xml.next();
            if (event == XMLStreamConstants.START_ELEMENT) {
                switch (xml.getLocalName()) {
                    case "Key" -> {
                        requireNoKeyLeft(fields);
                        fields.put("Key", xml.getElementText());
                    }
                    case "ETag",
                            "Size",
                            "LastModified",
                            "StorageClass",
                            "IsRestoreInProgress",
                            "IsTruncated",
                            "KeyCount",
                            "EncodingType",
                            "StartAfter",
                            "NextContinuationToken" -> fields.put(xml.getLocalName(), xml.getElementText());
                    case "CommonPrefixes" -> throw new XMLStreamException("folders in place of their files");
                    default -> {}
                }
            } else if (event == XMLStreamConstants.END_ELEMENT
                    && xml.getLocalName().equals("Contents")) {
                objects.add(takeEntry(fields));
            }
        }
        requireNoKeyLeft(fields);
        if (fields.containsKey("KeyCount") && Integer.parseInt(take(fields, "KeyCount")) != objects.size()) {
            throw new XMLStreamException("another number of keys than it counts");
        }
        // A store may say only after its keys whether it encoded them.
        UnaryOperator<String> decode = XmlElement.keyDecoder(fields.getOrDefault("EncodingType", ""));
        objects.replaceAll(object -> {
            String path = root + decode.apply(object.path());
            return new Entry(new StoredFile(path, object.file.size(), object.file.version(), true), object.storage);
        });
        boolean last = take(fields, "IsTruncated").equals("false");
        return new S3Page(objects, fields.get("StartAfter"), last ? null : take(fields, "NextContinuationToken"));
    }

    private static void requireNoKeyLeft(Map<String, String> fields) throws XMLStreamException {
        if (fields.containsKey("Key")) {
            throw new XMLStreamException("a key in an unknown element");
        }
    }

    private static Entry takeEntry(Map<String, String> fields) throws XMLStreamException {
        String version = S3Version.of(take(fields, "ETag"), take(fields, "LastModified"));
        String storageClass =
                Objects.requireNonNullElse(fields.remove("StorageClass"), Storage.STANDARD.storageClass());
        boolean restored = "false".equals(fields.remove("IsRestoreInProgress"));
        return new Entry(
                new StoredFile(take(fields, "Key"), Long.parseUnsignedLong(take(fields, "Size")), version, true),
                new Storage(storageClass, isArchiveTier(storageClass) && !restored));
    }

    static boolean isArchiveTier(String storageClass) {
        return storageClass.equals("GLACIER") || storageClass.equals("DEEP_ARCHIVE");
    }

    private static String take(Map<String, String> fields, String name) throws XMLStreamException {
        String value = fields.remove(name);
        if (value == null) {
            throw new XMLStreamException("no " + name);
        }
        return value;
    }
}
