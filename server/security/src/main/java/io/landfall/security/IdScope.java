package io.landfall.security;

import java.util.List;
import java.util.regex.Pattern;

/// Which transaction IDs a token may be the first to use. IDs are shared by the whole cluster, and whoever submits,
/// resolves or declines one first decides its fate.
public sealed interface IdScope {
    IdScope ANY = new Prefix("");
    IdScope OWN = new Own();

    /// A pattern for what a client puts behind a name, for the transaction that confirms its function's reads.
    String CHECK_OF_READS = "/check-\\p{XDigit}{16}";

    boolean covers(String id, List<Grant> grants);

    /// These and no others.
    record Prefix(String prefix) implements IdScope {
        public Prefix {
            if (prefix.contains("~")) {
                throw new IllegalArgumentException("a prefix of IDs must not contain '~', which numbers attempts");
            }
        }

        @Override
        public boolean covers(String id, List<Grant> grants) {
            return id.startsWith(prefix);
        }
    }

    /// IDs that start as the collections do which the token may write. So two tokens share names only where they share
    /// data, and a replacement with the same grants has the same names.
    record Own() implements IdScope {
        private static final String RANDOM_UUID =
                "\\p{XDigit}{8}-\\p{XDigit}{4}-[47]\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}";

        /// These need no owner. Nobody can guess a random UUID, and `landfall import` notices if the name that it
        /// makes from its file's digest has been taken.
        private static final Pattern OWNERLESS = Pattern.compile("(?:(?:clear-import-)?" + RANDOM_UUID + "(?:"
                + CHECK_OF_READS + ")?|(?:ttl-)?import-\\p{XDigit}{16}-[^~]+)(?:~.*)?");

        @Override
        public boolean covers(String id, List<Grant> grants) {
            for (int i = 0; i < grants.size(); i++) {
                if (grants.get(i).allows(Grant.Level.WRITE, id)) {
                    return true;
                }
            }
            return OWNERLESS.matcher(id).matches();
        }
    }
}
