package io.landfall.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
        Set<String> names = new HashSet<>();
        for (int number = 1; number <= lines.size(); number++) {
            String line = lines.get(number - 1).replaceAll("^\uFEFF|#.*", "").strip();
            if (line.isEmpty()) {
                continue;
            }
            try {
                hosts.add(parseHost(line.split("\\s+", -1)));
                require(names.add(hosts.getLast().name), "its host is listed twice; give one line more nodes");
            } catch (IllegalArgumentException e) {
                throw new ClusterException("line " + number + " of the hosts file is wrong: " + e.getMessage());
            }
        }
        return new Hosts(List.copyOf(hosts));
    }

    private static Host parseHost(String[] words) {
        Matcher address = ADDRESS.matcher(words[0]);
        require(
                words.length <= 3 && address.matches(),
                "write HOST[:FIRST-PORT] [ZONE [NODES]], in UTF-8, with an IPv6 address in brackets");
        require(words.length < 3 || words[2].matches("[1-9]\\d?|100"), "a host runs 1 to 100 nodes");
        int port = address.group("port") != null ? Integer.parseInt(address.group("port")) : USUAL_PORT;
        int nodes = words.length > 2 ? Integer.parseInt(words[2]) : 1;
        require(port > 0 && port + LocalSettings.PEER_OFFSET + nodes <= 65536, "its port leaves no room for its nodes");
        return new Host(address.group("host"), port, words.length > 1 && !words[1].equals("-") ? words[1] : "", nodes);
    }

    public Host named(String name) {
        return all.stream()
                .filter(host -> host.name.equals(name) || host.name.equals("[" + name + "]"))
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
