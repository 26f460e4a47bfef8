package io.landfall.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What an operator gives for a bucket: its URL, endpoint, credentials and key. None of these makes a request.
class BucketInputTest {
    private static final String LOOPBACK = "http://127.0.0.1:1";
    private static final Map<String, String> KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "hidden", "AWS_REGION", "eu-west-1");

    static final Reporter SILENT = new Reporter() {
        @Override
        public void say(String sentence) {}

        @Override
        public void begin(String stage, long bytes) {}

        @Override
        public void advance(long bytes) {}
    };

    @Test
    void theAddressIsAmazonsOnlyWithoutAnEndpointAndThePathStaysText() {
        BucketUrl url = BucketUrl.parse("s3://backups/a b/%2e%2e?ü#/");

        assertThat(new S3Bucket(url, new S3Access(KEYS, null), Duration.ZERO, SILENT).addressOf("x"))
                .isEqualTo("https://backups.s3.eu-west-1.amazonaws.com/a%20b/%252e%252e%3F%C3%BC%23/x");
        assertThat(new S3Access(KEYS, LOOPBACK).endpoint()).map(String::valueOf).contains(LOOPBACK);
    }

    @Test
    void aUrlMayNameOneChainOrAWholeBucket() {
        assertThat(BucketUrl.parse("s3://backups/prod/full-000002/"))
                .isEqualTo(new BucketUrl("backups", List.of("prod"), "full-000002"));
        assertThat(BucketUrl.parse("s3://backups/").prefix()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://",
                "s3:///hidden",
                "s3://id:hidden@backups/prod",
                "s3://Backups/hidden",
                "s3://backups/hidden/../other",
                "s3://backups/hidden//prod",
                "s3://backups/hidden\n",
                "s3://backups/full-000001/hidden"
            })
    void aUrlThatCouldMeanAnotherPlaceIsRefusedAndNotQuoted(String url) {
        assertThatThrownBy(() -> BucketUrl.parse(url))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageNotContaining("hidden");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "127.0.0.1:1", "ftp://127.0.0.1", "http://id:hidden@127.0.0.1", "http://127.0.0.1?hidden"})
    void soIsAnEndpoint(String endpoint) {
        assertThatThrownBy(() -> new S3Access(KEYS, endpoint))
                .hasMessageContaining("write --endpoint")
                .hasMessageNotContaining("hidden");
    }

    @Test
    void whatIsNotGivenIsNotLookedFor(@TempDir Path home) throws IOException {
        Files.writeString(
                Files.createDirectory(home.resolve(".aws")).resolve("config"),
                "[default]\nrole_arn = role\ncredential_source = Ec2InstanceMetadata\n");
        Map<String, String> environment = Map.of("HOME", home.toString());

        assertThatThrownBy(new S3Access(environment, LOOPBACK)::credentials).hasMessageContaining("AWS_ACCESS_KEY_ID");
        assertThatThrownBy(new S3Access(environment, null)::region).hasMessageContaining("AWS_REGION");
    }

    @Test
    void aProfileIsReadAnewAndNeverQuoted(@TempDir Path temp) throws IOException {
        Path file = temp.resolve("credentials");
        S3Access access =
                new S3Access(Map.of("AWS_SHARED_CREDENTIALS_FILE", file.toString(), "AWS_PROFILE", "job"), LOOPBACK);

        for (String id : List.of("first", "renewed")) {
            Files.writeString(file, "[job]\naws_access_key_id = " + id + "\naws_secret_access_key = hidden\n");
            assertThat(access.credentials().accessKeyId()).isEqualTo(id);
        }
        Files.writeString(file, "[job]\nhidden\n");
        assertThatThrownBy(access::credentials)
                .hasMessageContaining("no profile file")
                .hasMessageNotContaining("hidden");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "hidden", "aGlkZGVu", "a hidden phrase that is longer than any key would be"})
    void aFileWithoutAWholeKeyIsRefusedAndNotQuoted(String text, @TempDir Path temp) throws IOException {
        Path file = Files.writeString(temp.resolve("key"), text);

        assertThatThrownBy(() -> BackupKey.read(file))
                .hasMessageContaining("holds no key")
                .hasMessageNotContaining("hidden");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFF%s\r\n", "%s \n", " \n\t%s\n \n"})
    void aKeyIsTheSameHoweverItsFileWasSaved(String form, @TempDir Path temp) throws IOException {
        byte[] secret = new byte[32];
        Path file = Files.writeString(
                temp.resolve("backup.key"), form.formatted(Base64.getEncoder().encodeToString(secret)));
        byte[] object = new BackupKey(secret).encrypt("name", List.of(new byte[] {7}));

        assertThat(BackupKey.read(file).decrypt("name", object, "it")).containsExactly(7);
    }
}
