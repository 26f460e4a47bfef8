package io.landfall.raft.weaving;

import static net.bytebuddy.matcher.ElementMatchers.named;

import io.landfall.raft.Patch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.MemberAttributeExtension;
import net.bytebuddy.description.annotation.AnnotationDescription;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.description.type.TypeDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.matcher.ElementMatcher;
import net.bytebuddy.pool.TypePool;

/// A step of the build: it turns the released jar into guarded classes. This package is left out of our jar.
public final class Weaver {
    private static final String RELEASE_SHA256 = "71ab96db6fd34a07c20c6a73ac9458150751631d391116864b9e9430a888bec2";
    private static final String CLASS_SUFFIX = ".class";

    private Weaver() {}

    /// Arguments: the released jar, and the directory to write the classes to.
    public static void main(String[] args) throws IOException {
        for (Map.Entry<String, byte[]> type :
                weave(Path.of(args[0]), EnumSet.allOf(Patch.class)).entrySet()) {
            writeIfChanged(Path.of(args[1], type.getKey().replace('.', '/') + CLASS_SUFFIX), type.getValue());
        }
    }

    /// All of MicroRaft's class files by class name, with the given patches applied.
    public static Map<String, byte[]> weave(Path releasedJar, Set<Patch> patches) throws IOException {
        byte[] jar = Files.readAllBytes(releasedJar);
        String digest = sha256(jar);
        if (!digest.equals(RELEASE_SHA256)) {
            throw new IllegalArgumentException("The guards were written for MicroRaft 0.9, whose SHA-256 is "
                    + RELEASE_SHA256 + ", but that of " + releasedJar + " is " + digest);
        }
        Map<String, byte[]> classes = classesIn(jar);
        for (Patch patch : patches) {
            classes.put(patch.className(), apply(patch, classes));
        }
        return classes;
    }

    private static byte[] apply(Patch patch, Map<String, byte[]> classes) {
        ClassFileLocator locator = new ClassFileLocator.Compound(
                new ClassFileLocator.Simple(classes),
                ClassFileLocator.ForClassLoader.of(Weaver.class.getClassLoader()));
        TypeDescription type =
                TypePool.Default.of(locator).describe(patch.className()).resolve();
        ElementMatcher<MethodDescription> method = named(patch.methodName());
        if (type.getDeclaredMethods().filter(method).size() != 1) {
            throw new IllegalStateException(patch + " must match exactly one method");
        }
        AnnotationDescription mark =
                AnnotationDescription.Builder.ofType(Patch.Applied.class).build();
        return new ByteBuddy()
                .decorate(type, locator)
                .visit(Advice.to(Advices.of(patch)).on(method))
                .visit(new MemberAttributeExtension.ForMethod()
                        .annotateMethod(mark)
                        .on(method))
                .make()
                .getBytes();
    }

    private static Map<String, byte[]> classesIn(byte[] jar) throws IOException {
        Map<String, byte[]> classes = new TreeMap<>();
        try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                String path = entry.getName();
                if (path.endsWith(CLASS_SUFFIX)) {
                    String name = path.substring(0, path.length() - CLASS_SUFFIX.length());
                    classes.put(name.replace('/', '.'), zip.readAllBytes());
                }
            }
        }
        return classes;
    }

    /// An untouched file spares the modules that depend on this one from being compiled again.
    private static void writeIfChanged(Path file, byte[] content) throws IOException {
        if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
            Files.createDirectories(file.getParent());
            Files.write(file, content);
        }
    }

    private static String sha256(byte[] content) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
