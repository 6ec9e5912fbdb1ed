package shardproof.common;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;

/**
 * A weakness of some engines that a sound archive meets, as a status and a certificate state it. It holds only text, so that
 * every version can read what another has written.
 *
 * @param kind names the weakness, for programs
 * @param columns the first few that meet it; none if it concerns whole files
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ReadWarning(String kind, List<String> columns, List<String> engines, String finding, String cure) {
    public static final int MOST_COLUMNS = 10;

    public static final String ADVICE =
            "The archive still determines every value, so this stops no deletion. If such an"
                    + " engine rewrites it, keep the old files until an audit passes.";

    public ReadWarning {
        columns = List.copyOf(columns);
        engines = List.copyOf(engines);
    }

    public String headline() {
        return "Warning: " + finding;
    }

    public String action() {
        return ADVICE + " To avoid the risk, " + Character.toLowerCase(cure.charAt(0)) + cure.substring(1) + ".";
    }
}
