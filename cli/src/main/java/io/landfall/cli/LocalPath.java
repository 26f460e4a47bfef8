package io.landfall.cli;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// Reads every file and folder that a command is given. A URL would otherwise name a local folder such as `./s3:`.
final class LocalPath implements ITypeConverter<Path> {
    /// One slash is enough, since a program that has taken a URL for a path has dropped the other. So this
    /// also covers `user@host:/folder`, and `sftp:host:/folder`.
    private static final Pattern URL = Pattern.compile("\\s*([^/:]+):([^/]*:)?/");

    @Override
    public Path convert(String text) {
        return parse(text, "local files and folders");
    }

    /// The message has only the scheme, since the rest may hold a password.
    static Path parse(String text, String supported) {
        Matcher url = URL.matcher(text);
        if (url.lookingAt()) {
            throw new TypeConversionException(url.group(1) + "://... is a URL, and only " + supported + " are"
                    + " supported; mount or copy it, or put ./ before a local name that looks like one");
        }
        return Path.of(text);
    }
}
