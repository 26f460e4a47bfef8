package io.landfall.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// A hosts file: the machines of a cluster, one a line, and how many nodes each runs.
///
/// ```
/// # HOST[:FIRST-PORT]  ZONE  NODES
/// db1.example          east  4
/// ```
public record Hosts(List<Host> all) {
    private static final int USUAL_PORT = 7400;
    private static final Pattern ADDRESS =
            Pattern.compile("(?<host>[\\w.\\-]+|\\[[\\p{XDigit}:.]+])(:(?<port>\\d{1,5}))?");

    /// Node i serves on `firstPort + i`, and meets its peers 100 ports higher.
    ///
    /// @param zone empty if the line names none
    public record Host(String name, int firstPort, String zone, int nodes) {
        public String api(int index) {
            return name + ":" + (firstPort + index);
        }

        public String peer(int index) {
            return name + ":" + (firstPort + LocalSettings.PEER_OFFSET + index);
        }

        public List<String> apis() {
            return IntStream.range(0, nodes).mapToObj(this::api).toList();
        }

        /// To a name server, neither case nor a final dot matters.
        private boolean isCalled(String other) {
            CharMatcher marks = CharMatcher.anyOf("[].");
            return marks.trimFrom(name).equalsIgnoreCase(marks.trimFrom(other));
        }
    }

    public static Hosts read(Path file) {
        try {
            // Only comments may go beyond ASCII, so their encoding does not matter.
            return parse(new String(Files.readAllBytes(file), UTF_8).lines().toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Hosts parse(List<String> lines) {
        List<Host> hosts = new ArrayList<>();
        List<String[]> entries = new ArrayList<>();
        for (int number = 1; number <= lines.size(); number++) {
            String line = lines.get(number - 1).replaceAll("^\uFEFF|#.*", "").strip();
            if (line.isEmpty()) {
                continue;
            }
            try {
                String[] words = line.split("\\s+", -1);
                if (HostsSlips.inLine(words, hosts.isEmpty()).orElse(null) instanceof String slip) {
                    throw new IllegalArgumentException(slip);
                }
                Host host = parseHost(words);
                hosts.forEach(earlier -> requireConsistent(earlier, host));
                hosts.add(host);
                entries.add(words);
            } catch (IllegalArgumentException e) {
                throw new ClusterException("line " + number + " of the hosts file is wrong: " + e.getMessage());
            }
        }
        if (HostsSlips.inFile(entries).orElse(null) instanceof String slip) {
            throw new ClusterException("the hosts file " + slip);
        }
        return new Hosts(List.copyOf(hosts));
    }

    private static void requireConsistent(Host earlier, Host host) {
        require(!earlier.isCalled(host.name), "its host is listed twice; give one line more nodes");
        if (earlier.zone.equalsIgnoreCase(host.zone) && !earlier.zone.equals(host.zone)) {
            throw new IllegalArgumentException(
                    "the zones %s and %s would be two; spell them alike".formatted(host.zone, earlier.zone));
        }
    }

    private static Host parseHost(String[] words) {
        Matcher address = ADDRESS.matcher(words[0]);
        require(
                words.length <= 3 && address.matches(),
                "write HOST[:FIRST-PORT] [ZONE [NODES]], in UTF-8, with an IPv6 address in brackets");
        require(
                words.length < 3 || words[2].matches("[1-9]\\d?|100"),
                "its third word must be a number of nodes, from 1 to 100, and not " + words[words.length - 1]);
        int port = address.group("port") != null ? Integer.parseInt(address.group("port")) : USUAL_PORT;
        int nodes = words.length > 2 ? Integer.parseInt(words[2]) : 1;
        require(port > 0 && port + LocalSettings.PEER_OFFSET + nodes <= 65536, "its port leaves no room for its nodes");
        return new Host(address.group("host"), port, words.length > 1 && !words[1].equals("-") ? words[1] : "", nodes);
    }

    public Host named(String name) {
        return all.stream()
                .filter(host -> host.isCalled(name))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "the hosts file has no line for " + name + "; say which host this is with --name"));
    }

    /// Every node's API address, in the order of the file.
    public List<String> apis() {
        return all.stream().flatMap(host -> host.apis().stream()).toList();
    }

    private static void require(boolean met, String advice) {
        if (!met) {
            throw new IllegalArgumentException(advice);
        }
    }
}
