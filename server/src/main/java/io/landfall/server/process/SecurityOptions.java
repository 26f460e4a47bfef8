package io.landfall.server.process;

import com.google.common.net.HostAndPort;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;

/// Who may reach a node. Without security, only its own machine.
final class SecurityOptions {
    @Option(names = "--insecure", description = "Listens beyond loopback with no TLS and no tokens.")
    boolean insecure;

    /// @param bound the hosts that the node will listen on, with or without ports
    void checkExposure(List<String> bound) {
        for (String address : bound) {
            String host = HostAndPort.fromString(address).getHost();
            if (!insecure && isBeyondLoopback(host)) {
                throw new CannotStart(
                        "%s is not a loopback address, and anyone who reached it could read and change everything:"
                                + " add --insecure if the network is yours alone",
                        host);
            }
        }
    }

    private static boolean isBeyondLoopback(String host) {
        try {
            return !Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            throw new CannotStart("the host %s is unknown: check --api, --peer and --listen", host);
        }
    }
}
