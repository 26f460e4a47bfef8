package io.landfall.backup;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;

/// Which store to call, and as whom. Only the standard variables and profile files are read. The library's own search
/// would go on to ask the machine's metadata service, and so send a backup under a role that nobody chose for it.
public final class S3Access {
    private final Map<String, String> environment;
    private final Optional<URI> endpoint;

    /// @param endpoint null for the one that the environment names, or else Amazon's
    public S3Access(Map<String, String> environment, @Nullable String endpoint) {
        this.environment = environment;
        this.endpoint = Optional.ofNullable(endpoint)
                .or(() -> variable("AWS_ENDPOINT_URL_S3"))
                .or(() -> variable("AWS_ENDPOINT_URL"))
                .or(() -> setting("endpoint_url"))
                .map(S3Access::parseEndpoint);
    }

    /// The message does not quote it, since it may hold a password.
    private static URI parseEndpoint(String text) {
        try {
            URI uri = new URI(text);
            if (text.matches("https?://[^@?#]+") && uri.getHost() != null && uri.getPort() <= 0xffff) {
                return uri;
            }
        } catch (URISyntaxException _) {
            // It is refused like any other.
        }
        throw new StoreException("write --endpoint like https://store.example:9000, with no password in it");
    }

    Optional<URI> endpoint() {
        return endpoint;
    }

    /// Most other stores have no regions, and expect Amazon's first.
    Region region() {
        String region = variable("AWS_REGION")
                .or(() -> variable("AWS_DEFAULT_REGION"))
                .or(() -> setting("region"))
                .or(() -> endpoint.map(_ -> Region.US_EAST_1.id()))
                .orElseThrow(() -> new StoreException(
                        "set AWS_REGION to the bucket's region, or give --endpoint for a store that is not Amazon's"));
        if (!region.matches("[A-Za-z0-9-]{1,63}")) {
            throw new StoreException("write the region like eu-west-1");
        }
        return Region.of(region);
    }

    /// The files are read each time, so that credentials can be renewed under a backup that follows.
    AwsCredentials credentials() {
        if (variable("AWS_ACCESS_KEY_ID").isPresent()
                || variable("AWS_SECRET_ACCESS_KEY").isPresent()) {
            return credentials(
                    variable("AWS_ACCESS_KEY_ID"), variable("AWS_SECRET_ACCESS_KEY"), variable("AWS_SESSION_TOKEN"));
        }
        Optional<Profile> profile = profile();
        return credentials(
                profile.flatMap(found -> found.property("aws_access_key_id")),
                profile.flatMap(found -> found.property("aws_secret_access_key")),
                profile.flatMap(found -> found.property("aws_session_token")));
    }

    private static AwsCredentials credentials(Optional<String> id, Optional<String> secret, Optional<String> token) {
        // The HTTP library would quote a header that it refuses.
        if (id.filter(S3Access::isPlain).isEmpty()
                || secret.isEmpty()
                || !token.map(S3Access::isPlain).orElse(true)) {
            throw new StoreException("the store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or"
                    + " put them in ~/.aws/credentials. A machine's role is not used");
        }
        return token.isPresent()
                ? AwsSessionCredentials.create(id.orElseThrow(), secret.orElseThrow(), token.orElseThrow())
                : AwsBasicCredentials.create(id.orElseThrow(), secret.orElseThrow());
    }

    private static boolean isPlain(String text) {
        return text.matches("\\p{Graph}+");
    }

    private Optional<String> variable(String name) {
        return Optional.ofNullable(environment.get(name)).map(String::strip).filter(value -> !value.isEmpty());
    }

    private Optional<String> setting(String name) {
        return profile().flatMap(profile -> profile.property(name));
    }

    private Optional<Profile> profile() {
        ProfileFile.Aggregator files = ProfileFile.aggregator();
        read("AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS)
                .ifPresent(files::addFile);
        read("AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION).ifPresent(files::addFile);
        return files.build().profile(variable("AWS_PROFILE").orElse("default"));
    }

    private Optional<ProfileFile> read(String variable, String usualName, ProfileFile.Type type) {
        return variable(variable)
                .map(Path::of)
                .or(() -> variable("HOME").map(home -> Path.of(home, ".aws", usualName)))
                .filter(Files::exists)
                .map(file -> {
                    try {
                        return ProfileFile.builder().content(file).type(type).build();
                    } catch (RuntimeException _) {
                        // Its message may quote a line.
                        throw new StoreException(file + " cannot be read, or is no profile file");
                    }
                });
    }
}
