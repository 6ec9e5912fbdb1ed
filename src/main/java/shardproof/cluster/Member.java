package shardproof.cluster;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import shardproof.cluster.access.Authority;
import shardproof.common.BadInputException;
import shardproof.log.raft.Roster;

/** A control node and where its API is. Its log is on the next port, so that one address says both. */
public record Member(String name, HostAndPort api) {
    public static final int DEFAULT_PORT = 7400;
    public static final String LIST_FORM = "NAME=HOST[:PORT],...";

    /** Reads {@value #LIST_FORM}. */
    public static List<Member> parseAll(String text) {
        List<Member> members = Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .splitToStream(text)
                .map(Member::parse)
                .toList();

        if (members.stream().map(Member::name).distinct().count() < members.size()) {
            throw new BadInputException("--controls: each control node needs a name of its own");
        }
        if (members.stream()
                        .flatMap(member -> List.of(member.api, member.log()).stream())
                        .distinct()
                        .count()
                < 2L * members.size()) {
            throw new BadInputException("--controls: each control node needs two ports of its own, PORT and PORT+1");
        }
        return members;
    }

    /** Reads {@code HOST[:PORT]}. */
    public static HostAndPort parseAddress(String text, int defaultPort) {
        try {
            HostAndPort address = HostAndPort.fromString(text).withDefaultPort(defaultPort);
            if (address.getPort() > 0 && address.getPort() < 0xffff) {
                return address;
            }
        } catch (IllegalArgumentException e) {
            // Reported below, like any other wrong form.
        }
        throw new BadInputException("'" + text + "' is not of the form HOST or HOST:PORT");
    }

    static Member ofLog(String name, String address) {
        HostAndPort log = HostAndPort.fromString(address);
        return new Member(name, HostAndPort.fromParts(log.getHost(), log.getPort() - 1));
    }

    static List<Member> ofLogs(Map<String, String> addresses) {
        return addresses.entrySet().stream()
                .map(log -> ofLog(log.getKey(), log.getValue()))
                .toList();
    }

    static String format(List<Member> members) {
        return members.stream().map(member -> member.name + "=" + member.api).collect(Collectors.joining(","));
    }

    /** For a new cluster. */
    public static void requireCount(int controls) {
        if (!Roster.FOUNDING_SIZES.contains(controls)) {
            throw new BadInputException(
                    "--controls: a cluster has 3 or 5 control nodes, or 1 for a trial, not " + controls);
        }
    }

    public String url() {
        return "https://" + api;
    }

    HostAndPort log() {
        return HostAndPort.fromParts(api.getHost(), api.getPort() + 1);
    }

    /** Reads {@code NAME=HOST[:PORT]}. */
    public static Member parse(String text) {
        List<String> parts = Splitter.on('=').trimResults().splitToList(text);
        if (parts.size() != 2) {
            throw new BadInputException("'" + text + "' is not of the form NAME=HOST:PORT");
        }
        return of(parts.getFirst(), parts.getLast());
    }

    static Member of(String name, String address) {
        var member = new Member(name, parseAddress(address, DEFAULT_PORT));
        Authority.validate(member.name, List.of(member.api.getHost()));
        return member;
    }
}
