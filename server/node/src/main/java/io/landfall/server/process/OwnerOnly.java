package io.landfall.server.process;

import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps the machine's other users out of what a node or an export writes, whatever the umask.
public final class OwnerOnly {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerOnly.class);
    private static final Set<PosixFilePermission> ALL = Set.of(OWNER_READ, OWNER_WRITE, OWNER_EXECUTE);

    public static final FileAttribute<?> FOLDER = PosixFilePermissions.asFileAttribute(ALL);
    public static final FileAttribute<?> FILE = PosixFilePermissions.asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE));

    private OwnerOnly() {}

    /// For what may have been copied or restored with other modes. A file system that has none is no reason to stop.
    static void restrict(Path path) {
        try {
            if (Files.exists(path)) {
                Set<PosixFilePermission> modes = new HashSet<>(Files.getPosixFilePermissions(path));
                if (modes.retainAll(ALL)) {
                    Files.setPosixFilePermissions(path, modes);
                }
            }
        } catch (IOException e) {
            LOG.warn("Other users of this machine may be able to read {}: its mode cannot be set ({}).", path, e + "");
        }
    }
}
