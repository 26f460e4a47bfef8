package io.landfall.raft.harness;

import static java.util.Objects.requireNonNull;

import io.landfall.raft.Patch;
import io.landfall.raft.weaving.Weaver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/// MicroRaft woven without some patches. It has its own class loader, which also loads its own copy of this module.
public final class Build extends ClassLoader {
    /// Its result must be made of the JDK's types, because only those are the same in every build.
    public interface Probe<T> extends Supplier<T>, Serializable {}

    private final Map<String, byte[]> microRaft;

    private Build(Map<String, byte[]> microRaft) {
        super(Build.class.getClassLoader());
        this.microRaft = microRaft;
    }

    public static Build without(Patch... omitted) {
        Set<Patch> patches = EnumSet.allOf(Patch.class);
        patches.removeAll(List.of(omitted));
        try {
            return new Build(Weaver.weave(releasedJar(), patches));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static Path releasedJar() {
        return Path.of(requireNonNull(System.getProperty("microraft.jar"), "Maven sets the property microraft.jar"));
    }

    /// Runs the probe against this build. Serializing the lambda is what carries it into this class loader.
    @SuppressWarnings({"unchecked", "BanSerializableRead"})
    public <T> T run(Probe<T> probe) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(probe);
            out.flush();
            return ((Supplier<T>) reader(bytes.toByteArray()).readObject()).get();
        } catch (IOException | ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }

    private ObjectInputStream reader(byte[] bytes) throws IOException {
        return new ObjectInputStream(new ByteArrayInputStream(bytes)) {
            @Override
            protected Class<?> resolveClass(ObjectStreamClass type) throws ClassNotFoundException {
                return Class.forName(type.getName(), false, Build.this);
            }
        };
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        boolean ours = name.startsWith("io.landfall.") && !name.startsWith(SwallowedErrors.class.getName());
        if (!ours && !microRaft.containsKey(name)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        byte[] classFile = ours ? classFile(name) : requireNonNull(microRaft.get(name));
        return defineClass(name, classFile, 0, classFile.length);
    }

    private byte[] classFile(String name) throws ClassNotFoundException {
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            return in.readAllBytes();
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }
}
