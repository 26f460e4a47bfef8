package io.landfall.cli;

import io.landfall.backup.BackupFolder;
import io.landfall.backup.BackupKey;
import io.landfall.backup.BucketStore;
import io.landfall.backup.BucketUrl;
import io.landfall.backup.Reporter;
import io.landfall.backup.S3Access;
import io.landfall.backup.S3Bucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// What each command needs to open a backup in an object store.
final class StoreOptions {
    /// For a command that has no `--deadline`.
    static final Duration USUAL_PATIENCE = Duration.ofMinutes(1);

    @Option(names = "--key-file", paramLabel = "K", description = "The key that encrypts a backup at s3://.")
    @Nullable
    Path keyFile;

    @Option(names = "--endpoint", paramLabel = "URL", description = "The object store, if it is not Amazon's.")
    @Nullable
    String endpoint;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    /// @param patience how long the store may fail to answer
    BackupFolder open(BackupPlace place, Duration patience, Reporter reporter) throws IOException {
        return switch (place) {
            case BackupPlace.OnDisk(Path path) -> {
                if (keyFile != null || endpoint != null) {
                    throw misused("--key-file and --endpoint are only for s3://BUCKET/PATH; a folder is not encrypted");
                }
                yield new BackupFolder(path);
            }
            case BackupPlace.InBucket(BucketUrl url) -> {
                BackupKey key = readKey();
                S3Bucket bucket = new S3Bucket(url, new S3Access(System.getenv(), endpoint), patience, reporter);
                yield new BackupFolder(new BucketStore(bucket, url.chain(), key, scratch(), reporter));
            }
        };
    }

    /// The name is not repeated, since it may be the key itself.
    private BackupKey readKey() throws IOException {
        if (keyFile == null) {
            throw misused("a backup at s3:// is encrypted, so give --key-file. For a new backup, make one with"
                    + " `openssl rand -base64 32`, and keep a copy elsewhere");
        }
        if (!Files.isReadable(keyFile) || Files.isDirectory(keyFile)) {
            throw misused("--key-file must name a file that you can read");
        }
        return BackupKey.read(keyFile);
    }

    private static Path scratch() {
        String named = Objects.requireNonNullElse(System.getenv("TMPDIR"), "");
        return Path.of(named.isEmpty() ? System.getProperty("java.io.tmpdir") : named);
    }

    private ParameterException misused(String why) {
        return new ParameterException(command.commandLine(), why);
    }
}
