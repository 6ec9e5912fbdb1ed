package shardproof.cluster.access;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import shardproof.api.Role;
import shardproof.common.BadInputException;
import shardproof.common.LostOutputException;
import shardproof.common.Pem;
import shardproof.common.PrivateFiles;

/**
 * Makes a cluster's credentials, each a folder beside the authority's own. It gives X.509 certificates to control nodes
 * only, so "signed by the authority" is all that a client, or a member of the log, has to check. No node needs its key.
 */
public final class Authority {
    private static final String OWN_FOLDER = "authority";
    private static final String KEY_FILE = "authority.key";
    private static final String DRAFT = ".draft-";

    private final Path folder;
    private final Credential own;
    private final PrivateKey key;
    private final Register register;

    private Authority(Path folder) {
        this.folder = folder;
        own = new Credential(folder.resolve(OWN_FOLDER));
        key = Credential.key(own.folder().resolve(KEY_FILE));
        register = new Register(own.folder());
    }

    public static boolean exists(Path folder) {
        return Files.exists(folder.resolve(OWN_FOLDER));
    }

    public static Authority open(Path folder) {
        return new Authority(folder);
    }

    public static Authority create(Path folder) throws IOException {
        if (exists(folder)) {
            throw new BadInputException(folder + " already holds a cluster's credentials");
        }
        try {
            KeyPair keys = newKeys();
            X500Principal name = new X500Principal("CN=shardproof authority " + UUID.randomUUID());
            publish(
                    folder.resolve(OWN_FOLDER),
                    Map.of(
                            Credential.AUTHORITY_FILE,
                            X509Certificates.ofAuthority(name, keys.getPublic(), keys.getPrivate()),
                            KEY_FILE,
                            pem(keys)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return new Authority(folder);
    }

    /** Its own, which makes {@link #exists} true. */
    public Path folder() {
        return own.folder();
    }

    /** Throws unless the name and hosts would do for a credential. */
    public static void validate(String name, List<String> hosts) {
        if (!name.matches(Token.NAME_PATTERN) || name.equals(OWN_FOLDER)) {
            throw new BadInputException("'" + name + "' cannot name a credential: use up to 63 letters, digits and"
                    + " . _ @ -, beginning with a letter or digit, and not '" + OWN_FOLDER + "'");
        }
        for (String host : hosts) {
            if (!InetAddresses.isInetAddress(host) && !InternetDomainName.isValid(host)) {
                throw new BadInputException("'" + host + "' is neither a host name nor an IP address");
            }
        }
    }

    /**
     * Makes a credential.
     *
     * @param hosts for a control node, every name and address by which it is reached; otherwise empty
     */
    public Credential issue(Role role, String name, List<String> hosts) throws IOException {
        return register.update(() -> issueAlone(role, name, hosts));
    }

    private Credential issueAlone(Role role, String name, List<String> hosts) throws IOException {
        validate(name, hosts);
        if ((role == Role.CONTROL) == hosts.isEmpty()) {
            throw new BadInputException("a control node's credential, and no other, names the node's hosts");
        }
        Set<String> revoked = revoked();
        if (revoked.contains(name)) {
            throw new BadInputException("the name '" + name + "' is revoked for good: choose another");
        }
        Path target = folder.resolve(name);
        if (Files.exists(target)) {
            throw new BadInputException(target + " already exists: each credential needs a name of its own");
        }
        Map<String, String> files = new HashMap<>();
        try {
            files.put(
                    Credential.AUTHORITY_FILE,
                    Pem.encode("CERTIFICATE", own.authority().getEncoded()));
            files.put(Credential.TOKEN_FILE, Token.sign(role, name, key).secret() + "\n");
            if (role == Role.CONTROL) {
                KeyPair keys = newKeys();
                files.put(Credential.KEY_FILE, pem(keys));
                files.put(Credential.CERTIFICATE_FILE, controlCertificate(name, hosts, keys.getPublic()));
                files.put(Credential.REVOKED_FILE, lines(revoked));
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        register.add(name);
        publish(target, files);
        return new Credential(target);
    }

    /**
     * Adds a name to the authority's list of revoked credentials, and to that in each control node's folder here.
     *
     * @return the control nodes' files that changed
     */
    public List<Path> revoke(String name) throws IOException {
        validate(name, List.of());
        if (!Files.exists(folder.resolve(name)) && !register.names().contains(name)) {
            throw new BadInputException(folder + " has issued no credential named '" + name
                    + "' as far as it knows. If the name is spelt right, and an earlier version or another copy of the authority made it,"
                    + " repeat with --unrecorded");
        }
        return revokeUnrecorded(name);
    }

    /** The same for any name. */
    public List<Path> revokeUnrecorded(String name) throws IOException {
        validate(name, List.of());
        return register.update(() -> revokeAlone(name));
    }

    /** The authority's own list, which every control node needs. */
    public Path revokedFile() {
        return own.folder().resolve(Credential.REVOKED_FILE);
    }

    private List<Path> revokeAlone(String name) throws IOException {
        Set<String> names = revoked();
        names.add(name);
        String content = lines(names);
        write(revokedFile(), content);
        List<Path> lists = holding(Credential.CERTIFICATE_FILE).stream()
                .map(control -> control.folder().resolve(Credential.REVOKED_FILE))
                .toList();
        for (Path list : lists) {
            write(list, content);
        }
        return lists;
    }

    /**
     * Signs the list of revoked names for the control node that has made this challenge.
     *
     * @return the file that the node needs, which is in its own folder if that is here
     */
    public Path vouch(String challenge) throws IOException {
        Path node = folder.resolve(Voucher.nodeOf(challenge));
        Path file = (Files.isDirectory(node) ? node : own.folder()).resolve(Credential.VOUCHER_FILE);
        try {
            write(file, Voucher.sign(challenge, revoked(), key).text());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        return file;
    }

    /**
     * Signs the authority's certificate and the control nodes' anew, for the same keys and hosts. Old and new copies trust
     * each other, so they can be handed out one by one.
     *
     * @return the folders to hand out, which leaves out the authority and what is revoked
     */
    public List<Path> renew() throws IOException {
        return register.update(this::renewAlone);
    }

    private List<Path> renewAlone() throws IOException {
        List<Credential> all = holding(Credential.AUTHORITY_FILE);
        try {
            X509Certificate old = own.authority();
            String root = X509Certificates.ofAuthority(old.getSubjectX500Principal(), old.getPublicKey(), key);
            for (Credential credential : all) {
                write(credential.folder().resolve(Credential.AUTHORITY_FILE), root);
            }
            for (Credential control : holding(Credential.CERTIFICATE_FILE)) {
                X509Certificate node = control.nodeCertificate();
                List<String> hosts = node.getSubjectAlternativeNames().stream()
                        .map(typeAndName -> String.valueOf(typeAndName.get(1)))
                        .toList();
                write(
                        control.folder().resolve(Credential.CERTIFICATE_FILE),
                        controlCertificate(control.token().name(), hosts, node.getPublicKey()));
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        Set<String> revoked = revoked();
        return all.stream()
                .map(Credential::folder)
                .filter(each -> !each.equals(own.folder())
                        && !revoked.contains(each.getFileName().toString()))
                .toList();
    }

    /** The names in any list here, so that one lost list loses none. */
    public Set<String> revoked() throws IOException {
        Set<String> names = new TreeSet<>();
        holding(Credential.REVOKED_FILE).forEach(credential -> names.addAll(credential.revoked()));
        return names;
    }

    /** The credentials here, the authority's own included, that have a file of this name. */
    private List<Credential> holding(String file) throws IOException {
        try (Stream<Path> credentials = Files.list(folder)) {
            return credentials
                    .filter(credential -> !credential.getFileName().toString().startsWith(DRAFT))
                    .filter(credential -> Files.exists(credential.resolve(file)))
                    .sorted()
                    .map(Credential::new)
                    .toList();
        }
    }

    private static void write(Path file, String content) throws IOException {
        try {
            PrivateFiles.replace(file, content.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw LostOutputException.of(file, e);
        }
    }

    private static String lines(Set<String> names) {
        return String.join("\n", names) + "\n";
    }

    /** The folder appears whole or not at all. */
    private static void publish(Path target, Map<String, String> files) throws IOException {
        Path draft = target.resolveSibling(DRAFT + UUID.randomUUID());
        try {
            PrivateFiles.createFolder(draft);
            for (Map.Entry<String, String> file : files.entrySet()) {
                PrivateFiles.replace(
                        draft.resolve(file.getKey()), file.getValue().getBytes(StandardCharsets.UTF_8));
            }
            PrivateFiles.rename(draft, target);
        } catch (IOException e) {
            throw LostOutputException.takingBack(target, e, List.of(draft));
        }
    }

    private String controlCertificate(String name, List<String> hosts, PublicKey subject)
            throws GeneralSecurityException, IOException {
        return X509Certificates.ofControlNode(name, hosts, subject, own.authority(), key);
    }

    /** P-256, because browsers take no Ed25519 certificate. */
    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static String pem(KeyPair keys) {
        return Pem.encode(Credential.KEY_LABEL, keys.getPrivate().getEncoded());
    }
}
