package io.landfall.core.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/// Every address of one kind that has been on record, with the nodes that have had it, earliest first.
final class AddressOwners {
    private final Map<String, List<Integer>> owners = new HashMap<>();

    void add(String address, int node) {
        owners.put(
                address, Stream.concat(of(address), Stream.of(node)).distinct().toList());
    }

    void putAll(AddressOwners earlier) {
        owners.putAll(earlier.owners);
    }

    /// Also those that have had it in another spelling, as far as that shows without a name server.
    Stream<Integer> ofAnySpelling(String address) {
        String wanted = plain(address);
        Stream<Integer> alike = owners.keySet().stream()
                .filter(known -> plain(known).equals(wanted))
                .flatMap(this::of)
                .sorted();
        return Stream.concat(of(address), alike);
    }

    private static String plain(String address) {
        return address.toLowerCase(Locale.ROOT).replace(".:", ":").replaceFirst("^(localhost|\\[::1]):", "127.0.0.1:");
    }

    Stream<Integer> of(String address) {
        return owners.getOrDefault(address, List.of()).stream();
    }
}
