package shardproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The real launcher and build script, around a one-class program and a stand-in for Maven that counts its calls. */
@Tag("slow")
class LauncherTest {
    @TempDir
    static Path program;

    @TempDir
    Path root;

    private Path checkout;

    @BeforeAll
    static void compileProgram() throws IOException {
        Path source = Files.writeString(program.resolve("Main.java"), """
                package shardproof.cli;
                public class Main {
                    public static void main(String[] arguments) throws Exception {
                        System.out.println(ProcessHandle.current().pid() + " " + System.getProperty("shardproof.launcher"));
                        System.out.println(System.getProperty("sun.jnu.encoding") + " " + System.getProperty("extra")
                                + " " + String.join("|", arguments));
                        if (System.getProperty("touch") != null) {
                            new java.io.File(System.getProperty("touch")).mkdir();
                        }
                        var held = new java.util.ArrayList<byte[]>();
                        while (System.getProperty("grow") != null) {
                            held.add(new byte[1 << 20]);
                        }
                        if (System.getProperty("stay") != null) {
                            Thread.sleep(600_000);
                        }
                        System.in.read();
                        int status = Integer.getInteger("status", 0);
                        System.exit(status == 1 ? Integer.getInteger("shardproof.failed", 1) : status);
                    }
                }
                """);
        tool("javac", "-d", program + "/classes", source.toString());
        tool("jar", "cf", program + "/shardproof.jar", "-C", program + "/classes", ".");
    }

    @BeforeEach
    void layOutCheckout() throws Exception {
        checkout = root.resolve("check out");
        Files.createDirectories(checkout.resolve("src/main"));
        Result.of(Result.process(
                        Path.of("."),
                        "cp",
                        "-r",
                        "--parents",
                        "shardproof",
                        "scripts/build",
                        "pom.xml",
                        ".mvn",
                        "src/main/jvm.options",
                        checkout))
                .expect(0);
        maven("""
                echo built >>'%s/builds'
                echo "Maven's chatter"
                mkdir -p target/lib
                cp '%s/shardproof.jar' target/
                cp target/shardproof.jar target/lib/library.jar
                """.formatted(root, program));
    }

    @Test
    void manyStartsShareOneSilentBuild() throws Exception {
        Callable<Result> start = () -> Result.of(launcher("a b", "*"));
        try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Result> result : pool.invokeAll(Collections.nCopies(8, start))) {
                assertThat(result.get().expect(0).out().lines()).hasSize(2).endsWith("UTF-8 null a b|*");
            }
        }
        assertThat(builds()).isEqualTo(1);
        assertThat(Result.of(launcher()).err()).isEmpty();
    }

    @Test
    void eachCoreGetsHalfAGigabyteOfHeap() throws Exception {
        for (long cores : List.of(1L, 2L)) {
            ProcessBuilder worker = launcher("node", "worker");
            // This sets what nproc answers.
            worker.environment().put("OMP_NUM_THREADS", Long.toString(cores));
            worker.environment().put("SHARDPROOF_JAVA_OPTS", "-XX:+PrintFlagsFinal");
            Result result = Result.of(worker).expect(0);

            assertThat(result.out() + result.err()).containsPattern("ErgoHeapSizeLimit += " + (cores << 29) + " ");
        }
    }

    @Test
    void whatANodeWritesIsPrivate() throws Exception {
        ProcessBuilder node = launcher("node", "worker");
        node.command().addAll(0, List.of("bash", "-c", "umask 022 && exec \"$@\"", "bash"));
        node.environment().put("SHARDPROOF_JAVA_OPTS", "-Dtouch=" + root.resolve("scratch"));
        Result.of(node).expect(0);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve("scratch"))))
                .isEqualTo("rwx------");
    }

    @Test
    void rebuildsLeaveARunningProgramItsJars() throws Exception {
        Process running = launcher("node", "worker").start();
        try {
            String[] pidAndLauncher = running.inputReader(UTF_8).readLine().split(" ", 2);
            assertThat(pidAndLauncher[0]).as("the JVM replaces the script").isEqualTo(String.valueOf(running.pid()));
            Path unused = changeAndBuild("1");
            changeAndBuild("2");
            changeAndBuild("3");
            assertThat(builds()).isEqualTo(4);
            assertThat(unused).doesNotExist();
            assertThat(Path.of(pidAndLauncher[1]).resolveSibling("lib/library.jar"))
                    .exists();
        } finally {
            running.destroyForcibly();
        }
    }

    @Test
    void aCopyOfABuiltCheckoutNeedsNoMaven() throws Exception {
        Result.of(launcher()).expect(0);
        Result.of(Result.process(root, "cp", "-r", checkout, "copy")).expect(0);
        checkout = root.resolve("copy");
        Result result = Result.of(launcher()).expect(0);
        assertThat(builds()).isEqualTo(1);
        assertThat(result.err()).isEmpty();
    }

    @Test
    void worksThroughALinkInAnyLocaleWithAnyJavaHome() throws Exception {
        Path link = Files.createSymbolicLink(root.resolve("bin/linked"), Path.of("../check out/shardproof"));
        ProcessBuilder launcher = launcher();
        launcher.command().set(0, link.toString());
        Path javaBin = Path.of(System.getProperty("java.home"), "bin");
        launcher.environment().merge("PATH", javaBin.toString(), (path, first) -> first + ":" + path);
        launcher.environment().put("JAVA_HOME", root.toString());
        launcher.environment().put("LC_ALL", "POSIX");
        launcher.environment()
                .put(
                        "BASH_ENV",
                        Files.writeString(root.resolve("env"), "export LC_ALL=C\n")
                                .toString());
        launcher.environment().put("SHARDPROOF_JAVA_OPTS", "-Dextra=* -XX:+UseLargePages");
        assertThat(Result.of(launcher).expect(0).out().lines()).hasSize(2).endsWith("UTF-8 * ");
    }

    @Test
    void aFailedBuildIsNoVerdictAndRunsNothingOld() throws Exception {
        Result.of(launcher()).expect(0);
        Files.writeString(checkout.resolve("src/main/Broken.java"), "{");
        maven("echo 'Broken.java: error'; exit 1");
        Result result = Result.of(launcher()).expect(70);
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("Broken.java: error", "the build failed");
    }

    @ParameterizedTest
    @CsvSource({"SHARDPROOF_JAVA_OPTS,-Xmx8gb", "SHARDPROOF_JAVA_OPTS,-Xmx1k", "JAVA_TOOL_OPTIONS,-XX:+NoSuchFlag"})
    void aJvmThatRefusesItsFlagsIsNoVerdict(String variable, String flag) throws Exception {
        ProcessBuilder launcher = launcher("verify");
        launcher.environment().put(variable, flag);
        Result result = Result.of(launcher).expect(70);
        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("the JVM does not start").containsAnyOf("heap", "NoSuchFlag");
    }

    @Test
    void norIsOneThatHasNoRoom() throws Exception {
        Result.of(launcher("--home")).expect(0);
        ProcessBuilder launcher = launcher("verify");
        launcher.command().addAll(0, List.of("bash", "-c", "ulimit -v 500000 && exec \"$@\"", "bash"));
        assertThat(Result.of(launcher).expect(70).err()).contains("the JVM does not start");
    }

    @Test
    void aMismatchExitsWithOneAndOtherAnswersKeepTheirNumbers() throws Exception {
        Result.of(launcher("--home")).expect(0);
        for (int status : List.of(1, 2, 3, 4)) {
            ProcessBuilder launcher = launcher("verify");
            launcher.environment().put("SHARDPROOF_JAVA_OPTS", "-Dstatus=" + status);
            assertThat(Result.of(launcher).expect(status).err()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"KILL,137", "TERM,143", "INT,130", "HUP,129"})
    void aSignalToTheLauncherEndsItsJvm(String signal, int status) throws Exception {
        ProcessBuilder builder = launcher("verify");
        builder.command().addAll(0, List.of("env", "--default-signal"));
        builder.environment().put("SHARDPROOF_JAVA_OPTS", "-Dstay");
        Process launcher = builder.start();
        long pid = Long.parseLong(launcher.inputReader(UTF_8).readLine().split(" ", 2)[0]);
        ProcessHandle jvm = ProcessHandle.of(pid).orElseThrow();
        try {
            Result.of(Result.process(root, "bash", "-c", "kill -s $0 $1", signal, launcher.pid()))
                    .expect(0);

            assertThat(launcher.waitFor()).isEqualTo(status);
            // An orphan may stay a zombie, which has no command.
            for (int look = 0; look < 3000 && jvm.info().command().isPresent(); look++) {
                Thread.sleep(20);
            }
            assertThat(jvm.info().command()).isEmpty();
        } finally {
            jvm.destroyForcibly();
        }
    }

    /** The stand-in for the JVM passes its trial, and then fails as one does that finds the limit on processes reached. */
    @Test
    void aStartThatFailsAfterItsTrialIsNoMismatch() throws Exception {
        Result.of(launcher("--home")).expect(0);
        Path jdk = root.resolve("jdk");
        Path java = Files.createDirectories(jdk.resolve("bin")).resolve("java");
        Files.copy(Path.of(System.getProperty("java.home"), "release"), jdk.resolve("release"));
        Files.writeString(java, "#!/bin/sh\ncase \"$*\" in *'Main verify') exit 1 ;; esac\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        ProcessBuilder launcher = launcher("verify");
        launcher.environment().put("JAVA_HOME", jdk.toString());

        Result.of(launcher).expect(70);
    }

    @Test
    void norIsOneThatLosesItsRoomLater() throws Exception {
        Result.of(launcher("--home")).expect(0);
        ProcessBuilder launcher = launcher("verify");
        launcher.environment().put("SHARDPROOF_JAVA_OPTS", "-Dgrow -XX:+UseSerialGC -Xms16m -Xmx4g");
        launcher.command().addAll(0, List.of("bash", "-c", "ulimit -c 0 -d 500000 && exec \"$@\"", "bash"));

        Result result = Result.of(launcher).expect(134);

        assertThat(result.out().lines()).as("what the program itself printed").hasSize(2);
    }

    @Test
    void norIsOneWhoseJarIsDamaged() throws Exception {
        Path home = changeAndBuild("1");
        Files.writeString(home.resolve("lib/shardproof.jar"), "damaged");
        ProcessBuilder launcher = launcher("verify");
        launcher.environment().keySet().removeIf(name -> name.contains("JAVA_") && name.contains("OPT"));
        Result.of(launcher).expect(70);
    }

    @Test
    void aLauncherThatIsStoppedEndsItsTrial() throws Exception {
        Result.of(launcher("--home")).expect(0);
        Path paused = root.resolve("paused");
        ProcessBuilder builder = launcher("verify");
        builder.environment()
                .put(
                        "SHARDPROOF_JAVA_OPTS",
                        "-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile=paused");
        Process launcher = builder.start();
        while (launcher.isAlive() && !Files.exists(paused)) {
            Thread.sleep(20);
        }
        ProcessHandle trial = launcher.children().findFirst().orElseThrow();
        try {
            launcher.destroy();
            assertThat(launcher.waitFor()).isEqualTo(143);
            assertThat(trial.isAlive()).isFalse();
        } finally {
            trial.destroyForcibly();
        }
    }

    private Path changeAndBuild(String content) throws Exception {
        Files.writeString(checkout.resolve("src/main/changed"), content);
        return Path.of(Result.of(launcher("--home")).expect(0).out().strip());
    }

    private ProcessBuilder launcher(String... arguments) {
        ProcessBuilder builder = Result.process(root, checkout.resolve("shardproof"));
        builder.command().addAll(List.of(arguments));
        builder.environment().merge("PATH", root + "/bin", (path, first) -> first + ":" + path);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    private void maven(String script) throws IOException {
        Path maven = Files.createDirectories(root.resolve("bin")).resolve("mvn");
        Files.writeString(maven, "#!/bin/sh\n" + script);
        Files.setPosixFilePermissions(maven, PosixFilePermissions.fromString("rwx------"));
    }

    private int builds() throws IOException {
        return Files.readAllLines(root.resolve("builds")).size();
    }

    private static void tool(String name, String... arguments) {
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
