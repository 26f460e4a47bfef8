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

    @ParameterizedTest
    @ValueSource(strings = {"a west", "b west 0", "b west many", "b:65500", "b west 1 more", "b:port"})
    void aWrongLineIsNamed(String line) {
        assertThatThrownBy(() -> Hosts.parse(List.of("a east", line))).hasMessageStartingWith("line 2 ");
    }
}
