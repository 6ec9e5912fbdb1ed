package shardproof.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.net.PercentEscaper;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Where a node's own settings lead a folder's path. A node derives it without a request, since any answer could come
 * from the wrong store. Names are kept in the ledger and in certificates, and operators paste them into job files:
 *
 * <pre>
 * amazon
 * https://minio.example.com:9000
 * http://127.0.0.1:9000 on db7-3fa9c1
 * /data/archive (nfs filer:/history/archive)
 * /data (ext4) + /data/archive/old (xfs) on db7-3fa9c1
 * </pre>
 */
public record Place(@JsonValue String name) implements Comparable<Place> {
    public static final Place AMAZON = new Place("amazon");

    /** Of a store that does not say. Nothing is known of what it lists or keeps. */
    public static final Place UNKNOWN = new Place("unknown");

    private static final String ON = " on ";
    private static final String AND = " + ";
    private static final Pattern AMAZONS = Pattern.compile("amazon(-cn|-us-gov)?");
    private static final Pattern MOUNT = Pattern.compile("/\\S* \\(([^\\s()]+)( \\S+)?\\)");
    private static final Pattern STACKED = Pattern.compile("(?:^| )/\\S+ \\((?:overlay|aufs|ecryptfs)[ )]");
    private static final Pattern URL = Pattern.compile("(https?|postgresql|mysql)://\\S+");
    private static final PercentEscaper WORD = new PercentEscaper("/-._:@=,~[]", false);

    /** Their sources name the same files on every machine. */
    private static final Set<String> NETWORK_TYPES =
            Set.of("nfs", "cifs", "smb3", "ceph", "lustre", "gpfs", "beegfs", "afs", "autofs");

    /** A virtual machine's host serves these, under a tag that means nothing elsewhere. */
    private static final Set<String> HOST_TYPES = Set.of("9p", "virtiofs", "vboxsf");

    /** What is known of a store by its place alone. */
    public enum Kind {
        /** Amazon's own service, over TLS. */
        AMAZON,
        /** Only file systems of the kernel, on disks or on file servers. */
        FILE_SYSTEM,
        /** Any other S3 endpoint, and any folder with a part on FUSE. */
        OTHER
    }

    /**
     * One file system that holds a part of a folder.
     *
     * @param source what is mounted, or empty where the machine and the mount point say all that lasts
     */
    public record Volume(String point, String type, String source) {
        private String name() {
            return WORD.escape(point) + " (" + WORD.escape(type) + (source.isEmpty() ? "" : " " + WORD.escape(source))
                    + ")";
        }

        private boolean isShared() {
            String host = source.replaceFirst("^//([^/]*).*|^\\[(.*)]:.*|^([^:]*):.*", "$1$2$3");
            return isNetworkType(type) && !isLoopback(host);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Place {}

    /** China and GovCloud have buckets of their own, under the same names as the other regions. */
    public static Place ofAmazon(String region) {
        return region.startsWith("cn-")
                ? new Place("amazon-cn")
                : region.startsWith("us-gov-") ? new Place("amazon-us-gov") : AMAZON;
    }

    /** Of an S3 endpoint that is not Amazon's. */
    public static Place ofEndpoint(URI endpoint) {
        String host = Ascii.toLowerCase(endpoint.getHost());
        int usualPort = endpoint.getScheme().equals("https") ? 443 : 80;
        String port = endpoint.getPort() < 0 || endpoint.getPort() == usualPort ? "" : ":" + endpoint.getPort();
        String url =
                endpoint.getScheme() + "://" + host + port + endpoint.getPath().replaceFirst("/+$", "");
        return isLoopback(host) ? onThisMachine(url) : new Place(url);
    }

    /** Of a database server, whose URL ends with its port. */
    static Place ofServer(String url) {
        return isLoopback(url.substring(url.lastIndexOf('/') + 1, url.lastIndexOf(':')))
                ? onThisMachine(url)
                : new Place(url);
    }

    /** Of a folder that lies on these volumes. */
    public static Place ofVolumes(List<Volume> volumes) {
        String names = volumes.stream().map(Volume::name).collect(Collectors.joining(AND));
        return volumes.stream().allMatch(Volume::isShared) ? new Place(names) : onThisMachine(names);
    }

    /** Whether a mount of this type has a source that names a server and a folder of it. */
    public static boolean isNetworkType(String type) {
        return NETWORK_TYPES.contains(type);
    }

    public Kind kind() {
        if (AMAZONS.matcher(name).matches()) {
            return Kind.AMAZON;
        }
        List<String> types = types();
        return !types.isEmpty() && types.stream().noneMatch(type -> type.startsWith("fuse"))
                ? Kind.FILE_SYSTEM
                : Kind.OTHER;
    }

    /** Whether no server has a part in the folder. */
    public boolean isLocalDisk() {
        return kind() == Kind.FILE_SYSTEM
                && types().stream().noneMatch(type -> isNetworkType(type) || HOST_TYPES.contains(type));
    }

    /** Whether a part of the folder lies on a mount that shows other folders' files. A container's root does not count. */
    public boolean isStacked() {
        return STACKED.matcher(name).find();
    }

    /** Whether any node could derive this name, or this name with a machine. */
    public boolean isWellFormed() {
        return kind() == Kind.AMAZON || URL.matcher(onAnyMachine().name).matches() || !types().isEmpty();
    }

    /** The same name without its machine. */
    public Place onAnyMachine() {
        return new Place(name.replaceFirst(ON + "[^\\s()]+$", ""));
    }

    /** Whether a node at {@code other} is at this place. A name without a machine admits every machine. */
    public boolean admits(Place other) {
        return equals(other) || equals(other.onAnyMachine());
    }

    @Override
    public int compareTo(Place other) {
        return name.compareTo(other.name);
    }

    @Override
    public String toString() {
        return name;
    }

    /** Empty unless this is a place of folders. */
    private List<String> types() {
        List<Matcher> mounts = Splitter.on(AND)
                .splitToStream(onAnyMachine().name)
                .map(MOUNT::matcher)
                .toList();
        return mounts.stream().allMatch(Matcher::matches)
                ? mounts.stream().map(mount -> mount.group(1)).toList()
                : List.of();
    }

    private static Place onThisMachine(String name) {
        return new Place(name + ON + WORD.escape(ThisMachine.NAME));
    }

    /** By its spelling alone: a lookup would be a request. */
    public static boolean isLoopback(String host) {
        String bare = host.replaceAll("^\\[|]$", "");
        if (!InetAddresses.isInetAddress(bare)) {
            return bare.matches("(.*\\.)?localhost(\\.localdomain)?\\.?");
        }
        var address = InetAddresses.forString(bare);
        return address.isLoopbackAddress() || address.isAnyLocalAddress();
    }
}
