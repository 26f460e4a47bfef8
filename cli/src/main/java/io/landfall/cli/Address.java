package io.landfall.cli;

import picocli.CommandLine.ITypeConverter;

/// One of a list of nodes. People put a space after each comma, and a list from a file may end in a carriage return.
final class Address implements ITypeConverter<String> {
    @Override
    public String convert(String given) {
        return given.strip();
    }
}
