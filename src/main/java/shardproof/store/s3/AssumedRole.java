package shardproof.store.s3;

import java.net.URI;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsAssumeRoleCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** The keys of a profile's role, from the endpoint that the profile itself names. */
final class AssumedRole implements AwsCredentialsProvider, SdkAutoCloseable {
    private final StsClient client;
    private final StsAssumeRoleCredentialsProvider provider;

    /** @param source the keys with which to ask */
    AssumedRole(Profile profile, URI endpoint, String region, AwsCredentialsProvider source) {
        client = StsClient.builder()
                .endpointOverride(endpoint)
                .region(Region.of(region))
                .credentialsProvider(source)
                .build();
        provider = StsAssumeRoleCredentialsProvider.builder()
                .stsClient(client)
                .refreshRequest(request -> request.roleArn(
                                profile.property("role_arn").orElseThrow())
                        .roleSessionName(profile.property("role_session_name").orElse("shardproof"))
                        .externalId(profile.property("external_id").orElse(null)))
                .build();
    }

    @Override
    public AwsCredentials resolveCredentials() {
        return provider.resolveCredentials();
    }

    @Override
    public void close() {
        provider.close();
        client.close();
    }
}
