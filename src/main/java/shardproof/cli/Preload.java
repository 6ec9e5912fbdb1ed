package shardproof.cli;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import shardproof.api.JobStatus;
import shardproof.common.Json;
import shardproof.job.Job;
import shardproof.ledger.Command;
import shardproof.ledger.Entry;
import shardproof.ledger.ListingCommand;
import shardproof.ledger.TaskCommand;
import shardproof.ledger.VerdictCommand;

/** A short command mostly sets up libraries. This sets up those for JSON and TLS while its options and job file are read. */
final class Preload {
    private Preload() {}

    static void startFor(List<String> arguments) {
        Thread.Builder threads = Thread.ofPlatform().name("preload").daemon();
        boolean remote = arguments.stream().anyMatch(argument -> argument.startsWith("--server"));
        boolean control = Collections.indexOfSubList(arguments, List.of("node", "control")) == 0;
        if (remote || control) {
            threads.start(Preload::tls);
        }
        if (remote) {
            threads.start(Preload::requests);
        } else if (control || arguments.stream().anyMatch(argument -> argument.startsWith("--state"))) {
            threads.start(Preload::entries);
        }
    }

    private static void requests() {
        Json.MAPPER.writerFor(Job.class);
        Json.MAPPER.readerFor(JobStatus.class);
    }

    private static void entries() {
        entryTypes().forEach(Json.MAPPER::readerFor);
        List.of(Job.class, JobStatus.class).forEach(Json.MAPPER::writerFor);
    }

    /** In the order of a ledger's first run, since Jackson sets up one reader at a time, and a replay waits behind this. */
    private static List<Class<?>> entryTypes() {
        return List.of(
                Entry.class,
                Command.Submit.class,
                TaskCommand.RecordResults.class,
                TaskCommand.Plan.class,
                ListingCommand.Observe.class,
                VerdictCommand.Decide.class);
    }

    private static void tls() {
        try {
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, new TrustManager[0], null);
            context.createSSLEngine();
            KeyPairGenerator.getInstance("X25519").generateKeyPair();
            KeyPairGenerator elliptic = KeyPairGenerator.getInstance("EC");
            elliptic.initialize(256);
            elliptic.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
