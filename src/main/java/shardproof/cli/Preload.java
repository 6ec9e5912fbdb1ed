package shardproof.cli;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import shardproof.api.JobStatus;
import shardproof.common.Json;
import shardproof.job.Job;

/** A short command mostly sets up libraries. This sets up those for JSON and TLS while its options and job file are read. */
final class Preload {
    private Preload() {}

    static void startFor(List<String> arguments) {
        Thread.Builder threads = Thread.ofPlatform().name("preload").daemon();
        boolean remote = arguments.stream().anyMatch(argument -> argument.startsWith("--server"));
        if (remote) {
            threads.start(Preload::tls);
        }
        if (remote || arguments.stream().anyMatch(argument -> argument.startsWith("--state"))) {
            threads.start(Preload::json);
        }
    }

    private static void json() {
        Json.MAPPER.writerFor(Job.class);
        Json.MAPPER.readerFor(JobStatus.class);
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
