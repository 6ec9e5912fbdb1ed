package shardproof.cli;

import com.github.luben.zstd.util.Native;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import shardproof.cluster.ControlNode;
import shardproof.cluster.LocalCluster;
import shardproof.cluster.Member;
import shardproof.cluster.WorkerNode;
import shardproof.cluster.access.Credential;
import shardproof.common.BadInputException;
import shardproof.common.Json;
import shardproof.common.Parallel;
import shardproof.job.Locations;
import shardproof.log.raft.Recovery;

/** {@code node control} and {@code node worker}. */
@Command(
        description = "Run one node of a cluster, in the foreground.",
        subcommands = {NodeCommand.Control.class, NodeCommand.Worker.class})
final class NodeCommand {
    static final String RECOVER_HELP = "After the loss of a majority, go on from one control node's log."
            + " This voids every verdict until its job is verified again.";
    static final String LOST_HELP =
            "With --recover: control nodes whose disks are gone for good. The recovery names those that it needs.";
    static final String RELIST_HELP =
            "How often to list the stores and void by itself: 90s, 2h, or 0 for never (default: 15m).";

    static @Nullable Recovery recovery(@Nullable String reason, Set<String> lost) {
        if (reason == null && !lost.isEmpty()) {
            throw new BadInputException("--lost goes with --recover REASON");
        }
        return reason == null ? null : new Recovery(reason, lost);
    }

    /** What both kinds of node take and do. */
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    abstract static class Node extends Subcommand {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "This node's own folder.")
        Path folder;

        @Option(
                names = "--credential",
                paramLabel = "DIR",
                description = "This node's credential (default: the variable " + Credential.VARIABLE + ").")
        @Nullable
        Path credentialFolder;

        abstract Closeable start(Credential credential) throws IOException;

        @Override
        public Integer call() throws IOException, InterruptedException {
            System.setProperty("org.slf4j.simpleLogger.log.shardproof", "info");
            System.setProperty("org.slf4j.simpleLogger.showDateTime", "true");
            System.setProperty("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
            // A node that lost a thread to an Error may look well and do nothing. A restart is always safe.
            Main.haltIfAThreadDiesOf(Error.class);
            loadZstandard();
            // A control node has no orderly stop: a signal ends it as a crash would, so there is one way to come back.
            try (Closeable _ = start(
                    credentialFolder == null ? Credential.from(System.getenv()) : new Credential(credentialFolder))) {
                new CountDownLatch(1).await();
            }
            return ExitCode.OK;
        }
    }

    /** Its classes would unpack it on their first use, and stay unusable if the disk were full at that moment. */
    private static void loadZstandard() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException(
                    "the Zstandard library cannot be loaded from " + System.getProperty("java.io.tmpdir")
                            + ". Make room there, or name another folder with -Djava.io.tmpdir in SHARDPROOF_JAVA_OPTS: "
                            + e.getMessage(),
                    e);
        }
    }

    @Command(name = "control", description = "Run a control node. Its credential says which of --controls it is.")
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Control extends Node {
        @Option(
                names = "--controls",
                paramLabel = Member.LIST_FORM,
                required = true,
                description =
                        "The control nodes, this one included. Once the cluster exists, only 'members' changes them. Each serves HTTPS on PORT (default: "
                                + Member.DEFAULT_PORT + ") and the log on PORT+1.")
        String controls;

        @Option(
                names = "--work",
                paramLabel = "URL",
                required = true,
                converter = WorkStore.class,
                description = "The work store: s3://bucket/prefix, or a folder that every node has at the same path.")
        String work;

        @Option(
                names = "--listen",
                paramLabel = "HOST[:PORT]",
                description = "Where to bind, if not at this node's address in --controls.")
        @Nullable
        String listen;

        @Option(names = "--relist-every", paramLabel = "TIME", converter = Time.class, description = RELIST_HELP)
        Duration relistEvery = LocalCluster.DEFAULT_RELIST_EVERY;

        @Option(names = "--recover", paramLabel = "REASON", converter = Reason.class, description = RECOVER_HELP)
        @Nullable
        String recover;

        @Option(names = "--lost", paramLabel = "NODE", split = ",", description = LOST_HELP)
        Set<String> lost = new HashSet<>();

        @Override
        Closeable start(Credential credential) throws IOException {
            return ControlNode.start(new ControlNode.Config(
                    folder, credential, Member.parseAll(controls), listen, work, relistEvery, recovery(recover, lost)));
        }
    }

    @Command(name = "worker", description = "Run a worker. It may join and leave at any time.")
    @SuppressWarnings("NullAway.Init") // picocli fills the fields.
    static final class Worker extends Node {
        private static final int MAX_SLOTS = 1024;

        @Option(
                names = "--server",
                paramLabel = "URL[,URL...]",
                required = true,
                description = "The control nodes, as https://HOST:PORT.")
        String servers;

        @Option(
                names = "--name",
                paramLabel = "NAME",
                description = "A name that no other worker has (default: from the host and DIR).")
        @Nullable
        String name;

        @Option(names = "--slots", paramLabel = "N", description = "Cores to keep busy (default: all).")
        int slots = Runtime.getRuntime().availableProcessors();

        @Override
        Closeable start(Credential credential) throws IOException {
            if (slots < 1 || slots > MAX_SLOTS) {
                throw new BadInputException("--slots: give 1 to " + MAX_SLOTS + ", not " + slots);
            }
            Parallel.useFewCarriers();
            Closeable worker =
                    WorkerNode.start(name == null ? defaultName() : name, folder, credential, servers, slots);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(worker), "worker-stop"));
            return worker;
        }

        /** On SIGTERM, as when a spot machine is reclaimed, the worker saves what it has done, and the rest counts against no file. */
        private static void leave(Closeable worker) {
            try {
                worker.close();
                LoggerFactory.getLogger(NodeCommand.class).info("This worker has handed its tasks back, and stops.");
                Runtime.getRuntime().halt(ExitCode.OK);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private String defaultName() {
            try {
                InetAddress host = InetAddress.getLocalHost();
                return host.getHostName() + "-"
                        + Json.sha256(
                                        host.getHostAddress(),
                                        folder.toAbsolutePath().toString())
                                .substring(0, 6);
            } catch (IOException e) {
                throw new BadInputException("this machine cannot look up its own name, so the worker needs --name");
            }
        }
    }

    /** Gives the absolute path or the URL of a folder, with its final slash. */
    static final class WorkStore implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            try {
                return Locations.folder(text, Path.of("").toAbsolutePath());
            } catch (BadInputException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    /** The history gives it as the cause of every void. */
    static final class Reason implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (text.isBlank()) {
                throw new TypeConversionException("a recovery needs a reason");
            }
            return text;
        }
    }

    /** Reads a number of seconds, minutes or hours. */
    static final class Time implements ITypeConverter<Duration> {
        private static final Pattern FORMAT = Pattern.compile("([0-9]{1,6})([smh])");

        @Override
        public Duration convert(String text) {
            Matcher parts = FORMAT.matcher(text.equals("0") ? "0s" : text);
            if (!parts.matches()) {
                throw new TypeConversionException("'" + text + "' is not a time such as 90s, 15m, 2h or 0");
            }
            ChronoUnit unit = switch (parts.group(2)) {
                case "s" -> ChronoUnit.SECONDS;
                case "m" -> ChronoUnit.MINUTES;
                default -> ChronoUnit.HOURS;
            };
            return Duration.of(Long.parseLong(parts.group(1)), unit);
        }
    }
}
