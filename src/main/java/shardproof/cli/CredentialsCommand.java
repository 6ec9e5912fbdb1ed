package shardproof.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import shardproof.api.Role;
import shardproof.cli.output.Text;
import shardproof.cluster.CredentialSet;
import shardproof.cluster.Member;
import shardproof.cluster.access.Authority;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;

/** {@code credentials init}, {@code add}, {@code renew}, {@code revoke} and {@code vouch}. They print paths, never secrets. */
@Command(description = "Make, renew, revoke and vouch for a cluster's credentials.")
@SuppressWarnings("NullAway.Init") // picocli fills the fields.
final class CredentialsCommand {
    @Spec
    CommandSpec spec;

    static final class Folder {
        @Option(
                names = "--dir",
                paramLabel = "DIR",
                required = true,
                description = "The folder of all credentials. A local cluster has one, named 'credentials'.")
        Path path;
    }

    @Command(
            name = "init",
            description = "Make a new cluster's authority, a credential for each control node, and one each for"
                    + " workers, operators and readers.")
    int init(
            @Mixin Folder folder,
            @Option(
                            names = "--controls",
                            paramLabel = Member.LIST_FORM,
                            required = true,
                            description = "The control nodes, as 'node control' takes them.")
                    String controls,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            split = ",",
                            description =
                                    "A further name under which every control node is reached, such as a load balancer's.")
                    @Nullable
                    List<String> hosts)
            throws IOException {
        List<Member> members = Member.parseAll(controls);
        Member.requireCount(members.size());
        if (Authority.exists(folder.path)) {
            throw new BadInputException(folder.path + " already holds a cluster's credentials; see 'credentials add'");
        }
        var set = new CredentialSet(folder.path);
        set.create(members, Objects.requireNonNullElse(hosts, List.of()));
        members.forEach(
                member -> say(set.of(member).folder(), "copy to " + member.api().getHost()));
        say(set.of(Role.WORKER).folder(), "copy to every worker");
        say(set.of(Role.OPERATOR).folder(), "verifies, checks and releases");
        say(set.of(Role.READER).folder(), "reads verdicts, the status page and metrics");
        say(folder.path.resolve("authority"), "makes more credentials: keep it off the nodes");
        return ExitCode.OK;
    }

    @Command(name = "add", description = "Make one more credential. It works at once, with no change on any node.")
    int add(
            @Mixin Folder folder,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "What the history calls it.")
                    String name,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            required = true,
                            description = "control, worker, operator or reader.")
                    Role role,
            @Option(
                            names = "--host",
                            paramLabel = "HOST",
                            split = ",",
                            description = "For a control node: each name and address by which it is reached.")
                    @Nullable
                    List<String> hosts)
            throws IOException {
        Credential credential =
                Authority.open(folder.path).issue(role, name, Objects.requireNonNullElse(hosts, List.of()));
        say(credential.folder(), "its holder sets " + Credential.VARIABLE + " to this folder");
        return ExitCode.OK;
    }

    @Command(name = "renew", description = "Make the certificates valid for ten more years. Keys and tokens stay.")
    int renew(@Mixin Folder folder) throws IOException {
        for (Path credential : Authority.open(folder.path).renew()) {
            say(credential, "copy to its holder; a control node takes it at its next start");
        }
        return ExitCode.OK;
    }

    @Command(
            name = "revoke",
            description = "Have the control nodes refuse a credential for good. Revoking one that a worker has used"
                    + " voids every verdict and drops all finished work.")
    int revoke(
            @Mixin Folder folder,
            @Option(names = "--name", paramLabel = "NAME", required = true, description = "The credential's name.")
                    String name,
            @Option(names = "--unrecorded", description = "Revoke a name of which this authority has no record.")
                    boolean unrecorded)
            throws IOException {
        Authority authority = Authority.open(folder.path);
        for (Path list : unrecorded ? authority.revokeUnrecorded(name) : authority.revoke(name)) {
            say(list, "copy into that node's credential, unless it runs from this folder");
        }
        say(authority.revokedFile(), "copy into the credential of each control node that is not listed here");
        return ExitCode.OK;
    }

    @Command(
            name = "vouch",
            description = "Tell a control node that has lost its folder who is revoked, while other nodes are down.")
    int vouch(
            @Mixin Folder folder,
            @Option(
                            names = "--challenge",
                            paramLabel = "CODE",
                            required = true,
                            description = "The code that the waiting node prints.")
                    String challenge)
            throws IOException {
        Authority authority = Authority.open(folder.path);
        Set<String> revoked = authority.revoked();
        say(authority.vouch(challenge), "copy into that node's credential, unless it runs from this folder");
        say(
                authority.revokedFile(),
                "vouched for: " + (revoked.isEmpty() ? "nobody is revoked" : String.join(", ", revoked)));
        return ExitCode.OK;
    }

    private void say(Path path, String purpose) {
        spec.commandLine().getOut().printf("%-32s  %s%n", Text.visible(path.toString()), purpose);
    }
}
