package io.landfall.local;

import com.google.common.net.InetAddresses;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/// Finds what would parse as [Hosts], and was hardly meant so. Any word can be a zone, and a node keeps its zone
/// until it is drained. A line that has its number of nodes is never doubted, so every host and zone can be written.
final class HostsSlips {
    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern HEADING =
            Pattern.compile("(?i)(host|host[-_]?name|name|machine|server|node)s?|address|ip");

    private HostsSlips() {}

    static Optional<String> inLine(String[] words, boolean isFirst) {
        String host = words[0];
        if (isFirst
                && HEADING.matcher(host).matches()
                && !NUMBER.matcher(words[words.length - 1]).matches()) {
            return Optional.of("it looks like a header; begin it with #. If %s is a machine, write `%s:7400`"
                    .formatted(host, host));
        }
        if (words.length != 2) {
            return Optional.empty();
        }
        String zone = words[1];
        String ifMeant = ". If it is a zone, write `%s %s 1`".formatted(host, zone);
        if (NUMBER.matcher(zone).matches()) {
            String likely = zone.length() > 3
                    ? "for a port, write `%s:%s`".formatted(host, zone)
                    : "for that many nodes, write `%s - %s`".formatted(host, zone);
            return Optional.of(zone + " stands where the zone belongs; " + likely + ifMeant);
        }
        return zone.contains(".") || zone.contains(":") || withoutNumbers(zone).equalsIgnoreCase(withoutNumbers(host))
                ? Optional.of(zone + " looks like a second host; write one name on each line" + ifMeant)
                : Optional.empty();
    }

    /// @param lines the words of each
    static Optional<String> inFile(List<String[]> lines) {
        if (lines.isEmpty()) {
            return Optional.of("lists no host");
        }
        long namedAddresses = lines.stream()
                .filter(words -> words.length == 2 && !words[1].equals("-") && InetAddresses.isInetAddress(words[0]))
                .map(words -> words[1])
                .distinct()
                .count();
        return lines.size() > 1 && namedAddresses == lines.size()
                ? Optional.of("looks like /etc/hosts, and would put each machine in a zone of its own; keep either the"
                        + " addresses or the names. If those are zones, end each line with its number of nodes")
                : Optional.empty();
    }

    private static String withoutNumbers(String word) {
        return NUMBER.matcher(word).replaceAll("");
    }
}
