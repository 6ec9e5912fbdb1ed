package shardproof.cluster;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import shardproof.api.Role;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.cluster.access.Token;
import shardproof.common.BadInputException;
import shardproof.common.LostOutputException;

/** The credentials that a cluster starts with: one for each control node, and one named after each other role. */
public record CredentialSet(Path folder) {
    private static final List<Role> SHARED = List.of(Role.WORKER, Role.OPERATOR, Role.READER);

    /** Makes whichever are missing. */
    public void complete(List<Member> controls) throws IOException {
        validate(controls, List.of());
        issueMissing(Authority.exists(folder) ? Authority.open(folder) : Authority.create(folder), controls, List.of());
    }

    /**
     * Makes a new authority and its credentials, or else none of them.
     *
     * @param sharedHosts further names of every control node, such as a load balancer's
     */
    public void create(List<Member> controls, List<String> sharedHosts) throws IOException {
        validate(controls, sharedHosts);
        List<Path> wanted = Stream.concat(
                        controls.stream().map(this::of), SHARED.stream().map(this::of))
                .map(Credential::folder)
                .toList();
        for (Path each : wanted) {
            if (Files.exists(each, LinkOption.NOFOLLOW_LINKS)) {
                throw new BadInputException(
                        each + " exists, and a new authority would not match it; choose another --dir");
            }
        }
        Authority authority = Authority.create(folder);
        List<Path> made =
                Stream.concat(wanted.stream(), Stream.of(authority.folder())).toList();
        try {
            issueMissing(authority, controls, sharedHosts);
        } catch (IOException e) {
            throw LostOutputException.takingBack(folder, e, made);
        }
    }

    private static void validate(List<Member> controls, List<String> sharedHosts) {
        controls.forEach(control -> Authority.validate(control.name(), sharedHosts));
        for (Role role : SHARED) {
            if (controls.stream().anyMatch(control -> control.name().equals(Token.label(role)))) {
                throw new BadInputException("--controls: the name '" + Token.label(role) + "' is taken by a role");
            }
        }
    }

    private void issueMissing(Authority authority, List<Member> controls, List<String> sharedHosts) throws IOException {
        for (Member control : controls) {
            if (Files.notExists(of(control).folder())) {
                authority.issue(
                        Role.CONTROL,
                        control.name(),
                        Lists.asList(control.api().getHost(), sharedHosts.toArray(String[]::new)));
            }
        }
        for (Role role : SHARED) {
            if (Files.notExists(of(role).folder())) {
                authority.issue(role, Token.label(role), List.of());
            }
        }
    }

    public Credential of(Role role) {
        return new Credential(folder.resolve(Token.label(role)));
    }

    public Credential of(Member control) {
        return new Credential(folder.resolve(control.name()));
    }
}
