package shardproof.common;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Messages reach the ledger and its readers, so one that quotes a URL takes it from here. */
public final class Urls {
    /** Up to the last {@code @}, since the URL may be malformed and its password may hold any character. */
    private static final Pattern LOGIN = Pattern.compile("(?s)^([A-Za-z][A-Za-z0-9+.-]*://)?.*@");

    private static final Pattern PARAMETERS = Pattern.compile("(?s)[?;#].*");

    /** A word with a password in a login or a parameter. A colon that a port follows begins none. */
    private static final Pattern WITH_PASSWORD = Pattern.compile(
            "(?i)(?<![a-z0-9+.-])[a-z][a-z0-9+.-]*+://(?:[^\\s/:]*+:(?![0-9]+/)\\S*@|\\S*[?;&]\\w*password=)[^\\s']*");

    private static final Pattern PASSWORD_OPTION = Pattern.compile("(?i)(?<=password=)[^\\s']+");

    private Urls() {}

    /** Any text, with each URL that has a password as {@link #shown}, and without any word after {@code password=}. */
    public static String withoutPasswords(String text) {
        String shortened = WITH_PASSWORD.matcher(text).replaceAll(url -> Matcher.quoteReplacement(shown(url.group())));
        return PASSWORD_OPTION.matcher(shortened).replaceAll("***");
    }

    /** The URL without its login and its parameters, either of which may hold a secret. */
    public static String shown(String url) {
        String start = PARAMETERS.matcher(url).replaceFirst("");
        if (url.indexOf('@', start.length()) >= 0) {
            // Nothing tells a password with a question mark from a parameter with an at sign.
            return LOGIN.matcher(start + "@").replaceFirst("$1***");
        }
        return LOGIN.matcher(start).replaceFirst("$1***@")
                + (start.equals(url) ? "" : url.charAt(start.length()) + "***");
    }
}
