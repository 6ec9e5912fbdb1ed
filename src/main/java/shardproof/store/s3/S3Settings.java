package shardproof.store.s3;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import shardproof.common.Code;
import shardproof.common.Urls;
import shardproof.store.Place;
import shardproof.store.WorkerFaultException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.InstanceProfileRegionProvider;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/**
 * Where S3 is and who asks, from the standard AWS variables and files. Variables outrank the default profile, as in
 * Amazon's own tools, but a profile that a location names outranks the variables.
 */
public final class S3Settings {
    private static final int HIGHEST_PORT = 65_535;

    /** What other servers than Amazon's expect in a signature unless they are told otherwise. */
    private static final String USUAL_REGION = "us-east-1";

    /**
     * Customers' machines and load balancers have names under amazonaws.com too. An endpoint with a bucket's name in its
     * host or its path is Amazon's, but leads each path to other objects.
     */
    private static final Pattern AMAZONS_ENDPOINT =
            Pattern.compile("https://(?:bucket\\.vpce-[a-z0-9-]+\\.(?=.*\\.vpce\\.))?s3(?:-fips)?(?:\\.dualstack)?"
                    + "(?:[.-](?<region>[a-z]{2}(?:-[a-z]+)+-\\d+|external-1))?(?:\\.vpce)?"
                    + "\\.amazonaws\\.com(?:\\.cn)?(?::443)?/*");

    private static final List<String> IDENTITY_PROPERTIES = List.of(
            "aws_access_key_id", "role_arn", "credential_process", "sso_account_id", "sso_session", "login_session");

    private final Map<String, String> variables;

    /** Whether the home folder's files and the machine's own role and region count too. */
    private final boolean ofMachine;

    private final @Nullable String namedProfile;

    /** One for all profiles. */
    private final RequestCap cap;

    private S3Settings(Map<String, String> variables, boolean ofMachine) {
        this(variables, ofMachine, null, new RequestCap(capIn(variables).orElse(0), System::nanoTime));
    }

    private S3Settings(
            Map<String, String> variables, boolean ofMachine, @Nullable String namedProfile, RequestCap cap) {
        this.cap = cap;
        this.variables = Map.copyOf(variables);
        this.ofMachine = ofMachine;
        this.namedProfile = namedProfile;
    }

    public static S3Settings fromEnvironment() {
        return new S3Settings(System.getenv(), true);
    }

    /** Reads nothing but these variables, and the files that they name. */
    public static S3Settings fromVariables(Map<String, String> variables) {
        return new S3Settings(variables, false);
    }

    public S3Settings withProfile(String name) {
        return new S3Settings(variables, ofMachine, name, cap);
    }

    public RequestCap cap() {
        return cap;
    }

    private static Optional<Integer> capIn(Map<String, String> variables) {
        return Optional.ofNullable(variables.get(RequestCap.VARIABLE))
                .map(Ints::tryParse)
                .filter(rate -> rate > 0);
    }

    /**
     * @param endpoint null for Amazon's own
     * @param region where a bucket is looked for first
     */
    record Resolved(
            @Nullable URI endpoint,
            String region,
            boolean fips,
            boolean dualStack,
            Credentials.Source credentials,
            RequestCap cap) {
        Place place() {
            if (endpoint == null) {
                return Place.ofAmazon(region);
            }
            Matcher amazons = AMAZONS_ENDPOINT.matcher(Ascii.toLowerCase(endpoint.toString()));
            return amazons.matches()
                    ? Place.ofAmazon(Strings.nullToEmpty(amazons.group("region")))
                    : Place.ofEndpoint(endpoint);
        }

        /** The URL that a key is appended to, after a slash. */
        URI locate(String bucket, String bucketRegion) throws IOException {
            if (endpoint != null) {
                return URI.create(endpoint.toString().replaceFirst("/+$", "") + "/" + bucket);
            }
            try {
                return S3EndpointProvider.defaultProvider()
                        .resolveEndpoint(amazon -> amazon.bucket(bucket)
                                .region(Region.of(bucketRegion))
                                .useFips(fips)
                                .useDualStack(dualStack))
                        .join()
                        .endpointUrl()
                        .toUri();
            } catch (CompletionException | IllegalArgumentException e) {
                throw new IOException(
                        new S3Path(bucket, "") + ": "
                                + Throwables.getRootCause(e).getMessage(),
                        e);
            }
        }
    }

    /** Reads the files. */
    Resolved resolve() throws WorkerFaultException {
        if (variable(RequestCap.VARIABLE).isPresent() && capIn(variables).isEmpty()) {
            throw fault(RequestCap.VARIABLE + " must be a whole number above 0, such as 2000");
        }
        ProfileFile files;
        try {
            files = files();
        } catch (RuntimeException e) {
            throw fault("the AWS configuration cannot be read: " + e.getMessage());
        }
        if (namedProfile != null && files.profile(namedProfile).isEmpty()) {
            throw fault("there is no AWS profile " + namedProfile + " on this machine; add it to ~/.aws/config");
        }
        Optional<String> endpoint = choose(ownEndpoint(files, "s3"), "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                .filter(_ -> !flag(files, "ignore_configured_endpoint_urls"));
        if (endpoint.isPresent() && !isServerUrl(endpoint.get())) {
            throw fault("the S3 endpoint '" + Urls.shown(endpoint.get())
                    + "' is not of the form https://host[:port], with a port" + " up to " + HIGHEST_PORT
                    + " and a valid host name, which has no underscore");
        }
        String region = choose(property(files, "region"), "AWS_REGION", "AWS_DEFAULT_REGION")
                .or(() -> endpoint.map(_ -> USUAL_REGION))
                .or(() -> ofMachine ? instanceRegion() : Optional.empty())
                .orElseThrow(() -> fault("no S3 region: set AWS_REGION, or a region in ~/.aws/config"));
        return new Resolved(
                endpoint.map(URI::create).orElse(null),
                region,
                flag(files, "use_fips_endpoint"),
                flag(files, "use_dualstack_endpoint"),
                credentials(files, region),
                cap);
    }

    /** Whether requests can be signed for this address and sent to it. */
    static boolean isServerUrl(String text) {
        try {
            return text.matches("https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?")
                    && new URI(text).parseServerAuthority().getPort() <= HIGHEST_PORT;
        } catch (URISyntaxException e) {
            return false;
        }
    }

    /**
     * The first source that is set up, in the order of the SDK's chain. The chain itself would pass from a source that
     * fails to the next, such as from a pod's role to its machine's, and keep that other identity.
     */
    private Credentials.Source credentials(ProfileFile files, String region) {
        Optional<String> id = variable("AWS_ACCESS_KEY_ID");
        if (namedProfile == null && id.isPresent()) {
            Optional<String> secret = variable("AWS_SECRET_ACCESS_KEY");
            return new Credentials.Source(
                    () -> StaticCredentialsProvider.create(keys(id.get(), secret.orElseThrow())),
                    false,
                    "AWS_ACCESS_KEY_ID is set, but AWS_SECRET_ACCESS_KEY is not");
        }
        String advice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE";
        boolean profileHasHelper = property(files, "credential_process")
                .or(() -> property(files, "role_arn"))
                .isPresent();
        if (namedProfile != null || profileHasHelper || variable("AWS_PROFILE").isPresent()) {
            advice = files.profile(profileName()).isPresent()
                    ? "profile " + profileName() + " gave none; has its sign-in expired, or does its helper fail?"
                    : "there is no profile " + profileName();
        }
        if (ofMachine
                && namedProfile == null
                && variable("AWS_WEB_IDENTITY_TOKEN_FILE").isPresent()) {
            return new Credentials.Source(
                    WebIdentityTokenFileCredentialsProvider::create,
                    true,
                    "STS gave none for the role AWS_ROLE_ARN and the token in AWS_WEB_IDENTITY_TOKEN_FILE");
        }
        boolean profileIsAbsent = variable("AWS_PROFILE").isPresent()
                && files.profile(profileName()).isEmpty();
        if (!ofMachine || namedProfile != null || profileIsAbsent || namesIdentity(files)) {
            return new Credentials.Source(() -> profileProvider(region), profileHasHelper, advice);
        }
        if (variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI")
                .isPresent()) {
            return new Credentials.Source(
                    () -> ContainerCredentialsProvider.builder().build(),
                    true,
                    "the container's credential endpoint gave none");
        }
        // A node that has started without keys picks up those that are written for it later.
        return new Credentials.Source(
                () -> namesIdentity(files())
                        ? profileProvider(region)
                        : InstanceProfileCredentialsProvider.builder().build(),
                false,
                advice);
    }

    /** A profile may hold nothing but settings, such as a region. */
    private boolean namesIdentity(ProfileFile files) {
        return IDENTITY_PROPERTIES.stream()
                .anyMatch(name -> property(files, name).isPresent());
    }

    private Optional<String> ownEndpoint(ProfileFile files, String service) {
        return property(files, "services")
                .flatMap(name -> files.getSection("services", name))
                .flatMap(section -> section.property(service + ".endpoint_url"))
                .or(() -> property(files, "endpoint_url"));
    }

    /** The SDK would ask for a role at the process's endpoint, whatever the profile's own is. */
    private AwsCredentialsProvider profileProvider(String region) {
        ProfileFile files = files();
        Optional<String> endpoint = ownEndpoint(files, "sts")
                .filter(_ -> namedProfile != null && !flag(files, "ignore_configured_endpoint_urls"));
        Optional<String> source = property(files, "role_arn").flatMap(_ -> property(files, "source_profile"));
        AwsCredentialsProvider keys = ProfileCredentialsProvider.builder()
                .profileFile(files)
                .profileName(endpoint.flatMap(_ -> source).orElse(profileName()))
                .build();
        return endpoint.isPresent() && source.isPresent()
                ? new AssumedRole(files.profile(profileName()).orElseThrow(), URI.create(endpoint.get()), region, keys)
                : keys;
    }

    private AwsCredentials keys(String id, String secret) {
        return variable("AWS_SESSION_TOKEN")
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(id, secret, token))
                .orElse(AwsBasicCredentials.create(id, secret));
    }

    private ProfileFile files() {
        ProfileFile.Aggregator files = ProfileFile.aggregator();
        file("AWS_SHARED_CREDENTIALS_FILE", ProfileFileLocation::credentialsFilePath, ProfileFile.Type.CREDENTIALS)
                .ifPresent(files::addFile);
        file("AWS_CONFIG_FILE", ProfileFileLocation::configurationFilePath, ProfileFile.Type.CONFIGURATION)
                .ifPresent(files::addFile);
        return files.build();
    }

    /** An absent file counts as empty, as in Amazon's own tools. */
    private Optional<ProfileFile> file(String variableName, Supplier<Path> ofThisMachine, ProfileFile.Type type) {
        return (ofMachine
                        ? Optional.of(ofThisMachine.get())
                        : variable(variableName).map(Path::of))
                .filter(Files::isReadable)
                .map(path -> ProfileFile.builder().content(path).type(type).build());
    }

    private String profileName() {
        return namedProfile != null ? namedProfile : variable("AWS_PROFILE").orElse("default");
    }

    private Optional<String> choose(Optional<String> ofProfile, String... variableNames) {
        return namedProfile != null
                ? ofProfile.or(() -> variable(variableNames))
                : variable(variableNames).or(() -> ofProfile);
    }

    private Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(name -> variables.getOrDefault(name, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    private Optional<String> property(ProfileFile files, String name) {
        return files.profile(profileName()).flatMap(profile -> profile.property(name));
    }

    private boolean flag(ProfileFile files, String name) {
        return choose(property(files, name), "AWS_" + Ascii.toUpperCase(name))
                .map(Boolean::parseBoolean)
                .orElse(false);
    }

    private static Optional<String> instanceRegion() {
        try {
            return Optional.of(new InstanceProfileRegionProvider().getRegion().id());
        } catch (SdkException e) {
            return Optional.empty();
        }
    }

    private static WorkerFaultException fault(String message) {
        return new WorkerFaultException(Code.CREDENTIALS, message);
    }
}
