package shardproof.store.s3;

import java.io.IOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import shardproof.store.ExpiredCredentialsException;
import shardproof.store.Latency;
import shardproof.store.Place;
import shardproof.store.WorkerFaultException;
import shardproof.store.s3.AdaptiveLimiter.Load;
import shardproof.store.s3.HttpTransport.Deadlines;
import shardproof.store.s3.HttpTransport.Exchange;
import shardproof.store.s3.HttpTransport.Response;
import shardproof.store.s3.HttpTransport.Sink;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * Gets one request answered. It deals by itself with all that says nothing about the file: throttling, redirects, a
 * bucket in another region and keys that need renewing. Callers retry the rest, with {@link #retries}.
 */
final class S3Client implements AutoCloseable {
    private static final int MOST_IN_FLIGHT = 1020;
    private static final int MOST_REDIRECTS = 5;
    private static final String PROBED_FOLDER = "shardproof-probe/";
    private static final long SLOWEST_UPLOAD_BYTES_A_SECOND = 1 << 20;

    private final S3Settings.Resolved settings;
    private final boolean amazon;
    private final RetryPolicy policy;
    private final Credentials credentials;
    private final Addresses addresses;
    private final HttpTransport transport;
    private final Map<String, Bucket> buckets = new ConcurrentHashMap<>();
    private volatile boolean endpointKnown;

    S3Client(S3Settings.Resolved settings, RetryPolicy policy, Addresses.Resolver resolver) {
        this(settings, settings.place(), policy, resolver);
    }

    S3Client(S3Settings.Resolved settings, Place place, RetryPolicy policy, Addresses.Resolver resolver) {
        this.settings = settings;
        amazon = place.kind() == Place.Kind.AMAZON;
        this.policy = policy;
        credentials = new Credentials(settings.credentials(), policy);
        addresses = new Addresses(resolver, policy);
        transport = new NettyTransport(policy.stall());
    }

    /** Where to send a bucket's requests, and for which region to sign them. */
    private record Location(URI url, String region) {}

    /** What this process knows of one bucket. */
    private final class Bucket {
        final AdaptiveLimiter limiter = new AdaptiveLimiter(MOST_IN_FLIGHT);
        final Hedging hedging = new Hedging(limiter, settings.cap(), System::nanoTime);
        final Throttling throttling;
        final CircuitBreaker breaker;
        volatile Location location;
        volatile Vendor vendor = Vendor.UNKNOWN;
        volatile boolean knownByHeaders;
        volatile boolean served;
        volatile boolean askedForError;

        Bucket(S3Path root, Location location) {
            this.location = location;
            throttling = new Throttling(root, policy);
            breaker = new CircuitBreaker(root, () -> probe(root), policy);
        }

        /** An answer that shows nothing must not undo one that has. */
        void recognise(Response response) {
            Vendor shown = response.isSuccess() ? Vendor.of(response) : Vendor.ofError(response);
            if (shown != Vendor.UNKNOWN) {
                vendor = shown;
                if (response.isSuccess()) {
                    knownByHeaders = true;
                }
            }
        }

        void pause(S3Error throttled, long beganNanos) throws IOException {
            throttling.pause(throttled.cause(), beganNanos, limiter.bound() == AdaptiveLimiter.LEAST);
        }

        /** A probe does not wait its turn. Any answer but a passing fault shows that the store is up. */
        private Response probe(S3Path root) throws IOException {
            S3Request request = S3Request.listing(new S3Path(root.bucket(), PROBED_FOLDER), 1, Map.of(), Map.of());
            Response response = start(request, location, credentials.current(), policy.stall(), null)
                    .finish();
            S3Error error = S3Error.of(response);
            if (error.isPassing() && !error.isThrottling()) {
                throw new RetryableException(error.cause());
            }
            return response;
        }
    }

    ServiceSigner signer() {
        return new ServiceSigner(settings, credentials);
    }

    RetryPolicy policy() {
        return policy;
    }

    Retries retries(S3Path path) throws IOException {
        return new Retries(path, policy, bucket(path).breaker, () -> endpointKnown);
    }

    /** Takes the endpoint to be a real store, as when a file is asked for that another process has listed. */
    void trustEndpoint() {
        endpointKnown = true;
    }

    boolean isUp(S3Path path) throws IOException {
        return bucket(path).breaker.isUp();
    }

    boolean hasKeys() throws IOException {
        try {
            var _ = credentials.current();
            return true;
        } catch (WorkerFaultException e) {
            return false;
        }
    }

    /** By its address, and never by its answers. */
    boolean isAmazons() {
        return amazon;
    }

    /** Unknown until the bucket has answered. If its headers do not tell, it is asked once for an absent object. */
    Vendor vendor(S3Path path) throws IOException {
        Bucket bucket = bucket(path);
        if (bucket.served && bucket.vendor == Vendor.UNKNOWN && !amazon && !bucket.askedForError) {
            try {
                call(S3Request.of("GET", new S3Path(path.bucket(), PROBED_FOLDER + "absent"), Map.of()));
            } catch (NoSuchFileException | S3Error.Rejected e) {
                // The error has been searched for the server's ids, as every error is.
            }
            bucket.askedForError = true;
        }
        return bucket.vendor;
    }

    Map<String, String> throttling() {
        Map<String, String> notices = new TreeMap<>();
        buckets.forEach((name, bucket) ->
                bucket.throttling.notice().ifPresent(notice -> notices.put(new S3Path(name, "").root(), notice)));
        return notices;
    }

    List<Latency> latencies() {
        return buckets.entrySet().stream()
                .flatMap(each -> each.getValue().hedging.latencies(new S3Path(each.getKey(), "").root()).stream())
                .toList();
    }

    /** Sends until the request succeeds or its attempts are used up. */
    Response call(S3Request request) throws IOException {
        return retries(request.path()).run(() -> send(request, null));
    }

    Response send(S3Request request, @Nullable Sink sink) throws IOException {
        return send(request, policy.stall(), sink);
    }

    /**
     * Returns a successful response, and throws for any other.
     *
     * @param timeout how long the answer may take to begin
     */
    Response send(S3Request request, Duration timeout, @Nullable Sink sink) throws IOException {
        return send(request, timeout, sink, true);
    }

    /** Repeats only a request that the store has turned away, as by throttling, since that can no longer land. */
    void sendAtMostOnce(S3Request request) throws IOException {
        send(request, policy.stall(), null, false);
    }

    /** @param mayLandTwice whether to repeat it after {@code ServiceUnavailable}, which leaves open what became of it */
    private Response send(S3Request request, Duration timeout, @Nullable Sink sink, boolean mayLandTwice)
            throws IOException {
        Bucket bucket = bucket(request.path());
        long beganNanos = System.nanoTime();
        Location redirected = null;
        int redirects = 0;
        int renewals = 0;
        while (true) {
            Location location = redirected != null ? redirected : bucket.location;
            AwsCredentials keys = credentials.current();
            Response response = sendInTurn(bucket, request, location, keys, timeout, sink, beganNanos);
            if (response.isSuccess()) {
                return response;
            }
            S3Error error = S3Error.of(response);
            Optional<String> otherRegion = error.region().filter(region -> !region.equals(location.region));
            // Rejected keys may have been rotated or corrected since they were read.
            if (isThrottled(request, error) || (error.rejectsKeys() && ++renewals == 1 && credentials.renew(keys))) {
                continue;
            }
            if (mayLandTwice && error.isUnavailable() && bucket.breaker.isUp()) {
                bucket.pause(error, beganNanos);
            } else if (response.status() == 307 && ++redirects <= MOST_REDIRECTS) {
                redirected = follow(request, response, location.url, otherRegion.orElse(location.region));
            } else if (otherRegion.isPresent() && response.status() <= 400 && ++redirects <= MOST_REDIRECTS) {
                bucket.location = locate(request.path(), otherRegion.get());
                redirected = null;
            } else if (error.needsNewKeys()) {
                renew(request.path(), keys, error, ++renewals);
            } else if (request.method().equals("HEAD") && error.code().isEmpty() && isAmbiguous(error.status())) {
                throw explainByGet(request, error);
            } else {
                throw error.toException(request.path());
            }
        }
    }

    boolean exists(S3Path path) throws IOException {
        try {
            call(S3Request.of("HEAD", path, Map.of()));
            return true;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public void close() {
        transport.close();
        credentials.close();
    }

    /** A throttled request pauses before it gives up its turn, so that the whole process slows down. */
    private Response sendInTurn(
            Bucket bucket,
            S3Request request,
            Location location,
            AwsCredentials keys,
            Duration timeout,
            @Nullable Sink sink,
            long beganNanos)
            throws IOException {
        long queuedAtNanos = System.nanoTime();
        Load load = Load.UNKNOWN;
        bucket.limiter.acquire();
        try {
            if (!settings.cap().tryTurn()) {
                bucket.throttling.capped();
                settings.cap().awaitTurn();
            }
            // Each request in a long queue would otherwise wait out a silence of its own.
            bucket.breaker.failIfDownSince(queuedAtNanos);
            Response response = new HedgedRequest(
                            bucket.hedging, request.kind(), sink, lane -> start(request, location, keys, timeout, lane))
                    .run(request.mayBeHedged() ? uploadTime(request) : null);
            // An answer that begins this late shows an overload, well before the request is given up and sent again.
            boolean late = response.waited().compareTo(timeout.dividedBy(3).plus(uploadTime(request))) > 0;
            load = late ? Load.LATE : response.status() == 503 ? Load.TURNED_AWAY : Load.FINE;
            if (!amazon && !bucket.knownByHeaders) {
                bucket.recognise(response);
            }
            if (response.isSuccess()) {
                bucket.throttling.served();
                endpointKnown = true;
                bucket.served = true;
            } else if (isThrottled(request, S3Error.of(response))) {
                load = Load.TURNED_AWAY;
                bucket.hedging.note(load);
                bucket.pause(S3Error.of(response), beganNanos);
            }
            return response;
        } catch (RetryableException.TimedOut e) {
            // A store that has never answered is not overloaded, and holding back would only delay the news.
            load = endpointKnown ? Load.LATE : Load.UNKNOWN;
            bucket.throttling.unanswered(String.valueOf(e.getMessage()));
            throw e;
        } finally {
            bucket.limiter.release(load);
            bucket.hedging.note(load);
        }
    }

    private Exchange start(
            S3Request request, Location location, AwsCredentials keys, Duration timeout, @Nullable Sink sink)
            throws IOException {
        // A store may take in a whole upload before it sets to work, and giving up then only doubles that work.
        Duration answer = timeout.plus(uploadTime(request));
        Deadlines deadlines = new Deadlines(
                answer, timeout, answer.plus(policy.attemptLimit()).minus(policy.stall()));
        URI url = location.url;
        String path = url.getRawPath() + request.encodedKey();
        Map<String, String> headers = request.sign(url, path, location.region, keys);
        String target = path + request.encodedQuery();
        Addresses.Address address = addresses.acquire(url.getHost());
        try {
            Exchange exchange = transport.start(
                    new HttpTransport.Call(
                            address.ip(), url, request.method(), target, headers, request.body(), deadlines),
                    sink);
            return new ObservedExchange(
                    exchange,
                    ending -> address.release(
                            switch (ending) {
                                case ObservedExchange.Answered(Response response) ->
                                    response.status() >= 500 && !isThrottled(request, S3Error.of(response));
                                case ObservedExchange.Failed(IOException cause) -> cause instanceof RetryableException;
                                case ObservedExchange.Dropped() ->
                                    exchange.longestSilence().compareTo(Hedging.LEAST_PATIENCE) >= 0;
                            }));
        } catch (IOException | RuntimeException e) {
            address.release(false);
            throw e;
        }
    }

    /** The answer to a HEAD has no body, and so no code. */
    private static boolean isThrottled(S3Request request, S3Error error) {
        return error.isThrottling()
                || (error.status() == 503 && request.method().equals("HEAD"));
    }

    private static boolean isAmbiguous(int status) {
        return status == 400 || status == 403 || status == 404;
    }

    /** A GET of one byte meets the same trouble as a HEAD, and is told which. It also renews expired keys. */
    private IOException explainByGet(S3Request head, S3Error error) throws IOException {
        try {
            send(S3Request.of("GET", head.path(), Map.of("range", "bytes=0-0")), null);
        } catch (S3Error.Rejected e) {
            if (e.status() == 404) {
                return new NoSuchFileException(head.path().toString(), null, "no such file");
            }
            if (!e.isOtherVersion()) {
                return e;
            }
        }
        return new RetryableException(error.cause());
    }

    /** Keys that their source does not replace get one more try if expired, and all attempts if due for a refresh. */
    private void renew(S3Path path, AwsCredentials keys, S3Error error, int renewals) throws IOException {
        boolean renewed = credentials.renew(keys);
        if (renewals >= (renewed || !error.code().equals("ExpiredToken") ? policy.attempts() : 2)) {
            throw new ExpiredCredentialsException(path.root() + ": the S3 keys have expired, and their source gives no"
                    + " others (" + error.cause() + "). Renew them, or use a profile or role that renews itself");
        }
        Retries.pause(policy.firstPause().multipliedBy(renewals));
    }

    /** A temporary redirect holds for one request, and must not lead from TLS to plain HTTP. */
    private static Location follow(S3Request request, Response redirect, URI from, String region) throws IOException {
        String target = redirect.header("location").orElse("").replaceFirst("\\?.*", "");
        String key = request.encodedKey();
        String base = target.endsWith(key) ? target.substring(0, target.length() - key.length()) : target;
        if (!base.matches("(https|" + from.getScheme() + ")://[a-zA-Z0-9.-]+(:\\d{1,5})?(/[\\w.-]+)*")
                || !S3Settings.isServerUrl(base)) {
            throw new IOException(request.path() + ": S3 answered 307 with a location that cannot be followed");
        }
        return new Location(URI.create(base), region);
    }

    private Bucket bucket(S3Path path) throws IOException {
        Bucket known = buckets.get(path.bucket());
        if (known != null) {
            return known;
        }
        Location location = locate(path, settings.region());
        return buckets.computeIfAbsent(path.bucket(), name -> new Bucket(new S3Path(name, ""), location));
    }

    private Location locate(S3Path path, String region) throws IOException {
        return new Location(settings.locate(path.bucket(), region), region);
    }

    private static Duration uploadTime(S3Request request) {
        long bytes = request.body() == null ? 0 : request.body().byteSize();
        return Duration.ofMillis(1000 * bytes / SLOWEST_UPLOAD_BYTES_A_SECOND);
    }
}
