package io.landfall.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/// For an option that means something else when it is left out. An empty value is usually an unset shell variable.
final class NotEmpty implements ITypeConverter<String> {
    @Override
    public String convert(String value) {
        if (value.isEmpty()) {
            throw new TypeConversionException("it must not be empty");
        }
        return value;
    }
}
