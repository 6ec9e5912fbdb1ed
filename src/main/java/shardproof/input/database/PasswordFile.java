package shardproof.input.database;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import shardproof.common.BadInputException;
import shardproof.common.Code;
import shardproof.input.InputException;
import shardproof.job.DatabaseUrl;
import shardproof.job.Engine;

/** Lines of {@code host:port:database:user:password}, as libpq reads them. The first line that matches counts. */
final class PasswordFile {
    private PasswordFile() {}

    /** Returns null if there is no file or no line for this URL, since a server may ask for no password. */
    static @Nullable String find(DatabaseUrl url, Map<String, String> environment) throws InputException {
        Path file = locate(url.engine(), environment);
        if (file == null) {
            return null;
        }
        String text;
        try {
            text = Files.readString(file);
        } catch (IOException e) {
            throw new InputException(
                    Code.CREDENTIALS,
                    "the password file " + BadInputException.unreadable(file, e).getMessage());
        }
        List<String> wanted = List.of(
                url.host().replaceAll("[\\[\\]]", ""), Integer.toString(url.port()), url.database(), url.user());
        return text.replaceFirst("^\uFEFF", "")
                .lines()
                .filter(line -> !line.startsWith("#"))
                .map(PasswordFile::fields)
                .filter(fields -> fields.size() > wanted.size()
                        && IntStream.range(0, wanted.size())
                                .allMatch(index -> fields.get(index).equals("*")
                                        || unescape(fields.get(index)).equals(wanted.get(index))))
                .map(fields -> unescape(fields.get(wanted.size())))
                .findFirst()
                .orElse(null);
    }

    private static @Nullable Path locate(Engine engine, Map<String, String> environment) {
        String named = environment.getOrDefault(engine.passwordVariable, "");
        if (!named.isEmpty()) {
            return Path.of(named);
        }
        String home = environment.get("HOME");
        return engine == Engine.POSTGRESQL && home != null && Files.exists(Path.of(home, ".pgpass"))
                ? Path.of(home, ".pgpass")
                : null;
    }

    /** The fields keep their backslashes, since an escaped star is no wildcard. */
    private static List<String> fields(String line) {
        List<String> fields = new ArrayList<>();
        int start = 0;
        for (int at = 0; at < line.length(); at += line.charAt(at) == '\\' ? 2 : 1) {
            if (line.charAt(at) == ':') {
                fields.add(line.substring(start, at));
                start = at + 1;
            }
        }
        fields.add(line.substring(start));
        return fields;
    }

    private static String unescape(String field) {
        return field.replaceAll("\\\\(.)", "$1");
    }
}
