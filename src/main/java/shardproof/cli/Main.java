package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import shardproof.api.UnavailableException;
import shardproof.cli.client.CheckpointHome;
import shardproof.cli.output.RelayedOutput;
import shardproof.cli.output.StandardOutput;
import shardproof.cli.output.Text;
import shardproof.common.BadInputException;
import shardproof.common.LostOutputException;
import shardproof.common.Urls;

/** Chooses the command, and turns its outcome into an exit status. */
@Command(
        name = "shardproof",
        description = "Proves that an archive holds exactly the rows of its source, shard by shard.",
        synopsisSubcommandLabel = "COMMAND",
        exitCodeListHeading = "%nExit status:%n",
        exitCodeList = {
            "0:Every shard is VERIFIED, or the check passed.",
            "1:A shard is MISMATCH, or the check failed.",
            "2:The call or the job file is wrong.",
            "3:No answer yet, as when the cluster has no majority.",
            "4:A crash (also any higher status)."
        })
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private final CheckpointHome checkpoints;

    private Main(CheckpointHome checkpoints) {
        this.checkpoints = checkpoints;
    }

    /** In the order that help lists them. */
    static Map<String, Class<?>> commands() {
        Map<String, Class<?>> commands = new LinkedHashMap<>();
        // Trying it out
        commands.put("demo", DemoCommand.class);
        commands.put("generate", GenerateCommand.class);

        // Preparing a job
        commands.put("init", InitCommand.class);
        commands.put("map", MapCommand.class);
        commands.put("plan", PlanCommand.class);

        // Verifying
        commands.put("verify", VerifyCommand.class);
        commands.put("status", StatusCommand.class);
        commands.put("jobs", JobsCommand.class);
        commands.put("cancel", CancelCommand.class);
        commands.put("forget", ForgetCommand.class);
        commands.put("offenders", OffendersCommand.class);
        commands.put("explain", ExplainCommand.class);

        // Deleting
        commands.put("certificate", CertificateCommand.class);
        commands.put("check", CheckCommand.class);
        commands.put("release", ReleaseCommand.class);
        commands.put("withdraw", WithdrawCommand.class);
        commands.put("retire", RetireCommand.class);
        commands.put("erase", EraseCommand.class);

        // Evidence
        commands.put("history", HistoryCommand.class);
        commands.put("manifest", ManifestCommand.class);
        commands.put("public-key", PublicKeyCommand.class);
        commands.put("inspect-evidence", InspectEvidenceCommand.class);
        commands.put("audit", AuditCommand.class);
        commands.put("bundle", BundleCommand.class);

        commands.put("restore", RestoreCommand.class);
        // Running a cluster
        commands.put("cluster", ClusterCommand.class);
        commands.put("node", NodeCommand.class);
        commands.put("members", MembersCommand.class);
        commands.put("credentials", CredentialsCommand.class);

        return commands;
    }

    public static void main(String[] arguments) {
        // Picocli would look for Groovy and for JDBC's types.
        System.setProperty("picocli.disable.closures", "true");
        System.setProperty("picocli.converters.excludes", "java\\.sql\\..*");
        // Whatever waits for a thread that has met a broken class would wait for ever.
        haltIfAThreadDiesOf(LinkageError.class);
        int status = ExitCode.CRASHED;
        try {
            Preload.startFor(List.of(arguments));
            boolean relayed = arguments.length > 0 && arguments[0].equals("release") && RelayedOutput.isNeeded();
            var out = new PrintWriter(relayed ? new RelayedOutput() : new StandardOutput(), true, UTF_8);
            var err = new PrintWriter(new FileOutputStream(FileDescriptor.err), true, UTF_8);
            status = new Main(CheckpointHome.ofAccount()).run(out, err, out::close, arguments);
        } catch (Throwable crash) {
            // Left to the JVM this would exit with 1, which means MISMATCH.
            crash.printStackTrace(System.err);
        } finally {
            // The launcher asks for another number, to tell this answer from the 1 of a JVM that cannot start.
            exit(status == ExitCode.FAILED ? Integer.getInteger("shardproof.failed", status) : status);
        }
    }

    static void haltIfAThreadDiesOf(Class<? extends Error> fatal) {
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> {
            try {
                System.err.println("The thread " + thread.getName() + " died:");
                cause.printStackTrace();
            } finally {
                if (fatal.isInstance(cause)) {
                    Runtime.getRuntime().halt(ExitCode.CRASHED);
                }
            }
        });
    }

    /** Lets the JVM end by itself where that comes to the same, since {@code System.exit} first searches every jar for a logger. */
    private static void exit(int status) {
        if (status != ExitCode.OK
                || Thread.getAllStackTraces().keySet().stream()
                        .anyMatch(thread -> !thread.isDaemon() && !thread.equals(Thread.currentThread()))) {
            System.exit(status);
        }
    }

    /** Runs one command line in this process. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        return run(out, err, CheckpointHome.ofAccount(), arguments);
    }

    /** The same for an account that keeps its checkpoints elsewhere. */
    public static int run(PrintWriter out, PrintWriter err, CheckpointHome checkpoints, String... arguments) {
        return new Main(checkpoints).run(out, err, out::flush, arguments);
    }

    /** Those of the account that runs this command. */
    static CheckpointHome checkpointsOf(CommandSpec command) {
        return ((Main) command.root().userObject()).checkpoints;
    }

    private int run(PrintWriter out, PrintWriter err, Runnable endOutput, String... arguments) {
        var line = new CommandLine(this);
        line.getCommandSpec().version("shardproof " + Main.class.getPackage().getImplementationVersion());
        Map<String, Class<?>> commands = commands();
        // Modelling a command takes reflection, which would be most of a short command's time if done for all.
        if (arguments.length > 0 && commands.containsKey(arguments[0])) {
            line.addSubcommand(arguments[0], commands.get(arguments[0]));
        } else {
            commands.forEach(
                    (name, command) -> line.addSubcommand(name, arguments.length > 1 ? command : summary(command)));
        }
        int status = line.setOut(out)
                .setErr(err)
                .registerConverter(Path.class, new LocalPath())
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setParameterExceptionHandler((wrong, _) -> wrongCall(wrong, arguments, err))
                .setExecutionExceptionHandler((failure, _, _) -> failed(failure, err))
                .execute(arguments);
        endOutput.run();
        if (out.checkError()) {
            // A cut-off certificate or list of files must not look like a whole one.
            err.println("shardproof: standard output could not be written");
            status = ExitCode.CRASHED;
        }
        err.flush();
        return status;
    }

    private static CommandSpec summary(Class<?> command) {
        CommandSpec summary = CommandSpec.create();
        summary.usageMessage().description(command.getAnnotation(Command.class).description());
        return summary;
    }

    private static int wrongCall(ParameterException wrong, String[] arguments, PrintWriter err) {
        CommandLine command = wrong.getCommandLine();
        complain(err, wrong.getMessage());
        if (command.getParent() == null && !(wrong instanceof UnmatchedArgumentException)) {
            command.usage(err);
        } else {
            UnmatchedArgumentException.printSuggestions(wrong, err);
            err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        }
        try {
            Object meant = command.getCommand();
            if (meant instanceof ReleaseCommand || meant instanceof VerifyCommand || meant instanceof Main) {
                EarlierLists.removeWherever(arguments);
            }
        } catch (IOException e) {
            return failed(e, err);
        }
        return ExitCode.BAD_INPUT;
    }

    static int failed(Throwable failure, PrintWriter err) {
        switch (failure) {
            case BadInputException _ -> complain(err, failure.getMessage());
            case NoSuchFileException e -> complain(err, e.getFile() + ": no such file or folder");
            case AccessDeniedException e -> complain(err, e.getFile() + ": permission denied");
            case NotDirectoryException e -> complain(err, e.getFile() + ": not a folder");
            case FileAlreadyExistsException e -> complain(err, e.getFile() + ": a file of this name is in the way");
            case UncheckedIOException e -> {
                return failed(Objects.requireNonNull(e.getCause()), err);
            }
            case LostOutputException _ -> {
                complain(err, failure.getMessage());
                return ExitCode.CRASHED;
            }
            case UnavailableException _, IOException _ -> {
                complain(err, failure.getMessage());
                return ExitCode.UNDECIDED;
            }
            default -> {
                failure.printStackTrace(err);
                return ExitCode.CRASHED;
            }
        }
        return ExitCode.BAD_INPUT;
    }

    private static void complain(PrintWriter err, @Nullable String message) {
        Urls.withoutPasswords("shardproof: " + message)
                .lines()
                .map(Text::visible)
                .forEach(err::println);
    }
}
