package io.landfall.security;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// What may be done in the collections whose names start with the prefix. Written `write:orders-`, or `write` for all.
public record Grant(Level level, String prefix) {
    /// Up to [#ADMIN], each includes those before it. The rest are for one unattended job each: they include no other,
    /// and only [#ADMIN] includes them.
    public enum Level {
        READ,
        WRITE,
        ADMIN,
        BACKUP,
        RESUME;

        private boolean includes(Level other) {
            return this == other || this == ADMIN || (this == WRITE && other == READ);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final Pattern FORM =
            Pattern.compile("(read|write|admin|backup$|resume$)(?::([A-Za-z0-9._-]{1,128}))?");

    /// `write:` is refused, since a script with an unset variable would otherwise grant everything.
    public static Grant parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "write a grant as read, write or admin, alone or with a prefix of collections: write:orders-. The grants backup and resume take no prefix");
        }
        String prefix = parts.group(2);
        return new Grant(Level.valueOf(parts.group(1).toUpperCase(Locale.ROOT)), prefix == null ? "" : prefix);
    }

    public boolean writes() {
        return allows(Level.WRITE, prefix);
    }

    boolean allows(Level wanted, String collection) {
        return level.includes(wanted) && collection.startsWith(prefix);
    }

    @Override
    public String toString() {
        return prefix.isEmpty() ? level.toString() : level + ":" + prefix;
    }
}
