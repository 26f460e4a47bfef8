package io.landfall.backup;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/// A path in a store that speaks S3.
public final class S3Bucket implements Bucket {
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

    /// A store that has stopped reading gives no silence to time, so an upload has a limit by its size.
    private static final long SLOWEST_BYTES_PER_SECOND = 100_000;

    private static final Duration SHORTEST_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);
    private static final Duration BETWEEN_WARNINGS = Duration.ofSeconds(10);
    private static final int PAGE = 1000;
    private static final int PRECONDITION_FAILED = 412;

    /// A store reads this much of a request before it answers, whatever the answer.
    private static final int ALWAYS_READ_BYTES = 64 << 10;

    /// Beside every 5xx but 501. A 409 says that a rival's write of the same name is under way.
    private static final Set<Integer> WORTH_REPEATING = Set.of(408, 409, 429);

    private static final Set<String> SPOILED_ON_THE_WAY =
            Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch");

    private final S3Client client;
    private final BucketUrl url;
    private final Duration patience;
    private final Reporter reporter;

    private volatile boolean hasWritten;
    private volatile long warnedNanos = System.nanoTime();

    /// It makes no request.
    ///
    /// @param patience how long one call may go on failing
    public S3Bucket(BucketUrl url, S3Access access, Duration patience, Reporter reporter) {
        this.url = url;
        this.patience = patience;
        this.reporter = reporter;
        var _ = access.credentials();
        S3ClientBuilder builder = S3Client.builder()
                .credentialsProvider(access::credentials)
                .region(access.region())
                // The mode `auto` would ask the metadata service where this machine is.
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(settings -> settings.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                // Many stores know neither the newer checksums nor chunks. A download has its cipher's.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .httpClientBuilder(Apache5HttpClient.builder()
                        .connectionTimeout(LONGEST_SILENCE)
                        .socketTimeout(LONGEST_SILENCE)
                        .expectContinueEnabled(false));
        access.endpoint()
                .ifPresent(endpoint -> builder.endpointOverride(endpoint).forcePathStyle(true));
        client = builder.build();
    }

    /// Where a request for that object would go.
    String addressOf(String name) {
        return client.utilities()
                .getUrl(request -> request.bucket(url.bucket()).key(url.prefix() + name))
                .toString();
    }

    @Override
    public boolean create(String name, byte[] content) {
        Duration limit = LONGEST_SILENCE.plusSeconds(content.length / SLOWEST_BYTES_PER_SECOND);
        String digest = Md5Utils.md5AsBase64(content);
        return call("write to", () -> {
            try {
                var _ = client.putObject(
                        request -> request.bucket(url.bucket())
                                .key(url.prefix() + name)
                                .ifNoneMatch("*")
                                .contentMD5(digest)
                                .overrideConfiguration(settings -> settings.apiCallAttemptTimeout(limit)),
                        RequestBody.fromBytes(content));
                hasWritten = true;
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                    throw e;
                }
                return false;
            } catch (SdkException | UncheckedIOException e) {
                // A store that refuses a large object early may break the connection, and its answer is never read.
                if (content.length <= ALWAYS_READ_BYTES || !isKnownToExist(name)) {
                    throw e;
                }
                return false;
            }
        });
    }

    @Override
    public Optional<byte[]> get(String name) {
        return call("read", () -> {
            try {
                return Optional.of(client.getObjectAsBytes(
                                request -> request.bucket(url.bucket()).key(url.prefix() + name))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public boolean has(String name) {
        return call("read", () -> exists(name));
    }

    /// The answer to a HEAD has no code, so the 404 of a proxy with no store behind it would pass for a missing object.
    private boolean exists(String name) {
        try {
            var _ = client.getObjectAsBytes(request ->
                    request.bucket(url.bucket()).key(url.prefix() + name).range("bytes=0-0"));
            return true;
        } catch (NoSuchKeyException _) {
            return false;
        }
    }

    private boolean isKnownToExist(String name) {
        try {
            return exists(name);
        } catch (SdkException | UncheckedIOException _) {
            return false;
        }
    }

    @Override
    public List<Item> list(String folder, int most) {
        String prefix = url.prefix() + folder + "/";
        List<Item> items = new ArrayList<>();
        list(
                prefix,
                most,
                page -> page.contents()
                        .forEach(
                                object -> items.add(new Item(object.key().substring(prefix.length()), object.size()))));
        return items;
    }

    @Override
    public List<String> folders() {
        List<String> folders = new ArrayList<>();
        list(
                url.prefix(),
                Integer.MAX_VALUE,
                page -> page.commonPrefixes()
                        .forEach(each -> folders.add(each.prefix()
                                .substring(url.prefix().length(), each.prefix().length() - 1))));
        return folders.stream().sorted().distinct().toList();
    }

    private void list(String prefix, int most, Consumer<ListObjectsV2Response> pages) {
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(url.bucket())
                .prefix(prefix)
                .delimiter("/")
                .maxKeys(Math.min(most, PAGE));
        for (long listed = 0; listed < most; ) {
            ListObjectsV2Response page = call("list", () -> client.listObjectsV2(request.build()));
            pages.accept(page);
            if (!Boolean.TRUE.equals(page.isTruncated())) {
                return;
            }
            listed += page.contents().size();
            request.continuationToken(page.nextContinuationToken());
        }
    }

    @Override
    public void delete(String name) {
        var _ = call(
                "delete from",
                () -> client.deleteObject(
                        request -> request.bucket(url.bucket()).key(url.prefix() + name)));
    }

    private <T> T call(String verb, Supplier<T> request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return request.get();
            } catch (SdkException | UncheckedIOException | StoreException e) {
                String failure = "cannot " + verb + " " + this + ": " + explain(e);
                Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
                if (!isWorthRepeating(e) || waited.compareTo(patience) > 0) {
                    throw new StoreException(failure);
                }
                if (waited.compareTo(BETWEEN_WARNINGS) > 0
                        && System.nanoTime() - warnedNanos > BETWEEN_WARNINGS.toNanos()) {
                    warnedNanos = System.nanoTime();
                    reporter.say("Still trying, but " + failure);
                }
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(
                        Math.clamp(waited.toMillis() / 4, SHORTEST_REST.toMillis(), LONGEST_REST.toMillis())));
            }
        }
    }

    /// A store that has taken a write was set up rightly. Whatever it says after that may pass, as when its credentials
    /// are being renewed or a proxy answers for it.
    private boolean isWorthRepeating(RuntimeException failure) {
        if (Thread.currentThread().isInterrupted()) {
            return false;
        }
        return hasWritten
                || !(failure instanceof S3Exception refusal)
                || (refusal.statusCode() >= 500 && refusal.statusCode() != 501)
                || WORTH_REPEATING.contains(refusal.statusCode())
                || SPOILED_ON_THE_WAY.contains(codeOf(refusal));
    }

    /// Of a refusal it gives only the code, since a store's own words may quote the request's credentials.
    private static String explain(RuntimeException failure) {
        if (failure instanceof StoreException credentials) {
            return String.valueOf(credentials.getMessage());
        }
        if (!(failure instanceof S3Exception refusal)) {
            return "the store does not answer ("
                    + Throwables.getRootCause(failure).getMessage() + ")";
        }
        String advice = switch (refusal.statusCode()) {
            case 301, 307, 400 -> "; check AWS_REGION, --endpoint, and that the credentials have not expired";
            case 401, 403 -> "; check the credentials, what they may do, and this machine's clock";
            case 404 -> "; create the bucket first, or check its name and --endpoint";
            case 501 -> "; a backup needs a store that has conditional writes";
            default -> "";
        };
        return ("the store answered " + refusal.statusCode() + " " + codeOf(refusal)).strip() + advice;
    }

    private static String codeOf(S3Exception refusal) {
        String code = refusal.awsErrorDetails() == null
                ? null
                : refusal.awsErrorDetails().errorCode();
        return code != null && code.matches("[A-Za-z0-9.]{1,64}") ? code : "";
    }

    @Override
    public String toString() {
        return (BucketUrl.SCHEME + url.bucket() + "/" + url.prefix()).replaceFirst("/\\z", "");
    }
}
