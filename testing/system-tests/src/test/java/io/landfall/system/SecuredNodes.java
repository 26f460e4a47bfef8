package io.landfall.system;

import static io.landfall.system.Command.landfall;

import io.landfall.client.Credentials;
import io.landfall.client.Landfall;
import io.landfall.client.Settings;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.util.stream.Stream;

/// Five secured nodes, and commands and clients that use them with a named token. The token `admin` exists.
final class SecuredNodes implements AutoCloseable {
    final LocalCluster nodes;

    private final Path authority;

    SecuredNodes(Path dir, Object... nodeOptions) {
        authority = LocalCluster.authorityIn(dir);
        Stream<Object> up = Stream.of(
                "cluster", "up", "--secure", "--dir", dir, "--base-port", FreePorts.base(), "--", "--loops", 2);
        Command.Result started =
                landfall(Stream.concat(up, Stream.of(nodeOptions)).toArray());
        nodes = LocalCluster.open(dir);
        if (started.exit() != 0) {
            close();
            started.succeeded();
        }
    }

    void createToken(String name, Object... grants) {
        Stream<Object> create = Stream.of("token", "create", "--authority", authority, "--out", tokenOf(name), name);
        landfall(Stream.concat(create, Stream.of(grants)).toArray()).succeeded();
    }

    Command.Result as(String token, Object... words) {
        return landfall(withAccess(token, words));
    }

    Command startAs(String token, Object... words) {
        return Command.start(withAccess(token, words));
    }

    Landfall connectAs(String token) {
        Credentials credentials = Credentials.fromFiles(authority.resolve("ca.crt"), tokenOf(token));
        return Landfall.connect(nodes.addresses(), Settings.defaults().withCredentials(credentials))
                .withDeadline(Await.LIMIT);
    }

    private Object[] withAccess(String token, Object... words) {
        Stream<Object> access = Stream.of(
                "--cluster",
                String.join(",", nodes.addresses()),
                "--ca",
                authority.resolve("ca.crt"),
                "--token-file",
                tokenOf(token));
        return Stream.concat(Stream.of(words), access).toArray();
    }

    private Path tokenOf(String name) {
        return authority.resolve(name + ".token");
    }

    @Override
    public void close() {
        NodeLogs.collectAndDestroy(nodes);
    }
}
