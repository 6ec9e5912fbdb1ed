package shardproof.store.s3;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import shardproof.common.Code;
import shardproof.store.Place;
import shardproof.store.WorkerFaultException;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Signs a GET for another service of a store's provider, such as a catalog. A job cannot send the signature elsewhere. */
record ServiceSigner(S3Settings.Resolved settings, Credentials credentials) {
    Map<String, String> sign(URI url, String service) throws IOException {
        String region = regionOf(Ascii.toLowerCase(url.getHost()), service);
        AwsCredentials keys = credentials.current();
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        AwsV4HttpSigner.create()
                .sign(request -> request.identity(keys)
                        .request(SdkHttpRequest.builder()
                                .method(SdkHttpMethod.GET)
                                .uri(url)
                                .build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, service)
                        .putProperty(AwsV4HttpSigner.REGION_NAME, region))
                .request()
                .forEachHeader((name, values) -> headers.put(name, values.getFirst()));
        // The client sets this one itself.
        headers.remove("Host");
        return headers;
    }

    private String regionOf(String host, String service) throws WorkerFaultException {
        Matcher amazons = Pattern.compile(
                        "(?:vpce-[a-z0-9-]+\\.)?" + Pattern.quote(service)
                                + "(?:-fips)?\\.([a-z]{2}(?:-[a-z]+)+-\\d+)\\.(?:(?:vpce\\.)?amazonaws\\.com(?:\\.cn)?|api\\.aws)")
                .matcher(host);
        if (settings.place().kind() == Place.Kind.AMAZON && amazons.matches()) {
            return amazons.group(1);
        }
        URI endpoint = settings.endpoint();
        if (endpoint != null && host.equalsIgnoreCase(endpoint.getHost())) {
            return settings.region();
        }
        throw new WorkerFaultException(
                Code.CREDENTIALS,
                "the archive's keys do not sign for " + host + ", which is neither its store's host nor Amazon's "
                        + service + "; correct the catalog's URL or signAs, or use a token");
    }
}
