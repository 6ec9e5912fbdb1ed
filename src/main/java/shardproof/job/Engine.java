package shardproof.job;

/** The kinds of database server. */
public enum Engine {
    POSTGRESQL("PGPASSFILE"),
    /** MariaDB too. */
    MYSQL("SHARDPROOF_MYSQL_PASSFILE");

    /** The environment variable that names the file of passwords. */
    public final String passwordVariable;

    Engine(String passwordVariable) {
        this.passwordVariable = passwordVariable;
    }
}
