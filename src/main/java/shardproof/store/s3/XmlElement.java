package shardproof.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** A part of a small answer of S3. Names are without their namespace. */
record XmlElement(Element element) {
    static XmlElement parse(byte[] xml) throws RetryableException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            // The standard handler prints each error too.
            builder.setErrorHandler(new DefaultHandler());
            return new XmlElement(builder.parse(new ByteArrayInputStream(xml)).getDocumentElement());
        } catch (SAXException | IOException e) {
            throw new RetryableException("S3's answer is malformed");
        } catch (ParserConfigurationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Sends the request until its answer is an element of this name. */
    static XmlElement ask(S3Client client, S3Request request, String root) throws IOException {
        var sender = new PageSender(client);
        return client.retries(request.path()).run(() -> {
            XmlElement answer = parse(sender.send(request));
            if (!answer.name().equals(root)) {
                throw new RetryableException("S3 sent " + answer.name() + " in place of " + root);
            }
            return answer;
        });
    }

    /** Undoes the encoding that a listing declares for its keys. */
    UnaryOperator<String> keyDecoder() throws RetryableException {
        return keyDecoder(text("EncodingType").orElse(""));
    }

    static UnaryOperator<String> keyDecoder(String encoding) throws RetryableException {
        return switch (encoding) {
            case "" -> key -> key;
            case "url" -> key -> URLDecoder.decode(key, UTF_8);
            default -> throw new RetryableException("S3's listing has an unknown encoding");
        };
    }

    String name() {
        return element.getLocalName();
    }

    String text() {
        return element.getTextContent();
    }

    /** The elements directly below this one. */
    Stream<XmlElement> children() {
        return Stream.iterate(element.getFirstChild(), Objects::nonNull, Node::getNextSibling)
                .filter(Element.class::isInstance)
                .map(node -> new XmlElement((Element) node));
    }

    Stream<XmlElement> children(String name) {
        return children().filter(child -> child.name().equals(name));
    }

    /** Describes each element directly below this one that has none of these names. */
    Stream<String> childrenBesides(Set<String> known) {
        return children().filter(child -> !known.contains(child.name())).map(child -> child.name() + " in " + name());
    }

    /** The elements of this name at any depth. */
    Stream<XmlElement> all(String name) {
        NodeList found = element.getElementsByTagNameNS("*", name);
        return IntStream.range(0, found.getLength()).mapToObj(index -> new XmlElement((Element) found.item(index)));
    }

    Optional<String> text(String name) {
        return all(name).findFirst().map(XmlElement::text);
    }

    /** @throws NumberFormatException if the element holds another text */
    Optional<Long> number(String name) {
        return text(name).map(text -> Long.parseLong(text.strip()));
    }

    /**
     * A bare date stands for its midnight in UTC.
     *
     * @throws java.time.DateTimeException if the element holds another text
     */
    Optional<Instant> time(String name) {
        return text(name)
                .map(String::strip)
                .map(text -> Instant.parse(text.contains("T") ? text : text + "T00:00:00Z"));
    }
}
