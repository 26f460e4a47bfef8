package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    @Test
    void anIpv6AddressIsWrittenInBrackets() {
        Hosts hosts = Hosts.parse(List.of("[::1]:9000 east 1", "[fd00::2]"));

        assertThat(hosts.apis()).containsExactly("[::1]:9000", "[fd00::2]:7400");
        assertThat(hosts.named("::1").peer(0)).isEqualTo("[::1]:9100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a west", "b west 0", "b west many", "b:65500", "b west 1 more", "b:port", "::1"})
    void aWrongLineIsNamed(String line) {
        assertThatThrownBy(() -> Hosts.parse(List.of("a east", line))).hasMessageStartingWith("line 2 ");
    }
}
