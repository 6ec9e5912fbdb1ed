package shardproof.input.database;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import shardproof.cli.Result;
import shardproof.common.Ports;

/**
 * A real server on loopback, which all tests of a JVM share. Its defaults are the awkward ones that a reader must
 * override. The user {@code reader} logs in with a password, and the certificate is for 127.0.0.1 alone.
 */
public final class DatabaseServer implements AutoCloseable {
    public static final String PASSWORD = "s3cret:pa/ss";

    private static final Path TOOLS = Path.of(".tools").toAbsolutePath();
    private static final boolean ROOT = System.getProperty("user.name").equals("root");
    private static final Map<Product, DatabaseServer> SHARED = new EnumMap<>(Product.class);

    public enum Product {
        POSTGRES,
        MYSQL,
        MARIADB
    }

    final Product product;
    public final int port = Ports.take(1);
    final Path folder = Files.createTempDirectory("database-server");
    private final Thread stopAtExit = new Thread(this::stop);
    private Process process;
    private List<String> started;
    private String walLevel = "replica";

    private DatabaseServer(Product product) throws IOException, InterruptedException {
        this.product = product;
        Runtime.getRuntime().addShutdownHook(stopAtExit);
        if (ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        run(words("openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
                + " -keyout key.pem -out certificate.pem"));
    }

    public static synchronized DatabaseServer shared(Product product) throws Exception {
        if (!SHARED.containsKey(product)) {
            String tool = product.name().toLowerCase(Locale.ROOT);
            Result.of(Result.process(Path.of("."), "scripts/install-tools", tool))
                    .expect(0);
            assumeTrue(Files.exists(TOOLS.resolve(tool + "/.installed")), tool + " cannot be installed here");
            var server = new DatabaseServer(product);
            if (product == Product.POSTGRES) {
                server.createPostgres();
            } else {
                server.createMysql();
            }
            SHARED.put(product, server);
        }
        return SHARED.get(product);
    }

    /** A PostgreSQL server of the caller's own, whose WAL can be decoded. */
    static DatabaseServer withLogicalWal() throws Exception {
        var server = new DatabaseServer(shared(Product.POSTGRES).product);
        server.walLevel = "logical";
        server.createPostgres();
        return server;
    }

    /** A MySQL or MariaDB server of the caller's own. */
    public static DatabaseServer ownMysql(Product product, String... options) throws Exception {
        var server = new DatabaseServer(shared(product).product);
        server.createMysql(options);
        return server;
    }

    public void restartMysql() throws Exception {
        try (Connection admin = admin("")) {
            new Sql(admin).execute("SHUTDOWN");
        }
        process.waitFor();
        start(started, "");
    }

    /** Only for a server of the caller's own. */
    void restartPostgres() throws Exception {
        run(postgres("pg_ctl", "stop -D data -m fast"));
        process.waitFor();
        start(started, "postgres");
    }

    /** A standby of this PostgreSQL server, which cancels a query as soon as that holds up the replay. */
    DatabaseServer replica() throws Exception {
        var replica = new DatabaseServer(product);
        replica.run(postgres("pg_basebackup", "-R -N -c fast -D data -U postgres -h 127.0.0.1 -p " + port));
        replica.walLevel = walLevel;
        replica.startPostgres();
        return replica;
    }

    public Path certificate() {
        return folder.resolve("certificate.pem");
    }

    public Connection admin(String database) throws SQLException {
        return product == Product.POSTGRES
                ? DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?sslmode=disable", "postgres", "")
                : DriverManager.getConnection(
                        "jdbc:mariadb://127.0.0.1:" + port + "/" + database + "?allowMultiQueries=true", "admin", "");
    }

    public ProcessBuilder psql(String database, Path script) {
        return new ProcessBuilder(
                postgres("psql", "-X -w -U postgres -h 127.0.0.1 -p " + port + " -d " + database + " -f " + script));
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(stopAtExit);
        stop();
    }

    private void createPostgres() throws Exception {
        run(postgres("initdb", "--no-sync --username=postgres --auth=trust --encoding=UTF8 --locale=C data"));
        Files.writeString(folder.resolve("data/pg_hba.conf"), """
                host all,replication postgres 127.0.0.1/32 trust
                host all all 127.0.0.1/32 scram-sha-256
                """);
        startPostgres();
        try (Connection admin = admin("postgres")) {
            new Sql(admin).execute("""
                    CREATE ROLE reader LOGIN PASSWORD '%s';
                    ALTER ROLE reader SET IntervalStyle = sql_standard;
                    ALTER ROLE reader SET bytea_output = escape;
                    ALTER ROLE reader SET standard_conforming_strings = off;
                    ALTER ROLE reader SET default_transaction_isolation = 'repeatable read'
                    """.formatted(PASSWORD));
        }
    }

    private void startPostgres() throws Exception {
        start(
                postgres(
                        "postgres",
                        "-D data -p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c fsync=off"
                                + " -c ssl=on -c ssl_cert_file=../certificate.pem -c ssl_key_file=../key.pem"
                                + " -c timezone=Asia/Kathmandu -c extra_float_digits=-3 -c max_standby_streaming_delay=0 -c wal_level="
                                + walLevel),
                "postgres");
    }

    private void createMysql(String... options) throws Exception {
        Path home = TOOLS.resolve(product == Product.MYSQL ? "mysql" : "mariadb/usr");
        List<String> server = new ArrayList<>();
        if (product == Product.MARIADB) {
            try (Stream<Path> folders = Files.list(home.resolve("lib"))) {
                server.addAll(List.of(
                        "env",
                        "LD_LIBRARY_PATH="
                                + String.join(":", folders.map(Path::toString).toList())));
            }
        }
        server.add(home.resolve(product == Product.MYSQL ? "bin/mysqld" : "sbin/mariadbd")
                .toString());
        server.addAll(List.of("--no-defaults", "--basedir=" + home, "--datadir=" + folder.resolve("data")));
        // A server that starts removes all temporary tables in this folder, whoever made them.
        server.add("--tmpdir=" + folder);
        server.addAll(words("--innodb-flush-log-at-trx-commit=0 --innodb-use-native-aio=0 --performance-schema=0"));
        if (product == Product.MYSQL) {
            server.addAll(words("--skip-log-bin --innodb-doublewrite=OFF --mysqlx=0"));
            run(with(server, "--initialize-insecure"));
        } else {
            run(words("mkdir data"));
            Path tables = Files.writeString(
                    folder.resolve("tables.sql"),
                    "CREATE DATABASE mysql;\nUSE mysql;\n"
                            + Files.readString(home.resolve("share/mysql/mysql_system_tables.sql")));
            Result.of(asOwner(with(server, "--bootstrap")).redirectInput(tables.toFile()))
                    .expect(0);
        }
        Files.writeString(folder.resolve("users.sql"), """
                CREATE USER IF NOT EXISTS admin@'127.0.0.1';
                GRANT ALL ON *.* TO admin@'127.0.0.1' WITH GRANT OPTION;
                CREATE USER IF NOT EXISTS reader@'127.0.0.1' IDENTIFIED BY '%s';
                SET GLOBAL sql_select_limit = 3;
                """.formatted(PASSWORD));
        server.addAll(words("--bind-address=127.0.0.1 --skip-name-resolve --socket=socket --port=" + port
                + " --default-time-zone=+05:45 --transaction-isolation=READ-UNCOMMITTED --character-set-server=utf8mb4"
                + " --sql-mode=ANSI_QUOTES,NO_BACKSLASH_ESCAPES,PAD_CHAR_TO_FULL_LENGTH"));
        server.addAll(List.of(
                "--init-file=" + folder.resolve("users.sql"),
                "--ssl-cert=" + certificate(),
                "--ssl-key=" + folder.resolve("key.pem")));
        server.addAll(List.of(options));
        start(server, "");
    }

    private void start(List<String> command, String database) throws Exception {
        started = command;
        Path log = folder.resolve("server.log");
        process = asOwner(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Instant deadline = Instant.now().plus(Duration.ofMinutes(3));
        while (true) {
            try (var _ = admin(database)) {
                return;
            } catch (SQLException e) {
                if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                    throw new IOException(Files.readString(log), e);
                }
                Thread.sleep(100);
            }
        }
    }

    private void run(List<String> command) throws IOException, InterruptedException {
        Result.of(asOwner(command)).expect(0);
    }

    /** The servers refuse to run as root. */
    private ProcessBuilder asOwner(List<String> command) {
        List<String> switchUser = ROOT ? words("setpriv --reuid=nobody --regid=65534 --clear-groups") : List.of();
        return new ProcessBuilder(
                        Stream.concat(switchUser.stream(), command.stream()).toList())
                .directory(folder.toFile());
    }

    private void stop() {
        try {
            if (process != null && product == Product.POSTGRES) {
                // Killed outright, it would leave its shared memory behind.
                asOwner(postgres("pg_ctl", "stop -D data -m immediate"))
                        .start()
                        .onExit()
                        .join();
            }
            if (process != null) {
                process.destroyForcibly().onExit().join();
            }
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> postgres(String program, String arguments) {
        return Stream.concat(Stream.of(TOOLS.resolve("postgres/bin/" + program).toString()), words(arguments).stream())
                .toList();
    }

    private static List<String> with(List<String> command, String argument) {
        return Stream.concat(command.stream(), Stream.of(argument)).toList();
    }

    private static List<String> words(String text) {
        return List.of(text.split(" "));
    }
}
