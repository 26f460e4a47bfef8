package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.landfall.core.message.MessageCodec;
import io.landfall.core.wire.Encoder;
import io.landfall.core.wire.Numbered;
import io.landfall.replication.net.ByteKind;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Holds every stored or sent kind to the bytes in `kinds.txt`. A round trip would pass with any numbers.
class KindNumbersTest {
    private static final Path FIXED = Path.of("src/test/resources/kinds.txt");

    @Test
    void everyKindIsWrittenAsItsFixedBytes() throws Exception {
        List<String> written = new ArrayList<>(enumConstants());
        written.addAll(messages());

        assertThat(written).containsExactlyInAnyOrderElementsOf(Files.readAllLines(FIXED));
    }

    @Test
    void noTwoKindsOfAFamilyShareTheirBytes() throws Exception {
        assertThat(Files.readAllLines(FIXED))
                .map(line -> line.substring(0, line.lastIndexOf(' ')))
                .doesNotHaveDuplicates();
    }

    private static List<String> enumConstants() {
        List<String> lines = new ArrayList<>();
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.landfall.core", "io.landfall.replication", "io.landfall.server")) {
            if (type.isEnum() && (type.isAssignableTo(Numbered.class) || type.isAssignableTo(ByteKind.class))) {
                for (Object kind : type.reflect().getEnumConstants()) {
                    lines.add(nameOf(type.reflect()) + " " + bytesOf(kind) + " " + ((Enum<?>) kind).name());
                }
            }
        }
        return lines;
    }

    private static List<String> messages() throws ReflectiveOperationException {
        Field kinds = MessageCodec.class.getDeclaredField("KINDS");
        kinds.setAccessible(true);
        List<String> lines = new ArrayList<>();
        for (Object kind : (List<?>) kinds.get(null)) {
            Method type = kind.getClass().getDeclaredMethod("type");
            type.setAccessible(true);
            lines.add("Message " + bytesOf(kind) + " " + nameOf((Class<?>) type.invoke(kind)));
        }
        return lines;
    }

    private static String bytesOf(Object kind) {
        return kind instanceof Numbered numbered
                ? HexFormat.of().formatHex(new Encoder().choice(numbered).toArray())
                : HexFormat.of().toHexDigits((byte) ((ByteKind) kind).number());
    }

    private static String nameOf(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }
}
