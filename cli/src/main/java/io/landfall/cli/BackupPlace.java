package io.landfall.cli;

import io.landfall.backup.BucketUrl;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Where the operator says that a backup is.
sealed interface BackupPlace {
    String DESCRIPTION = "The backup's folder, or s3://BUCKET/PATH.";

    record OnDisk(Path path) implements BackupPlace {}

    record InBucket(BucketUrl url) implements BackupPlace {}

    final class Converter implements ITypeConverter<BackupPlace> {
        @Override
        public BackupPlace convert(String text) {
            if (!text.startsWith(BucketUrl.SCHEME)) {
                return new OnDisk(LocalPath.parse(text, "folders and s3://BUCKET/PATH"));
            }
            try {
                return new InBucket(BucketUrl.parse(text));
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }
}
