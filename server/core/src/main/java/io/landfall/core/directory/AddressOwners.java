package io.landfall.core.directory;

import java.util.HashMap;
import java.util.List;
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

    Stream<Integer> of(String address) {
        return owners.getOrDefault(address, List.of()).stream();
    }
}
