package io.landfall.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/// The language of the C library's errors and numbers, for the whole process.
///
/// Neither RocksDB nor the JDK gives an error's number, only its text, and the JVM has that follow the locale. Whether
/// a node heals itself or stops depends on the error, so it must not be translated. RocksDB also parses its options by
/// the locale, and where that has a decimal comma it takes `0.125` for 0.
final class ErrorLanguage {
    private static final String UNTRANSLATED = "C";
    private static final boolean IS_LINUX = System.getProperty("os.name", "").equals("Linux");
    static final int LC_MESSAGES = IS_LINUX ? 5 : 6;
    static final int LC_NUMERIC = IS_LINUX ? 1 : 4;

    private ErrorLanguage() {}

    static synchronized void stopTranslating() {
        for (int category : new int[] {LC_MESSAGES, LC_NUMERIC}) {
            if (!UNTRANSLATED.equals(setLocale(category, null))) {
                var _ = setLocale(category, UNTRANSLATED);
            }
        }
    }

    /// Returns the category's locale afterwards, or null if it could not be set.
    ///
    /// @param name null to leave it as it is
    @SuppressWarnings("restricted")
    static @Nullable String setLocale(int category, @Nullable String name) {
        Linker linker = Linker.nativeLinker();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment wanted = name == null ? MemorySegment.NULL : arena.allocateFrom(name);
            var found = (MemorySegment) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("setlocale"),
                            FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS))
                    .invokeExact(category, wanted);
            return found.address() == 0
                    ? null
                    : found.reinterpret(Long.MAX_VALUE).getString(0);
        } catch (Throwable _) {
            return null;
        }
    }
}
