package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "db1.example 8 | line 1 .* write `db1.example - 8`.*",
                "db1.example 9000 | line 1 .* write `db1.example:9000`.*",
                "10.0.0.1 db1.example | line 1 .* db1.example looks like a second host.*",
                "10.0.0.1 db1; 10.0.0.2 db2 | .* /etc/hosts.*",
                "10.0.0.1 db1.example db1 | line 1 .* third word .* db1",
                "db1.example db2.example | line 1 .* db2.example looks like a second host.*",
                "db1 db2 | line 1 .* db2 looks like a second host.*",
                "host zone; a east | line 1 .* header.*",
                "HOST ZONE NODES; a east 1 | line 1 .* header.*",
                "# ours; Hostname; a | line 2 .* header.*",
                "a East 1; b east 1 | line 2 .* east .* East.*",
                "DB1.example; db1.example | line 2 .* listed twice.*",
                "db1.example.; db1.example | line 2 .* listed twice.*",
                "; # nothing yet | .* lists no host"
            })
    void aSlipIsRefusedWithItsCause(String lines, String message) {
        assertThatThrownBy(() -> parse(lines)).hasMessageMatching(message);
    }

    @Test
    void aLineWithAllThreeWordsMayNameAnyZone() {
        assertThat(parse("host 8 1; db1 db2 2; 10.0.0.1 eu.west 1; db3 db3 4").all())
                .extracting(Hosts.Host::zone)
                .containsExactly("8", "db2", "eu.west", "db3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0.0.1 east; 10.0.0.2 west; 10.0.0.3 east", "a us-east-1a; b zone2; c -"})
    void aPlainZoneNeedsNoCount(String lines) {
        assertThat(parse(lines).apis()).hasSize(3);
    }

    @Test
    void aHostFindsItsLineInAnyCase() {
        assertThat(parse("a; DB1.example east 2").named("db1.example").apis())
                .containsExactly("DB1.example:7400", "DB1.example:7401");
    }

    private static Hosts parse(String lines) {
        return Hosts.parse(List.of(lines.split(";", -1)));
    }
}
