package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
    @Test
    void eachNodeOfAHostGetsItsOwnPorts() {
        Hosts hosts = Hosts.parse(List.of("# three machines", "a east 2", "", "b:9000 - 1 # no zone", "c"));

        assertThat(hosts.apis()).containsExactly("a:7400", "a:7401", "b:9000", "c:7400");
        assertThat(hosts.named("a").peer(1)).isEqualTo("a:7501");
        assertThat(hosts.all()).extracting(Hosts.Host::zone).containsExactly("east", "", "");
    }

    /// See "A hosts file refuses IPv6 addresses" among the known issues.
    @Test
    void knownIssueAnIpv6AddressIsRefused() {
        assertThat(Hosts.parse(List.of("127.0.0.1:9000 east 1")).apis()).containsExactly("127.0.0.1:9000");

        Throwable refusal = catchThrowable(() -> Hosts.parse(List.of("[::1]:9000 east 1")));

        assertThatThrownBy(() -> assertThat(refusal).isNull()).isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a west", "b west 0", "b west many", "b:65500", "b west 1 more", "b:port"})
    void aWrongLineIsNamed(String line) {
        assertThatThrownBy(() -> Hosts.parse(List.of("a east", line))).hasMessageStartingWith("line 2 ");
    }
}
