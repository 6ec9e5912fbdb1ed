package shardproof.common;

import java.util.Base64;
import java.util.Optional;

/** The text form of keys and certificates that OpenSSL reads. */
public final class Pem {
    private static final int LINE_CHARACTERS = 64;

    private Pem() {}

    public static String encode(String label, byte[] der) {
        String lines = Base64.getMimeEncoder(LINE_CHARACTERS, new byte[] {'\n'}).encodeToString(der);
        return begin(label) + "\n" + lines + "\n" + end(label) + "\n";
    }

    /**
     * The content of the first block with this label, whatever stands around it.
     *
     * @throws IllegalArgumentException if that is not Base64
     */
    public static Optional<byte[]> decode(String label, String text) {
        int begin = text.indexOf(begin(label));
        int content = begin + begin(label).length();
        int end = text.indexOf(end(label), content);
        return begin < 0 || end < 0
                ? Optional.empty()
                : Optional.of(Base64.getMimeDecoder().decode(text.substring(content, end)));
    }

    public static String begin(String label) {
        return "-----BEGIN " + label + "-----";
    }

    private static String end(String label) {
        return "-----END " + label + "-----";
    }
}
