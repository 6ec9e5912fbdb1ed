package shardproof.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;

/**
 * Where a database is, and who reads it. It holds no password, since the ledger and bundles copy the job.
 *
 * @param host a name, an IPv4 address, or an IPv6 address in brackets
 * @param rootCertificate a PEM file of the authorities to trust, in place of the JDK's
 */
public record DatabaseUrl(
        Engine engine,
        String user,
        String host,
        int port,
        String database,
        SslMode sslMode,
        @Nullable String rootCertificate) {
    private static final Pattern FORM = Pattern.compile("(?<scheme>postgresql|postgres|mysql)://(?<user>[^@/?#]+)"
            + "@(?<host>[A-Za-z0-9_.-]+|\\[[0-9A-Fa-f:.]+])(?::(?<port>[0-9]{1,5}))?"
            + "/(?<database>[^@/?#]+)(?:\\?(?<query>[^#]*))?");
    private static final int LAST_PORT = 65_535;

    /** libpq's modes, without those that fall back to plain text unasked. */
    public enum SslMode {
        VERIFY_FULL,
        VERIFY_CA,
        REQUIRE,
        DISABLE;

        public String text() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Throws a {@link BadInputException} that quotes no part of the text, which may hold a password anywhere. */
    public static DatabaseUrl parse(String text) {
        Matcher url = FORM.matcher(text);
        require(url.matches(), "must have the form postgresql://USER@HOST:PORT/DATABASE, or the same with mysql://");
        Engine engine = url.group("scheme").equals("mysql") ? Engine.MYSQL : Engine.POSTGRESQL;
        Map<String, String> options = options(url.group("query"));
        require(
                !url.group("user").contains(":") && !options.containsKey("password"),
                "holds a password, which the ledger and bundles would copy. Put it in the file that "
                        + engine.passwordVariable + " names");
        String mode = options.remove("sslmode");
        String rootCertificate = options.remove("sslrootcert");
        require(options.isEmpty(), "takes only the options sslmode and sslrootcert");
        int defaultPort = engine == Engine.MYSQL ? 3306 : 5432;
        int port = url.group("port") == null ? defaultPort : Integer.parseInt(url.group("port"));
        require(port >= 1 && port <= LAST_PORT, "needs a port from 1 to " + LAST_PORT);
        SslMode sslMode = mode == null ? SslMode.VERIFY_FULL : sslMode(mode);
        require(
                rootCertificate == null || sslMode == SslMode.VERIFY_FULL || sslMode == SslMode.VERIFY_CA,
                "has an sslrootcert that its sslmode would not use");
        return new DatabaseUrl(
                engine,
                decode(url.group("user")),
                url.group("host"),
                port,
                decode(url.group("database")),
                sslMode,
                rootCertificate);
    }

    /** The database, whoever reads it and however. */
    public String place() {
        return scheme() + server() + "/" + database;
    }

    /** Where the paths of its tables begin. */
    String folder() {
        return scheme() + server() + "/" + encode(database) + "/";
    }

    /** What the limits on connections and rows apply to. */
    public String server() {
        return host.toLowerCase(Locale.ROOT) + ":" + port;
    }

    /** The same, with a relative {@code sslrootcert} taken as a neighbour of this file. */
    DatabaseUrl besideFile(Path file) {
        String absolute = rootCertificate == null
                ? null
                : file.toAbsolutePath().resolveSibling(rootCertificate).toString();
        return new DatabaseUrl(engine, user, host, port, database, sslMode, absolute);
    }

    /** Reverses {@link #parse}. */
    String text() {
        return scheme() + encode(user) + "@" + host + ":" + port + "/" + encode(database) + "?sslmode=" + sslMode.text()
                + (rootCertificate == null ? "" : "&sslrootcert=" + encode(rootCertificate));
    }

    static String encode(String part) {
        return URLEncoder.encode(part, UTF_8).replace("+", "%20");
    }

    private String scheme() {
        return engine == Engine.MYSQL ? "mysql://" : "postgresql://";
    }

    private static Map<String, String> options(@Nullable String query) {
        Map<String, String> options = new HashMap<>();
        for (String option : Splitter.on('&').omitEmptyStrings().split(query == null ? "" : query)) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(option);
            require(parts.size() == 2 && !parts.getLast().isEmpty(), "has an option without a value");
            require(options.put(decode(parts.getFirst()), decode(parts.getLast())) == null, "repeats an option");
        }
        return options;
    }

    private static SslMode sslMode(String text) {
        return Stream.of(SslMode.values())
                .filter(mode -> mode.text().equals(text))
                .findFirst()
                .orElseThrow(() -> bad("needs an sslmode of verify-full, verify-ca, require or disable"));
    }

    private static String decode(String part) {
        String decoded;
        try {
            decoded = URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw bad("has a % without two hex digits after it");
        }
        // A NUL would end the name in the start-up message, and the rest would be taken for settings.
        require(decoded.chars().noneMatch(Character::isISOControl), "holds a control character");
        return decoded;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw bad(problem);
        }
    }

    private static BadInputException bad(String problem) {
        return new BadInputException("a database's URL " + problem);
    }
}
